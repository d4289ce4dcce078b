package quire.feature.queues;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import quire.model.Outcome;
import quire.model.entry.Payload;

/** Appends one queue's changes, and answers those who wait for them to commit. */
final class UpdateWriter {
    private final ActiveQueue queue;
    private List<CompletableFuture<QueueResult>> unwritten = new ArrayList<>(0);
    private boolean awaitsTurn;
    private int uncommitted;

    /** An update may or may not have committed. The commit of a later one, even an empty one, shows that it has. */
    private boolean isInDoubt;

    private long retryMillis;

    UpdateWriter(ActiveQueue queue) {
        this.queue = queue;
    }

    /** The turn is asked for at once, so that the entry leaves with whatever else the journal sends next. */
    void awaitCommit(CompletableFuture<QueueResult> result) {
        unwritten.add(result);
        writeIfDue();
    }

    /** The same, as by {@link #writeNow}. */
    void commitNow(CompletableFuture<QueueResult> result) {
        unwritten.add(result);
        writeNow();
        queue.stir();
    }

    boolean isIdle() {
        return !awaitsTurn && uncommitted == 0 && !isDue();
    }

    private boolean isDue() {
        return isInDoubt || !unwritten.isEmpty() || queue.deliveries.hasChanged();
    }

    void writeIfDue() {
        if (awaitsTurn || !isDue()) {
            return;
        }
        if (retryMillis > 0 && queue.led.nowMillis() < retryMillis) {
            queue.wakeIn(0);
            return;
        }
        retryMillis = 0;
        awaitsTurn = true;
        var write = new Write();
        var _ = queue.led
                .log()
                .appendForTenant(queue.tenant, queue.route, write::takeTurn)
                .thenAccept(write::finish);
    }

    /** Without waiting for the tenant's turn, which may never come. */
    void writeNow() {
        if (isDue() && queue.led.log().isOpen()) {
            var write = new Write();
            var _ = queue.led.log().appendControl(write.takeTurn().getFirst()).thenAccept(write::finish);
        }
    }

    private final class Write {
        private @Nullable List<CompletableFuture<QueueResult>> carried;

        List<Payload> takeTurn() {
            awaitsTurn = false;
            isInDoubt = false;
            uncommitted++;
            carried = takeUnwritten();
            return queue.hasEnded() ? List.of() : List.of(queue.deliveries.takeUpdate(queue.route.pieceId()));
        }

        void finish(Outcome outcome) {
            List<CompletableFuture<QueueResult>> waiters = carried;
            if (waiters == null) {
                awaitsTurn = false;
                waiters = takeUnwritten();
            } else {
                uncommitted--;
                isInDoubt |= outcome != Outcome.OK;
            }
            if (outcome != Outcome.OK) {
                retryMillis = queue.led.nowMillis() + 1;
            }
            if (outcome == Outcome.NOT_LEADER && !queue.hasEnded()) {
                // This node leads on in the next epoch.
                unwritten.addAll(waiters);
            } else {
                waiters.forEach(waiter -> waiter.complete(QueueResult.of(outcome)));
            }
            queue.stir();
        }
    }

    private List<CompletableFuture<QueueResult>> takeUnwritten() {
        List<CompletableFuture<QueueResult>> taken = unwritten;
        unwritten = new ArrayList<>(0);
        return taken;
    }

    void refuseUnwritten() {
        takeUnwritten().forEach(waiter -> waiter.complete(QueueResult.NOT_LEADER));
    }
}
