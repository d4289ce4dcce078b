package quire.protocol;

import java.util.List;
import quire.model.Message;
import quire.model.codec.ByteReader;
import quire.model.codec.ByteWriter;
import quire.model.codec.Since;
import quire.model.entry.Entry;
import quire.model.metadata.Topology;

/** Between a journal's leader and a follower. Each counts only within the epoch that it names. */
public sealed interface ReplicationMessage extends Message {
    int journal();

    int epoch();

    @Override
    default Lane lane() {
        return Lane.DATA;
    }

    /** Asks for a {@link LogShape}. */
    record Probe(int journal, int epoch) implements ReplicationMessage {}

    /**
     * A follower's log: the committed part, on which all replicas agree, and the epochs of what follows.
     *
     * @param committedEpoch that of the last committed entry, by which the leader checks that they do agree
     * @param epochIds of that epoch and then of each run's; see {@link quire.model.entry.Payload.EpochStart}
     */
    record LogShape(
            int journal, int epoch, long committedEnd, int committedEpoch, List<Run> uncommitted, List<Long> epochIds)
            implements ReplicationMessage {
        public LogShape(int journal, int epoch, long committedEnd, int committedEpoch, List<Run> uncommitted) {
            this(journal, epoch, committedEnd, committedEpoch, uncommitted, List.of());
        }
    }

    /** Entries of one epoch, from the end of the previous run. */
    record Run(int epoch, long end) {
        void write(ByteWriter out) {
            out.int32(epoch).int64(end);
        }

        static Run read(ByteReader in) {
            return new Run(in.int32(), in.int64());
        }
    }

    /**
     * Entries from a position on. With none, it still brings news of commits and asks for an {@link Ack}.
     *
     * @param epochBefore the epoch of the leader's entry just before {@code position}
     * @param round the latest round of leadership confirmation
     * @param timeMillis the journal's time now
     */
    record Append(
            int journal,
            int epoch,
            long position,
            int epochBefore,
            long committedEnd,
            long round,
            long timeMillis,
            List<Entry> entries)
            implements ReplicationMessage {
        /** Every log agrees with the leader's at its start, so this one may overtake others without seeming to follow a gap. */
        public static Append ofRoundAlone(int journal, int epoch, long round, long timeMillis) {
            return new Append(journal, epoch, 0, 0, 0, round, timeMillis, List.of());
        }

        /** Acknowledgements stay on the other lane, or they would wait for the follower's own hot journals. So does a round alone. */
        @Override
        public Lane laneIn(Topology topology) {
            return topology.isHot(journal) && (position > 0 || !entries.isEmpty()) ? Lane.HOT : lane();
        }
    }

    /** @param flushedEnd entries before this are the leader's, and on the follower's disk */
    record Ack(
            int journal,
            int epoch,
            long flushedEnd,
            long committedEnd,
            long round,
            long headroom,
            @Since(3) long lastBytes)
            implements ReplicationMessage {}

    /** The leader holds nothing before {@code start} in journal order, so the follower must copy partitions. */
    record TooFarBehind(int journal, int epoch, long start) implements ReplicationMessage {}

    /** The sender knows of a later epoch than this. */
    record Deposed(int journal, int epoch) implements ReplicationMessage {}

    /** The node that led an earlier epoch asks the leader how much of what it appended was kept. */
    record WhatWasKept(int journal, int epoch, int earlierEpoch) implements ReplicationMessage {}

    /** @param end the earlier epoch's entries before this are committed, and the rest never will be */
    record Kept(int journal, int epoch, int earlierEpoch, long end) implements ReplicationMessage {
        /** The leader has committed nothing yet, and will answer again when it has. */
        public static final long UNDECIDED = -1;
    }
}
