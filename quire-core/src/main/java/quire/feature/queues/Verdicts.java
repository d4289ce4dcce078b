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

    /** Each worker's last acknowledgements that have ended its locks, but were answered with an error, until a repeat is confirmed. */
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
            var _ = result.thenAccept(outcome -> noteAnswer(worker, acknowledgements, outcome));
            // Even a renewal waits for a commit, which shows that no successor has given the message to another worker.
            queue.writer.awaitCommit(result);
            queue.stir();
        } else {
            result.complete(refusalOf(acknowledgements, queue.committed, firstOwnOffset));
        }
    }

    /** A renewal leaves its lock in place, so its repeat must show that lock like any other. */
    private void noteAnswer(QueueWorker worker, List<Acknowledgement> acknowledgements, QueueResult outcome) {
        if (outcome == QueueResult.OK) {
            unconfirmed.computeIfPresent(worker, (_, taken) -> {
                List<Acknowledgement> rest = without(taken, acknowledgements);
                return rest.isEmpty() ? null : rest;
            });
        } else if (queue.has(worker)) {
            unconfirmed.put(
                    worker,
                    acknowledgements.stream()
                            .filter(each -> each.type() != Acknowledgement.Type.RENEW)
                            .toList());
        }
    }

    private static List<Acknowledgement> without(List<Acknowledgement> all, List<Acknowledgement> some) {
        Set<Acknowledgement> leftOut = Set.copyOf(some);
        return all.stream().filter(each -> !leftOut.contains(each)).toList();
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
        return tryAcknowledge(worker, without(acknowledgements, unconfirmed.getOrDefault(worker, List.of())));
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
