package quire.model.metadata;

import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import quire.model.codec.ByteReader;
import quire.model.codec.ByteWriter;

/**
 * The controller's row for a journal.
 *
 * @param version rises with every change but that of the floor, for compare-and-set
 * @param epoch rises whenever the leader changes or a replica goes; it is also the leader epoch that clients see
 * @param leader a node in {@code inSync}, or {@link #NOBODY}
 * @param replicas three nodes, the {@link #preferredLeader} first, or four while the last takes over from {@code leaving}.
 *     After lost metadata there may be more, until their logs have been compared.
 * @param inSync at least two members, each of which has flushed everything committed. Some may have stopped since.
 * @param leaving the replica that is dropped once its successor is in sync, or {@link #NOBODY}
 * @param lossEpoch the epoch in which an operator last accepted loss, or 0. Older logs may disagree with today's.
 * @param floor no log that ends below it is elected, unless an operator accepts the loss
 * @param absentees each stays until it is in sync again, even if it is replaced, so that it knows what to keep when it returns
 */
public record JournalRow(
        int id,
        int version,
        int epoch,
        int leader,
        List<Integer> replicas,
        List<Member> inSync,
        int leaving,
        int lossEpoch,
        JournalKind kind,
        CommitFloor floor,
        List<AbsentReplica> absentees) {
    public static final int NOBODY = -1;
    public static final int COPIES = 3;
    public static final int MIN_COPIES = 2;

    /** For a journal of whose log nothing is known yet. */
    public JournalRow(
            int id,
            int version,
            int epoch,
            int leader,
            List<Integer> replicas,
            List<Member> inSync,
            int leaving,
            int lossEpoch,
            JournalKind kind) {
        this(id, version, epoch, leader, replicas, inSync, leaving, lossEpoch, kind, CommitFloor.NONE, List.of());
    }

    /** A new journal, which the first of these nodes leads. */
    public static JournalRow create(int id, JournalKind kind, List<NodeInfo> nodes) {
        List<Integer> replicas = nodes.stream().map(NodeInfo::id).toList();
        List<Member> inSync = nodes.stream().map(NodeInfo::member).toList();
        return new JournalRow(id, 1, 1, replicas.getFirst(), replicas, inSync, NOBODY, 0, kind);
    }

    public boolean hasLeader() {
        return leader != NOBODY;
    }

    /** The node that should lead it. Another leads while that one can't. */
    public int preferredLeader() {
        return replicas.getFirst();
    }

    /** Whether its preferred leader doesn't lead it, but is meant to. */
    public boolean awaitsPreferredLeader() {
        return leader != preferredLeader() && leaving != preferredLeader();
    }

    public boolean isLedBy(Member member) {
        return leader == member.node() && inSync.contains(member);
    }

    /** Whether the leader has all that was committed under an earlier row, having been in sync in that, and run ever since. */
    public boolean isLedByMemberOf(JournalRow earlier) {
        return lossEpoch == earlier.lossEpoch
                && memberOn(leader) instanceof Member member
                && earlier.inSync.contains(member);
    }

    /** The in-sync member on a node, whichever incarnation that is. */
    public @Nullable Member memberOn(int node) {
        for (Member member : inSync) {
            if (member.node() == node) {
                return member;
            }
        }
        return null;
    }

    /** Whether a node still has the disk with which it was last in sync, as far as it can tell. */
    public boolean hasDiskOf(Member restarted) {
        Member member = memberOn(restarted.node());
        return member != null && member.disk() == restarted.disk();
    }

    /** The absentees that haven't been replaced. */
    public List<Integer> unheard() {
        return absentees.stream()
                .filter(away -> !away.replaced())
                .map(AbsentReplica::node)
                .toList();
    }

    /** Whether the journal went on without this node's log, from one that ended sooner, and has replaced it unseen. */
    public boolean hasReplacedUnseen(int node, CommitFloor logEnd) {
        return absentees.stream().anyMatch(away -> away.node() == node && away.mustSetAside(logEnd));
    }

    /** Whether an operator has chosen this node's log to go on with, and no other replica has caught up with it yet. */
    public boolean isChosenAfterLoss(int node) {
        Member member = memberOn(node);
        return member != null && !member.isPlaceholder() && inSync.stream().anyMatch(Member::isPlaceholder);
    }

    /**
     * Whether the row is from before a loss of metadata, so that only the logs can tell who holds the journal. Meanwhile every
     * node that has one is among its replicas.
     */
    public boolean isUnverified() {
        return !hasLeader()
                && inSync.stream().allMatch(member -> member.incarnation() == 0)
                && !inSync.stream().allMatch(Member::isPlaceholder);
    }

    /** Whether it is unverified, and only the lost metadata knew it, so that nobody knows which disks were in sync. */
    public boolean wasForgotten() {
        return inSync.stream().allMatch(member -> member.equals(Member.withUnknownDisk(member.node())));
    }

    /** Makes it {@linkplain #isUnverified unverified}, in an epoch above all that were lost. */
    public JournalRow unverified(int newEpoch) {
        List<Member> members = inSync.stream().map(Member::withoutIncarnation).toList();
        return new JournalRow(
                id, version + 1, newEpoch, NOBODY, replicas, members, NOBODY, lossEpoch, kind, floor, absentees);
    }

    /** For a new journal. Lost metadata may have had one with its id, whose logs and epochs must not pass for this one's. */
    public JournalRow bornIn(int era) {
        return new JournalRow(
                id, version, Math.max(epoch, era), leader, replicas, inSync, leaving, era, kind, floor, absentees);
    }

    public JournalRow withLeader(int newLeader) {
        return new JournalRow(
                id, version + 1, epoch + 1, newLeader, replicas, inSync, leaving, lossEpoch, kind, floor, absentees);
    }

    public JournalRow withEpoch(int higher) {
        return new JournalRow(
                id, version + 1, higher, leader, replicas, inSync, leaving, lossEpoch, kind, floor, absentees);
    }

    public JournalRow withInSync(List<Member> members) {
        return new JournalRow(
                id,
                version + 1,
                epoch,
                leader,
                replicas,
                List.copyOf(members),
                leaving,
                lossEpoch,
                kind,
                floor,
                absentees);
    }

    public JournalRow withReplicas(List<Integer> nodes, int newLeaving) {
        List<AbsentReplica> away = absentees.stream()
                .map(each -> nodes.contains(each.node()) ? each : each.asReplaced())
                .toList();
        return new JournalRow(
                id, version + 1, epoch, leader, List.copyOf(nodes), inSync, newLeaving, lossEpoch, kind, floor, away);
    }

    /** It keeps its version, or a leader's proposals would be overtaken by its own reports. */
    public JournalRow withFloorAtLeast(CommitFloor reached) {
        return reached.isAbove(floor)
                ? new JournalRow(
                        id, version, epoch, leader, replicas, inSync, leaving, lossEpoch, kind, reached, absentees)
                : this;
    }

    public JournalRow withAbsentees(List<AbsentReplica> away) {
        return new JournalRow(
                id, version + 1, epoch, leader, replicas, inSync, leaving, lossEpoch, kind, floor, List.copyOf(away));
    }

    /** Whether this is the very next epoch and has the same leader, whose log nobody else can have changed in between. */
    public boolean continuesLeadershipOf(JournalRow before) {
        return epoch == before.epoch + 1 && leader == before.leader && lossEpoch == before.lossEpoch;
    }

    /** Whether a partition that comes from the other journal keeps its leader here, with no handover in sight. */
    public boolean keepsLeaderOf(JournalRow other) {
        return hasLeader() && leader == other.leader && leader == preferredLeader() && leader != leaving;
    }

    /** Whether the {@link #newcomer} is taking over from {@code leaving}. */
    public boolean isMoving() {
        return leaving != NOBODY;
    }

    /** Only while it {@linkplain #isMoving is moving}. */
    public int newcomer() {
        return replicas.getLast();
    }

    public List<Integer> replicasBut(int node) {
        return replicas.stream().filter(replica -> replica != node).toList();
    }

    /** Adds a replica that is to take over from another. */
    public JournalRow withMove(int from, int to) {
        return withReplicas(Stream.concat(replicas.stream(), Stream.of(to)).toList(), from);
    }

    public JournalRow withPreferredLeader(int replica) {
        return withReplicas(
                replicas.stream()
                        .sorted(Comparator.comparing(node -> node != replica))
                        .toList(),
                leaving);
    }

    /** The other logs may disagree with the leader's, so neither their incarnations nor their disks count any more. */
    public JournalRow withLossAccepted() {
        List<Member> members = inSync.stream()
                .map(member -> member.node() == leader ? member : Member.placeholder(member.node()))
                .toList();
        return new JournalRow(id, version + 1, epoch, leader, replicas, members, leaving, epoch, kind);
    }

    public void write(ByteWriter out) {
        out.int32(id)
                .int32(version)
                .int32(epoch)
                .int32(leader)
                .list(replicas, (item, o) -> o.int32(item))
                .structs(inSync, Member::write)
                .int32(leaving)
                .int32(lossEpoch)
                .constant(kind)
                .struct(floor, CommitFloor::write)
                .structs(absentees, AbsentReplica::write);
    }

    public static JournalRow read(ByteReader in) {
        return new JournalRow(
                in.int32(),
                in.int32(),
                in.int32(),
                in.int32(),
                in.list(ByteReader::int32),
                in.structs(Member::read),
                in.int32(),
                in.int32(),
                in.constant(JournalKind.values()),
                in.struct(CommitFloor::read),
                in.structs(AbsentReplica::read));
    }
}
