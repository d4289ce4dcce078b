package quire.system.history;

import com.fasterxml.jackson.annotation.JsonTypeInfo;
import java.util.List;

/**
 * One line of a history. Times are microseconds since 1970, advanced by the recorder's monotonic clock:
 * {@code askedAt} is taken before a request leaves, and {@code at} after its answer has arrived. Partitions are
 * written {@code topic-index}, and a topic whose name is used again is {@code topic#life}.
 */
@JsonTypeInfo(use = JsonTypeInfo.Id.SIMPLE_NAME, property = "event")
public sealed interface Event {
    /** The cluster confirmed that it created the topic. */
    record TopicCreated(long at, String topic, int partitions, long retentionMillis) implements Event {}

    /**
     * Introduces a producer.
     *
     * @param steady whether it writes to each of its partitions several times a second, and so can time a stall
     */
    record Writer(String name, boolean steady) implements Event {}

    /** No fault takes a quorum from this writer's partitions, whatever it does to others. */
    record KeepsQuorum(String writer) implements Event {}

    /** This writer takes a batch's success for that of those before it, whose offsets it then never learns. */
    record InfersDelivery(String writer) implements Event {}

    /**
     * A message and its fate.
     *
     * @param offset where it was acknowledged; -1 if it wasn't, or the producer wasn't told where
     * @param error the Kafka error's name, or empty if it was acknowledged
     */
    record Write(
            long askedAt,
            long at,
            String writer,
            long sequence,
            String partition,
            int checksum,
            long offset,
            String error)
            implements Event {
        public boolean acknowledged() {
            return error.isEmpty();
        }

        /** The timestamp that a message asked for at that time carries, in milliseconds. */
        public static long timestampOf(long askedAt) {
            return askedAt / 1000;
        }
    }

    /** What a reader whose position was {@code from} was given next. */
    record Read(long at, String reader, String partition, long from, List<Message> messages) implements Event {
        /** The reader that goes through all partitions once the faults and the writes have stopped. */
        public static final String FINAL_READER = "final";
    }

    /** A message as it was read: who it says wrote it, and the checksum of the bytes that arrived. */
    record Message(long offset, int leaderEpoch, String writer, long sequence, int checksum) {}

    /** A write to a compacted partition. Its message's offset is -1 unless it was acknowledged with one. */
    record KeyWrite(long askedAt, long at, String partition, KeyedMessage message) implements Event {}

    /** @param sequence tells it from all other writes */
    record KeyedMessage(long offset, String key, long sequence, boolean tombstone) {}

    /**
     * All that a reader got of a compacted partition, from its start up to an end.
     *
     * @param tombstoneMillis the topic's {@code delete.retention.ms}
     */
    record TableRead(
            long askedAt, long at, String partition, long end, long tombstoneMillis, List<KeyedMessage> messages)
            implements Event {}

    /**
     * One transaction. Its messages' parts count from 0, and it also commits its number as an offset of a group that has its writer's name.
     *
     * @param partitions that of each part
     * @param commitAskedAt the greatest long if its writer never asked
     * @param confirmed whether that commit was
     */
    record Transaction(
            long askedAt,
            long at,
            String writer,
            long number,
            List<String> partitions,
            long commitAskedAt,
            boolean confirmed)
            implements Event {}

    /** What a {@code read_committed} reader was given next. Each starts at offset 0. */
    record CommittedRead(long at, String reader, String partition, List<TransactionPart> parts) implements Event {}

    record TransactionPart(long offset, String writer, long number, int part) {}

    /** A writer's group's stable offset, as read between its transactions. It had ended those before a number, and begun no other. */
    record TransactionalOffset(long at, String writer, long beforeNumber, long offset) implements Event {}

    record LatestOffset(long askedAt, long at, String source, String partition, long offset) implements Event {}

    record StartOffset(long askedAt, long at, String source, String partition, long offset) implements Event {}

    /** The first offset whose message's timestamp was said to reach this one; -1 if there was said to be none. */
    record OffsetForTime(long askedAt, long at, String source, String partition, long timestamp, long offset)
            implements Event {}

    /** A request to delete the messages before an offset. */
    record RecordsDeleted(long askedAt, long at, String partition, long before, boolean confirmed) implements Event {}

    record OutOfRange(long askedAt, long at, String source, String partition, long offset) implements Event {}

    /** A fetch of one partition, below its high watermark, that got neither messages nor an error, and wasn't made to wait. */
    record EmptyRead(long askedAt, long at, String source, String partition, long offset) implements Event {}

    record UnknownTopic(long askedAt, long at, String source, String topic) implements Event {}

    /** A node's Metadata answer differed from its previous one. The leader is -1 if it named none. */
    record LeaderSeen(long at, String source, String partition, int leader, int epoch) implements Event {}

    record Commit(long askedAt, long at, String group, String partition, long offset, boolean confirmed)
            implements Event {}

    /** A group's offset as it was read back; -1 if the group was said to have none. */
    record CommittedOffset(long askedAt, long at, String source, String group, String partition, long offset)
            implements Event {}

    /** A share group with a dead-letter topic works through this partition, from its start to its end. */
    record QueueExpected(String partition) implements Event {}

    /** A message that a queue must deliver, though no {@link Write} tells of it. */
    record Job(long at, String partition, long offset, int checksum) implements Event {}

    /** A worker of a {@code read_committed} queue got a transaction's message. */
    record PartDelivered(long at, String partition, TransactionPart part) implements Event {}

    /** A worker got a message for the {@code count}th time, and said ACCEPT, RELEASE or REJECT. */
    record Delivery(
            long deliveredAt,
            long at,
            String worker,
            String partition,
            long offset,
            int checksum,
            int count,
            String verdict,
            boolean confirmed)
            implements Event {}

    /** Names the message that it is a copy of. */
    record DeadLetter(String partition, long offset, int checksum) implements Event {}

    /** A message was sent through SQS's API. Its body is made of its number. */
    record SqsSend(long askedAt, long at, long number, int delaySeconds, boolean confirmed) implements Event {}

    /** @param copy names the stored message. A failover may store one twice, and a dead letter is another copy. */
    record SqsDelivery(long askedAt, long at, long number, String copy, int count, int hideSeconds) implements Event {}

    /** A deletion, or a change of the visibility timeout, by the receipt of a copy's {@code count}th delivery. */
    record SqsSettlement(long askedAt, long at, String copy, int count, int hideSeconds, boolean confirmed)
            implements Event {
        public static final int DELETE = -1;

        public boolean deletes() {
            return hideSeconds == DELETE;
        }
    }

    /** A member of a group took a partition to be its own. */
    record Owned(long from, long until, String group, String member, String partition) implements Event {}

    /** The recorder keeps partitions moving, so a history in which none does is incomplete. */
    record MovesExpected(long at) implements Event {}

    /** An operator's request to move a partition. One that wasn't confirmed may still take effect. */
    record MoveAsked(long askedAt, long at, String partition, int journal, boolean confirmed) implements Event {}

    /**
     * Where a partition was said to be, and after how many moves.
     *
     * @param hot whether its journal is a hot one
     * @param pieces oldest first; empty if no leader served it
     */
    record PiecesSeen(long askedAt, long at, String partition, int journal, boolean hot, int moves, List<Piece> pieces)
            implements Event {}

    /** @param end the first offset after it */
    record Piece(int journal, long start, long end) {}

    /**
     * A fault was aimed at a step of a move.
     *
     * @param unfinished whether the move was seen to be at that step, and was still unconfirmed once the fault had struck
     */
    record MoveStruck(long at, String partition, String step, boolean unfinished) implements Event {}

    /**
     * An operator accepted a loss at that time, and the partition has these offsets on record as a gap. Nothing else excuses one.
     * Lines like this may be appended to a history, from {@code /api/topic/pieces}.
     */
    record GapAccepted(long at, String partition, long from, long to) implements Event {}

    /** A fault. Lines like this may be appended to a history for faults that were injected from outside. */
    record Fault(long from, long until, String kind, String target, boolean quorumLost) implements Event {}

    /**
     * How long the threads of all nodes ran, and waited for a CPU, in microseconds.
     *
     * @param longest the wait of the thread that waited most
     */
    record CpuWait(long from, long until, long ran, long waited, long longest) implements Event {}

    /** Something that should not happen at all, such as a node's crash or a client's fatal error. */
    record Mishap(long at, String what) implements Event {}

    /** The recorder has ended in good order. */
    record Finished(long at) implements Event {}
}
