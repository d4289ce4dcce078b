package quire.protocol;

import java.util.List;
import quire.model.ByteReader;
import quire.model.ByteWriter;
import quire.model.Entry;
import quire.model.MalformedException;
import quire.model.Message;

/** Between a journal's leader and a follower. Each counts only within the epoch that it names. */
public sealed interface ReplicationMessage extends Message {
    int FIRST_TAG = 0;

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
     */
    record LogShape(int journal, int epoch, long committedEnd, int committedEpoch, List<Run> uncommitted)
            implements ReplicationMessage {}

    /** Entries of one epoch, from the end of the previous run. */
    record Run(int epoch, long end) {}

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
            implements ReplicationMessage {}

    /** @param flushedEnd entries before this are the leader's, and on the follower's disk */
    record Ack(int journal, int epoch, long flushedEnd, long committedEnd, long round, long headroom)
            implements ReplicationMessage {}

    /** The leader holds nothing before {@code start} in journal order, so the follower must copy partitions. */
    record TooFarBehind(int journal, int epoch, long start) implements ReplicationMessage {}

    /** The sender knows of a later epoch than this. */
    record Deposed(int journal, int epoch) implements ReplicationMessage {}

    @Override
    default void write(ByteWriter out) {
        switch (this) {
            case Probe _ -> head(0, out);
            case LogShape m ->
                head(1, out)
                        .int64(m.committedEnd())
                        .int32(m.committedEpoch())
                        .list(m.uncommitted(), (run, o) -> o.int32(run.epoch()).int64(run.end()));
            case Append m ->
                head(2, out)
                        .int64(m.position())
                        .int32(m.epochBefore())
                        .int64(m.committedEnd())
                        .int64(m.round())
                        .int64(m.timeMillis())
                        .list(m.entries(), Entry::write);
            case Ack m ->
                head(3, out)
                        .int64(m.flushedEnd())
                        .int64(m.committedEnd())
                        .int64(m.round())
                        .int64(m.headroom());
            case TooFarBehind m -> head(4, out).int64(m.start());
            case Deposed _ -> head(5, out);
        }
    }

    private ByteWriter head(int kind, ByteWriter out) {
        return out.int8(FIRST_TAG + kind).int32(journal()).int32(epoch());
    }

    static ReplicationMessage read(int tag, ByteReader in) {
        int journal = in.int32();
        int epoch = in.int32();
        return switch (tag - FIRST_TAG) {
            case 0 -> new Probe(journal, epoch);
            case 1 -> new LogShape(journal, epoch, in.int64(), in.int32(), in.list(i -> new Run(i.int32(), i.int64())));
            case 2 ->
                new Append(
                        journal,
                        epoch,
                        in.int64(),
                        in.int32(),
                        in.int64(),
                        in.int64(),
                        in.int64(),
                        in.list(Entry::read));
            case 3 -> new Ack(journal, epoch, in.int64(), in.int64(), in.int64(), in.int64());
            case 4 -> new TooFarBehind(journal, epoch, in.int64());
            case 5 -> new Deposed(journal, epoch);
            default -> throw new MalformedException("unknown kind of replication message " + tag);
        };
    }
}
