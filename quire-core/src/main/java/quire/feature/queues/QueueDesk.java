package quire.feature.queues;

import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import quire.feature.queues.delivery.Acknowledgement;
import quire.model.OffsetGaps;
import quire.model.TimeOfDay;
import quire.spi.NodeService;

/** What the front end may ask about queues. Any thread may call it, and one thread's calls keep their order. Results come on the engine thread. */
public interface QueueDesk extends NodeService {
    /** Delayed messages and dead letters wait for this. */
    void attach(QueueHost host);

    /** The time by which delays begin and end: that of most nodes, given this node's. */
    default TimeOfDay timeOfDay(long ownMillis) {
        return TimeOfDay.of(ownMillis);
    }

    /** A worker has one claim at a time. */
    void claim(QueueWorker worker, Claim claim);

    /**
     * Says what reading a loan's messages has shown.
     *
     * @param empty offsets that hold no message
     * @param unsentOffset the loan's messages from here on aren't delivered
     */
    void amend(QueueWorker worker, Claim.Loan loan, List<OffsetGaps.Gap> empty, long unsentOffset);

    /** Completes once they have committed. They must be in order, and without overlaps. */
    CompletableFuture<QueueResult> acknowledge(
            QueueWorker worker, long partitionId, List<Acknowledgement> acknowledgements);

    /** Frees all that it has locked, once and for all. */
    void leave(QueueWorker worker);

    /**
     * Takes each order to its partition's leader. Gives a status for each, by partition, within a few seconds.
     *
     * @param ticket see {@link quire.feature.queues.state.QueueEntry}. Descriptions need none.
     */
    CompletableFuture<Map<Long, QueueStatus>> order(String group, long ticket, List<QueueOrder> orders);
}
