package quire.feature.queues;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import quire.feature.queues.delivery.Acknowledgement;
import quire.feature.queues.state.QueueState;

/** Takes workers' acknowledgements for one queue, and answers them. */
final class Verdicts {
    private final ActiveQueue queue;
    private final long firstOwnOffset;

    /** Each worker's last acknowledgements that were taken, but answered with an error. */
    private final Map<QueueWorker, List<Acknowledgement>> unconfirmed = new HashMap<>(0);

    Verdicts(ActiveQueue queue, long firstOwnOffset) {
        this.queue = queue;
        this.firstOwnOffset = firstOwnOffset;
    }

    void forget(QueueWorker worker) {
        unconfirmed.remove(worker);
    }

    void take(QueueWorker worker, List<Acknowledgement> acknowledgements, CompletableFuture<QueueResult> result) {
        queue.refresh();
        if (!queue.deliveries.settings().allowsRenewal()
                && acknowledgements.stream().anyMatch(each -> each.type() == Acknowledgement.Type.RENEW)) {
            result.complete(QueueResult.NO_RENEWALS);
        } else if (tryAcknowledge(worker, acknowledgements) || tryRepeat(worker, acknowledgements)) {
            var _ = result.thenAccept(outcome -> {
                if (outcome != QueueResult.OK && queue.has(worker)) {
                    unconfirmed.put(worker, acknowledgements);
                }
            });
            // Even a renewal waits for a commit, which shows that no successor has given the message to another worker.
            queue.writer.awaitCommit(result);
            queue.stir();
        } else {
            result.complete(refusalOf(acknowledgements, queue.committed, firstOwnOffset));
        }
    }

    private boolean tryAcknowledge(QueueWorker worker, List<Acknowledgement> acknowledgements) {
        boolean isValid = queue.deliveries.acknowledge(worker, acknowledgements, queue.led.nowMillis());
        if (isValid) {
            acknowledgements.forEach(queue.led.node.counters::count);
        }
        return isValid;
    }

    /** A client repeats what it was told may have failed. That has ended its locks, and is still on its way into the journal. */
    private boolean tryRepeat(QueueWorker worker, List<Acknowledgement> acknowledgements) {
        Set<Acknowledgement> taken = Set.copyOf(unconfirmed.getOrDefault(worker, List.of()));
        return tryAcknowledge(
                worker,
                acknowledgements.stream().filter(each -> !taken.contains(each)).toList());
    }

    /**
     * For a worker without the locks. If an earlier leader may have finished the messages on this very worker's word, it isn't told that
     * nothing has changed.
     *
     * @param knownFrom this leader has seen every delivery from this offset on
     */
    static QueueResult refusalOf(List<Acknowledgement> acknowledgements, QueueState committed, long knownFrom) {
        List<Acknowledgement> verdicts =
                acknowledgements.stream().filter(Acknowledgement::isFinal).toList();
        return !verdicts.isEmpty()
                        && verdicts.stream()
                                .allMatch(each ->
                                        each.to() <= knownFrom && committed.isPastDelivery(each.from(), each.to()))
                ? QueueResult.NOT_LEADER
                : QueueResult.NOT_LOCKED;
    }
}
