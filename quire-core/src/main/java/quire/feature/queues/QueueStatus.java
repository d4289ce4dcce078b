package quire.feature.queues;

import quire.feature.queues.state.Totals;
import quire.model.codec.ByteReader;
import quire.model.codec.ByteWriter;
import quire.model.codec.Since;

/**
 * What its leader says of one queue. All but the result is 0 unless that is OK and the queue was to be described.
 *
 * @param startOffset that of the oldest unfinished message
 * @param waiting could be delivered now. Offsets that haven't been read count, even if they hold transactions' markers or have been compacted away.
 * @param delayed are backing off, were locked when their leader changed, or have timestamps that lie ahead
 * @param dying wait for their dead letters to be written
 * @param oldestTimestamp that of the batch with the oldest unfinished message that isn't delayed, or its arrival if that is earlier; or 0
 * @param problem why it is held up, or empty
 * @param enrolledPartitions the count that is on record, in answer to an enrolment
 * @param parked have had their last delivery, and wait for a redrive. They don't count as unfinished.
 * @param unexamined those of the waiting ones whose timestamps haven't been read, and may lie ahead
 */
public record QueueStatus(
        long partitionId,
        QueueResult result,
        long startOffset,
        long waiting,
        long inFlight,
        long delayed,
        long dying,
        Totals totals,
        long oldestTimestamp,
        String problem,
        @Since(2) int enrolledPartitions,
        @Since(3) long parked,
        @Since(3) long unexamined) {
    private static final long LEAST_JUMP = 1L << 36;

    public static QueueStatus bare(long partitionId, QueueResult result) {
        return new QueueStatus(partitionId, result, 0, 0, 0, 0, 0, Totals.NONE, 0, "", 0, 0, 0);
    }

    /** For a partition in which the group has no queue yet. If it was added to the topic, all its messages await the next worker. */
    public static QueueStatus unstarted(long partitionId, long startOffset, long messages, boolean mayBeDelayed) {
        return new QueueStatus(
                partitionId,
                QueueResult.NO_QUEUE,
                startOffset,
                messages,
                0,
                0,
                0,
                new Totals(0, 0, 0, expiredBefore(startOffset)),
                0,
                "",
                0,
                0,
                mayBeDelayed ? messages : 0);
    }

    /** In a partition that has been the group's from its beginning. After an accepted loss its offsets have jumped, and count nothing. */
    static long expiredBefore(long startOffset) {
        return startOffset < LEAST_JUMP ? startOffset : 0;
    }

    public static QueueStatus enrolled(long partitionId, int partitions) {
        return new QueueStatus(partitionId, QueueResult.OK, 0, 0, 0, 0, 0, Totals.NONE, 0, "", partitions, 0, 0);
    }

    public long unfinished() {
        return waiting + inFlight + delayed + dying;
    }

    QueueStatus withOldest(long timestamp) {
        return new QueueStatus(
                partitionId,
                result,
                startOffset,
                waiting,
                inFlight,
                delayed,
                dying,
                totals,
                timestamp,
                problem,
                enrolledPartitions,
                parked,
                unexamined);
    }

    public void write(ByteWriter out) {
        out.int64(partitionId)
                .constant(result)
                .int64(startOffset)
                .int64(waiting)
                .int64(inFlight)
                .int64(delayed)
                .int64(dying)
                .struct(totals, Totals::write)
                .int64(oldestTimestamp)
                .string(problem)
                .int32(enrolledPartitions)
                .int64(parked)
                .int64(unexamined);
    }

    public static QueueStatus read(ByteReader in) {
        return new QueueStatus(
                in.int64(),
                in.constant(QueueResult.values()),
                in.int64(),
                in.int64(),
                in.int64(),
                in.int64(),
                in.int64(),
                in.struct(Totals::read),
                in.int64(),
                in.string(),
                in.int32(),
                in.int64(),
                in.int64());
    }
}
