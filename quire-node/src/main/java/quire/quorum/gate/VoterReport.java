package quire.quorum.gate;

import java.util.Set;
import quire.model.codec.ByteReader;
import quire.model.codec.ByteWriter;
import quire.quorum.disk.DiskState;
import quire.quorum.disk.LogEnd;

/**
 * What a voter says about itself when asked.
 *
 * @param clusterId 0 until it founds or joins one
 * @param boot random at each start
 * @param term the highest it may have acted in
 * @param leaderId -1 if it knows of no living leader
 * @param excusedBoots those for which the operator has accepted loss
 * @param members none once it has a cluster
 * @param voucher what the asker left with this voter when it last stopped
 */
public record VoterReport(
        long clusterId,
        long boot,
        DiskState disk,
        VoteGate.Stage stage,
        long term,
        LogEnd logEnd,
        int leaderId,
        Set<Long> excusedBoots,
        KnownClusterMembers members,
        Voucher voucher) {
    public static final long NO_CLUSTER = 0;
    public static final int NO_LEADER = -1;

    public VoterReport(
            long clusterId,
            long boot,
            DiskState disk,
            VoteGate.Stage stage,
            long term,
            LogEnd logEnd,
            int leaderId,
            Set<Long> excusedBoots,
            KnownClusterMembers members) {
        this(clusterId, boot, disk, stage, term, logEnd, leaderId, excusedBoots, members, Voucher.NONE);
    }

    public VoterReport with(Voucher held) {
        return new VoterReport(clusterId, boot, disk, stage, term, logEnd, leaderId, excusedBoots, members, held);
    }

    void write(ByteWriter out) {
        out.int64(clusterId)
                .int64(boot)
                .constant(disk)
                .constant(stage)
                .int64(term)
                .int64(logEnd.term())
                .int64(logEnd.index())
                .int32(leaderId)
                .list(excusedBoots, (excused, o) -> o.int64(excused))
                .struct(members, KnownClusterMembers::write)
                .struct(voucher, Voucher::write);
    }

    static VoterReport read(ByteReader in) {
        return new VoterReport(
                in.int64(),
                in.int64(),
                in.constant(DiskState.values()),
                in.constant(VoteGate.Stage.values()),
                in.int64(),
                new LogEnd(in.int64(), in.int64()),
                in.int32(),
                Set.copyOf(in.list(ByteReader::int64)),
                in.struct(KnownClusterMembers::read),
                in.struct(Voucher::read));
    }
}
