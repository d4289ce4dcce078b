package quire.broker.read;

import java.io.IOException;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.function.Supplier;
import quire.model.WatchedFuture;
import quire.partition.JournalState;
import quire.partition.Partition;
import quire.storage.Replica;

/**
 * Asks again if cleaned copies are swapped in while a read or a search is under way. That frees their sources, which would otherwise
 * seem to have been deleted.
 */
record AcrossSwaps(Replica replica) {
    /** @param holdsAnyway whether an answer is right whatever has been swapped in */
    <T> CompletableFuture<T> ask(long pieceId, Supplier<CompletableFuture<T>> question, Predicate<T> holdsAnyway) {
        var result = new WatchedFuture<T>();
        ask(pieceId, question, holdsAnyway, result);
        return result;
    }

    private <T> void ask(
            long pieceId,
            Supplier<CompletableFuture<T>> question,
            Predicate<T> holdsAnyway,
            CompletableFuture<T> result) {
        long stampBefore = stampOf(pieceId);
        JournalState before = replica.state();
        Partition held = before.partition(pieceId);
        long startBefore = replica.state().startOffset(pieceId);
        CompletableFuture<T> asked = question.get();
        result.whenComplete((_, _) -> asked.cancel(false));
        asked.whenComplete((answer, failure) -> {
            boolean isInDoubt = !result.isDone() && (failure != null || !holdsAnyway.test(answer));
            if (isInDoubt && held != null && wasFreedBySuccessor(before, held, startBefore)) {
                result.completeExceptionally(failure != null ? failure : new IOException("the partition has moved on"));
            } else if (isInDoubt && stampOf(pieceId) != stampBefore) {
                ask(pieceId, question, holdsAnyway, result);
            } else if (failure == null) {
                result.complete(answer);
            } else {
                result.completeExceptionally(failure);
            }
        });
    }

    /** Only the successor knows whether it has deleted the messages or copied them. A copied state may skip the seal. */
    private boolean wasFreedBySuccessor(JournalState before, Partition held, long startBefore) {
        Partition now = replica.state().partition(held.id());
        if (now == null) {
            // An open piece leaves its own state only with its topic.
            return held.piece().sealed() || replica.state() != before;
        }
        return (held.piece().sealed() || now.piece().sealed()) && (now != held || now.startOffset() != startBefore);
    }

    private long stampOf(long pieceId) {
        return replica.state().partition(pieceId) instanceof Partition held
                ? held.piece().cleaningStamp()
                : 0;
    }
}
