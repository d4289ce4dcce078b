package quire.model;

import java.util.List;

/** What a replica asks of the controller, or tells it, about one journal. */
public sealed interface JournalRequest {
    int journal();

    /** Takes effect only on the row of this version. Either way the version moves on, which settles the outcome. */
    record ProposeInSync(int journal, int version, List<Member> members) implements JournalRequest {}

    /**
     * The leader wants another member to lead.
     *
     * @param successor the one it prefers, or {@link JournalRow#NOBODY}
     * @param unfit it is cut off, slow or full, so should leave the in-sync set too
     */
    record Resign(int journal, int epoch, int successor, boolean unfit) implements JournalRequest {}

    /**
     * How long a restarted replica's log is, while the journal has no leader in this epoch.
     *
     * @param committedEnd how much of it the replica knows to be committed
     */
    record ReportLog(int journal, int epoch, int lastEpoch, long end, long committedEnd) implements JournalRequest {}

    /** The leader of this epoch has met a replica, the witness, that has committed entries which its own log lacks. */
    record ReportFork(int journal, int epoch, int witness) implements JournalRequest {}

    static void write(JournalRequest request, ByteWriter out) {
        out.int32(request.journal());
        switch (request) {
            case ProposeInSync r -> out.int8(0).int32(r.version()).list(r.members(), Member::write);
            case Resign r -> out.int8(1).int32(r.epoch()).int32(r.successor()).bool(r.unfit());
            case ReportLog r ->
                out.int8(2).int32(r.epoch()).int32(r.lastEpoch()).int64(r.end()).int64(r.committedEnd());
            case ReportFork r -> out.int8(3).int32(r.epoch()).int32(r.witness());
        }
    }

    static JournalRequest read(ByteReader in) {
        int journal = in.int32();
        int tag = in.int8();
        return switch (tag) {
            case 0 -> new ProposeInSync(journal, in.int32(), in.list(Member::read));
            case 1 -> new Resign(journal, in.int32(), in.int32(), in.bool());
            case 2 -> new ReportLog(journal, in.int32(), in.int32(), in.int64(), in.int64());
            case 3 -> new ReportFork(journal, in.int32(), in.int32());
            default -> throw new MalformedException("unknown kind of journal request " + tag);
        };
    }
}
