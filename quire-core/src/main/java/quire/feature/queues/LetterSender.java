package quire.feature.queues;

import static quire.model.WatchedFuture.completedFuture;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import quire.feature.queues.BatchNumbers.BatchNumber;
import quire.feature.queues.state.Consignment;
import quire.feature.queues.state.OffsetMap;
import quire.feature.queues.state.Range;
import quire.model.Headroom;
import quire.model.StepFailedException;
import quire.model.WatchedFuture;
import quire.model.entry.BatchBytes;
import quire.model.metadata.Route;
import quire.spi.PeerCalls;
import quire.spi.PieceView;

/** Gets one queue's dead letters to their topic, and has them stored once. It commits a {@link Consignment} before it sends a batch. */
final class LetterSender {
    private static final int FIRST_VERSION = 4;
    private static final PeerCalls.Patience PATIENCE = PeerCalls.Patience.once(5000);

    private final ActiveQueue queue;
    private final QueueNode node;

    /** It may not have committed yet. */
    private @Nullable Consignment open;

    /** An earlier leader's number may have been used again, if its journal has lost entries since. */
    private boolean isOwn;

    LetterSender(ActiveQueue queue) {
        this.queue = queue;
        this.node = queue.led.node;
        this.open = queue.committed.consignment();
    }

    /**
     * The messages whose letters must be sent again before any others. Some may have been deleted since.
     *
     * @param target null if there is none
     */
    List<Range> inDoubt(PieceView piece, @Nullable Route target) {
        if (open != null
                && (target == null
                        || target.partitionId() != open.partitionId()
                        || open.messages().getFirst().from() < piece.firstRetainedOffset()
                        || open.messages().stream()
                                .allMatch(range -> queue.deliveries
                                        .dying()
                                        .stillLoose(range, 0)
                                        .isEmpty()))) {
            record(null);
        }
        return open == null ? List.of() : open.messages();
    }

    /** Where the messages end whose letters may have been sent. */
    long endInDoubt() {
        return open == null ? 0 : open.messages().getLast().to();
    }

    /** Once it has succeeded, the caller must bury the messages at once, and then {@link #finish}. */
    CompletableFuture<Void> send(
            BatchBytes batch, List<Range> dying, List<Range> copied, Route target, boolean isOverdue) {
        return consign(partsOf(dying, copied), target, isOverdue)
                .thenCompose(_ -> {
                    if (open != null) {
                        numberOf(open).stamp(batch);
                    }
                    return node.context
                            .calls()
                            .ask(
                                    () -> node.leaderOf(target.journal()),
                                    id -> new QueueMessage.AppendLetters(id, target.partitionId(), batch, isOverdue),
                                    QueueMessage.LettersAppended.class,
                                    PATIENCE);
                })
                .thenAccept(reply -> {
                    if (reply.isEmpty()) {
                        throw new StepFailedException("the dead-letter topic's leader doesn't answer");
                    }
                    if (reply.get().endsConsignment() && open != null) {
                        record(null);
                    }
                    if (!reply.get().isCommitted()) {
                        throw new StepFailedException(reply.get().refusal());
                    }
                });
    }

    private static List<Range> partsOf(List<Range> dying, List<Range> copied) {
        OffsetMap<Range> causes = new OffsetMap<>();
        dying.forEach(range -> causes.add(range.from(), range.to(), range));
        return copied.stream()
                .flatMap(range -> causes.remove(range.from(), range.to()).stream())
                .map(run -> run.value().between(run.from(), run.to()))
                .toList();
    }

    private CompletableFuture<Void> consign(List<Range> messages, Route target, boolean isOverdue) {
        // Fewer are copied again only if compaction has removed some, or the topic takes smaller batches now.
        if (open != null && Range.countOf(open.messages()) == Range.countOf(messages)) {
            return open.equals(queue.committed.consignment()) ? completedFuture(null) : commit(isOverdue);
        }
        if (!node.context.cluster().versions().allows(FIRST_VERSION)) {
            open = null;
            return completedFuture(null);
        }
        return node.numbers.take(queue.tenant, target.partitionId()).thenCompose(taken -> {
            BatchNumber number =
                    taken.orElseThrow(() -> new StepFailedException("no controller gives this node a producer id"));
            record(new Consignment(target.partitionId(), number.producerId(), number.epoch(), messages));
            isOwn = true;
            return commit(isOverdue);
        });
    }

    private static BatchNumber numberOf(Consignment consignment) {
        return new BatchNumber(consignment.producerId(), (short) consignment.epoch());
    }

    private void record(@Nullable Consignment next) {
        open = next;
        queue.deliveries.dying().record(next == null ? Consignment.ENDED : next);
    }

    /** @param isUrgent whether it may use what is left of a full disk */
    private CompletableFuture<Void> commit(boolean isUrgent) {
        if (queue.hasEnded()) {
            return WatchedFuture.failedFuture(new StepFailedException("its leader is changing"));
        }
        CompletableFuture<QueueResult> saved = new WatchedFuture<>();
        if (isUrgent && queue.led.log().headroom() == Headroom.EXHAUSTED) {
            queue.writer.commitNow(saved);
        } else {
            queue.writer.awaitCommit(saved);
        }
        return saved.thenAccept(result -> {
            if (result != QueueResult.OK) {
                throw new StepFailedException("the queue's journal takes no writes just now");
            }
        });
    }

    /** Its producer id takes no other batch until the end has committed, since a later leader would send this one again. */
    void finish() {
        if (open instanceof Consignment stored) {
            record(null);
            if (isOwn) {
                var _ = commit(false).thenRun(() -> node.numbers.onStored(stored.partitionId(), numberOf(stored)));
            }
        }
    }
}
