package quire.model.metadata;

import java.util.Comparator;
import java.util.List;
import quire.model.codec.ByteReader;
import quire.model.codec.ByteWriter;
import quire.model.codec.Coded;
import quire.model.codec.Since;

/**
 * The controller's row for a node.
 *
 * @param member its latest incarnation
 * @param rack empty if it has none
 * @param twins where other processes with its id have lately been refused
 * @param maxProducers how many idempotent producers its heap has room for, or 0 if that isn't known
 */
public record NodeInfo(
        Member member,
        Address address,
        String rack,
        Liveness liveness,
        Duty duty,
        List<Address> twins,
        int maxProducers,
        NodeCondition condition,
        @Since(3) Strain strain) {
    /** The order in which nodes are wanted as leaders. All that take no work are last, and equal. */
    public static final Comparator<NodeInfo> FITTEST_FIRST = Comparator.comparing((NodeInfo node) -> !node.takesWork())
            .thenComparing(node -> node.takesWork() ? node.condition() : NodeCondition.HEALTHY);

    /** About what one remembered producer takes, so that a sixth of the heap bounds them all. */
    public static final int HEAP_BYTES_PER_PRODUCER = 6 * 320;

    public NodeInfo(Member member, Address address, String rack, Liveness liveness, Duty duty) {
        this(member, address, rack, liveness, duty, List.of(), 0, NodeCondition.HEALTHY, Strain.NONE);
    }

    public enum Liveness implements Coded {
        LIVE(0),
        /** Asked to stop, and passing on its journals. */
        STOPPING(1),
        /** Gone or silent. Clients aren't told of it. */
        FENCED(2);

        private final int code;

        Liveness(int code) {
            this.code = code;
        }

        @Override
        public int code() {
            return code;
        }
    }

    /** What the operator wants of the node. It outlasts restarts. */
    public enum Duty implements Coded {
        NORMAL(0),
        /** Keeps its replicas, but leads nothing and stays out of the in-sync sets. */
        MAINTENANCE(1),
        /** Gives its replicas to other nodes, and leaves the topology once it has none and is stopped. */
        DECOMMISSION(2);

        private final int code;

        Duty(int code) {
            this.code = code;
        }

        @Override
        public int code() {
            return code;
        }
    }

    public int id() {
        return member.node();
    }

    /** 0 if that isn't known. */
    public long heapBytes() {
        return (long) maxProducers * HEAP_BYTES_PER_PRODUCER;
    }

    public boolean isRunning() {
        return liveness != Liveness.FENCED;
    }

    /**
     * Whether an operator has said that nothing is to wait for its disk. The mark takes the place of the disk's number, so every
     * cluster version can store it, and it goes when the node next registers.
     */
    public boolean isLost() {
        return member.disk() == Member.LOST_DISK;
    }

    /** The same node, once it {@linkplain #isLost is lost}. */
    public NodeInfo asLost() {
        var marked = new Member(id(), member.incarnation(), Member.LOST_DISK);
        return new NodeInfo(marked, address, rack, Liveness.FENCED, duty, twins, maxProducers, condition, strain);
    }

    /** Whether it should be in in-sync sets when there is a choice. */
    public boolean isOnDuty() {
        return liveness == Liveness.LIVE && duty != Duty.MAINTENANCE && !condition.holdsUpCommits();
    }

    /** Whether it has a share of the cluster's work, though it may be demoted for now. */
    public boolean takesWork() {
        return liveness == Liveness.LIVE && duty == Duty.NORMAL;
    }

    /** Whether it should be given leadership and new replicas. */
    public boolean mayLead() {
        return takesWork() && !isDemoted();
    }

    public NodeHealth health() {
        return !isRunning() ? NodeHealth.SILENT : isDemoted() ? NodeHealth.FAULTY : strain.health();
    }

    public boolean isDemoted() {
        return condition != NodeCondition.HEALTHY;
    }

    /** As far as their addresses show. */
    public boolean sharesHostWith(NodeInfo other) {
        return address.host().equalsIgnoreCase(other.address.host());
    }

    public NodeInfo with(Liveness newLiveness) {
        return new NodeInfo(member, address, rack, newLiveness, duty, twins, maxProducers, condition, strain);
    }

    public NodeInfo with(Duty newDuty) {
        return new NodeInfo(member, address, rack, liveness, newDuty, twins, maxProducers, condition, strain);
    }

    public NodeInfo with(NodeCondition newCondition) {
        return new NodeInfo(member, address, rack, liveness, duty, twins, maxProducers, newCondition, strain);
    }

    public NodeInfo with(Strain newStrain) {
        return new NodeInfo(member, address, rack, liveness, duty, twins, maxProducers, condition, newStrain);
    }

    public NodeInfo withTwins(List<Address> newTwins) {
        return new NodeInfo(member, address, rack, liveness, duty, newTwins, maxProducers, condition, strain);
    }

    public void write(ByteWriter out) {
        out.struct(member, Member::write)
                .struct(address, Address::write)
                .string(rack)
                .constant(liveness)
                .constant(duty)
                .structs(twins, Address::write)
                .int32(maxProducers)
                .constant(condition)
                .struct(strain, Strain::write);
    }

    public static NodeInfo read(ByteReader in) {
        return new NodeInfo(
                in.struct(Member::read),
                in.struct(Address::read),
                in.string(),
                in.constant(Liveness.values()),
                in.constant(Duty.values()),
                in.structs(Address::read),
                in.int32(),
                in.constant(NodeCondition.values()),
                in.struct(Strain::read));
    }
}
