package quire.feature.queues;

import quire.model.codec.ByteReader;
import quire.model.codec.ByteWriter;
import quire.model.codec.Coded;

/** What is asked about one group's queue in a partition. */
public record QueueOrder(long partitionId, QueueOrder.Verb verb, long argument) {
    /** As an offset, wherever the partition ends when the queue starts. Likewise 0 is wherever it starts. */
    public static final long LATEST = Long.MAX_VALUE;

    /** As the offset of a start, the same as 0. But the partition has been the group's from its beginning, so what is gone has expired. */
    public static final long BEGINNING = -1;

    public enum Verb implements Coded {
        DESCRIBE(0),
        /** It may need the disk. */
        DESCRIBE_WITH_AGE(1),
        /** At the offset in the argument, unless the queue is there already. */
        START(2),
        /** The same, at the first batch that reaches the timestamp in the argument. */
        START_AT_TIME(3),
        /** At the offset in the argument, forgetting all that went before. */
        RESET(4),
        DROP(5),
        /** In a topic's first partition, with its count of partitions. See {@link QueueStarts}. */
        ENROL(6),

        /** Revives its parked messages, but for as many as the argument says. Only from cluster version 3 on. */
        REDRIVE(7);

        private final int code;

        Verb(int code) {
            this.code = code;
        }

        @Override
        public int code() {
            return code;
        }
    }

    void write(ByteWriter out) {
        out.int64(partitionId).constant(verb).int64(argument);
    }

    static QueueOrder read(ByteReader in) {
        return new QueueOrder(in.int64(), in.constant(Verb.values()), in.int64());
    }
}
