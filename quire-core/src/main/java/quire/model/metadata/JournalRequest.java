package quire.model.metadata;

import java.util.List;
import quire.model.codec.ByteReader;
import quire.model.codec.ByteWriter;
import quire.model.codec.Kinds;
import quire.model.codec.Since;

/** What a replica asks of the controller, or tells it, about one journal. */
public sealed interface JournalRequest {
    int journal();

    /** Takes effect only on the row of this version. Either way the version moves on, which settles the outcome. */
    record ProposeInSync(int journal, int version, List<Member> members) implements JournalRequest {}

    /**
     * The leader wants another member to lead.
     *
     * @param successor the one it prefers, or {@link JournalRow#NOBODY}
     * @param unfit it is demoted or full, so should leave the in-sync set too
     */
    record Resign(int journal, int epoch, int successor, boolean unfit) implements JournalRequest {}

    /**
     * The leader no longer agrees to the handovers and moves that it has agreed to in this epoch. It leads on in the next one, unless the
     * controller has acted on them first.
     */
    @Since(4)
    record TakeBack(int journal, int epoch) implements JournalRequest {}

    /**
     * How long a restarted replica's log is, while the journal has no leader in this epoch.
     *
     * @param committedEnd how much of it the replica knows to be committed
     * @param committedEpoch that of the last such entry
     * @param finishedRun an incarnation that stopped cleanly on this disk, or 0
     * @param lastWritten the log's end, without the last epochs if nothing was written in them
     * @param isFlushed whether all of it is, which it need not be on a replica that has kept running
     * @param isCopy whether the disk is a copy of the one on which the in-sync set's member ran, and not from after its clean stop
     */
    record ReportLog(
            int journal,
            int epoch,
            int lastEpoch,
            long end,
            long committedEnd,
            int committedEpoch,
            long finishedRun,
            CommitFloor lastWritten,
            boolean isFlushed,
            @Since(2) boolean isCopy)
            implements JournalRequest {}

    /** How far the leader of the floor's epoch has committed. It says so until the journal's row does. */
    record ReportFloor(int journal, CommitFloor floor) implements JournalRequest {}

    /** The leader of this epoch has met a replica, the witness, that has committed entries which its own log lacks. */
    record ReportFork(int journal, int epoch, int witness) implements JournalRequest {}

    Kinds<JournalRequest> KINDS = new Kinds<JournalRequest>("journal request")
            .add(
                    0,
                    ProposeInSync.class,
                    (m, out) -> out.int32(m.journal()).int32(m.version()).structs(m.members(), Member::write),
                    in -> new ProposeInSync(in.int32(), in.int32(), in.structs(Member::read)))
            .add(
                    1,
                    Resign.class,
                    (m, out) -> out.int32(m.journal())
                            .int32(m.epoch())
                            .int32(m.successor())
                            .bool(m.unfit()),
                    in -> new Resign(in.int32(), in.int32(), in.int32(), in.bool()))
            .add(
                    2,
                    ReportLog.class,
                    (m, out) -> out.int32(m.journal())
                            .int32(m.epoch())
                            .int32(m.lastEpoch())
                            .int64(m.end())
                            .int64(m.committedEnd())
                            .int32(m.committedEpoch())
                            .int64(m.finishedRun())
                            .struct(m.lastWritten(), CommitFloor::write)
                            .bool(m.isFlushed())
                            .bool(m.isCopy()),
                    in -> new ReportLog(
                            in.int32(),
                            in.int32(),
                            in.int32(),
                            in.int64(),
                            in.int64(),
                            in.int32(),
                            in.int64(),
                            in.struct(CommitFloor::read),
                            in.bool(),
                            in.bool()))
            .add(
                    8,
                    ReportFloor.class,
                    (m, out) -> out.int32(m.journal()).struct(m.floor(), CommitFloor::write),
                    in -> new ReportFloor(in.int32(), in.struct(CommitFloor::read)))
            .add(
                    3,
                    ReportFork.class,
                    (m, out) -> out.int32(m.journal()).int32(m.epoch()).int32(m.witness()),
                    in -> new ReportFork(in.int32(), in.int32(), in.int32()))
            .add(
                    9,
                    TakeBack.class,
                    (m, out) -> out.int32(m.journal()).int32(m.epoch()),
                    in -> new TakeBack(in.int32(), in.int32()));

    static void write(JournalRequest value, ByteWriter out) {
        out.oneOf(KINDS, value);
    }

    static JournalRequest read(ByteReader in) {
        return in.oneOf(KINDS);
    }
}
