package quire.broker.replica;

import java.util.function.LongPredicate;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import quire.model.metadata.CommitFloor;
import quire.model.metadata.JournalRow;
import quire.model.metadata.Member;
import quire.model.metadata.Topology;
import quire.partition.JournalState;
import quire.replication.JournalClock;
import quire.storage.Replica;

/** One journal as this node has it: its replica, its clock, the features' parts, and what the controller last said of it. */
public final class LocalJournal {
    private final Member self;
    private final Replica replica;
    private final long finishedRun;
    private final LongPredicate wasCopiedSince;
    private final Supplier<Topology> topology;
    private final JournalClock clock;
    private final JournalParts parts = new JournalParts();
    private JournalRow row;

    public LocalJournal(
            Member self,
            JournalRow row,
            Replica replica,
            long finishedRun,
            LongPredicate wasCopiedSince,
            Supplier<Topology> topology,
            LongSupplier nanos) {
        this.self = self;
        this.replica = replica;
        this.finishedRun = finishedRun;
        this.wasCopiedSince = wasCopiedSince;
        this.topology = topology;
        this.row = row;
        this.clock = new JournalClock(() -> nanos.getAsLong() / 1_000_000, lastStampMillis());
    }

    public int id() {
        return row.id();
    }

    public JournalRow row() {
        return row;
    }

    public Replica replica() {
        return replica;
    }

    /** Whether this node was last in sync on a disk of which this one is a copy, made before that run stopped cleanly. */
    public boolean isOnACopy() {
        return row.memberOn(self.node()) instanceof Member member
                && wasCopiedSince.test(member.incarnation())
                && (finishedRun == 0 || member.incarnation() != finishedRun);
    }

    /** See {@link quire.storage.Store#finishedRun}. */
    public long finishedRun() {
        return finishedRun;
    }

    /** Where the log ends, but for any last epochs in which nothing followed the leader's first entry. */
    public CommitFloor lastWritten() {
        long end = replica.end();
        while (end > 0 && epochBefore(end) != epochBefore(end - 1)) {
            end--;
        }
        return new CommitFloor(epochBefore(end), end);
    }

    private int epochBefore(long end) {
        return end >= replica.committedEnd()
                ? replica.epochBefore(end)
                : replica.state().epochBefore(end);
    }

    public long lastStampMillis() {
        return replica.end() > replica.committedEnd()
                ? replica.entry(replica.end() - 1).timeMillis()
                : replica.state().timeMillis();
    }

    public JournalClock clock() {
        return clock;
    }

    public JournalParts parts() {
        return parts;
    }

    public Member self() {
        return self;
    }

    public Topology topology() {
        return topology.get();
    }

    public ReplicaSetView replicaSet() {
        return new ReplicaSetView(self, row, topology());
    }

    public void update(JournalRow newRow) {
        row = newRow;
    }

    /** Jumps to a state whose batches have all been copied. */
    public void install(JournalState state) {
        replica.install(state);
        clock.set(state.timeMillis());
    }
}
