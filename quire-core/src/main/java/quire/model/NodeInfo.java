package quire.model;

/**
 * The controller's row for a node.
 *
 * @param member its latest incarnation
 * @param rack empty if it has none
 */
public record NodeInfo(Member member, Address address, String rack, Liveness liveness, Duty duty) {
    public enum Liveness {
        LIVE,
        /** Asked to stop, and passing on its journals. */
        STOPPING,
        /** Gone or silent. Clients aren't told of it. */
        FENCED
    }

    /** What the operator wants of the node. It outlasts restarts. */
    public enum Duty {
        NORMAL,
        /** Keeps its replicas, but leads nothing and stays out of the in-sync sets. */
        MAINTENANCE,
        /** Gives its replicas to other nodes, and is forgotten once it has none and is stopped. */
        DECOMMISSION
    }

    public int id() {
        return member.node();
    }

    public boolean isRunning() {
        return liveness != Liveness.FENCED;
    }

    /** Whether it should be in in-sync sets when there is a choice. */
    public boolean isOnDuty() {
        return liveness == Liveness.LIVE && duty != Duty.MAINTENANCE;
    }

    /** Whether it should be given leadership and new replicas. */
    public boolean takesWork() {
        return liveness == Liveness.LIVE && duty == Duty.NORMAL;
    }

    public NodeInfo with(Liveness newLiveness) {
        return new NodeInfo(member, address, rack, newLiveness, duty);
    }

    public NodeInfo with(Duty newDuty) {
        return new NodeInfo(member, address, rack, liveness, newDuty);
    }

    public void write(ByteWriter out) {
        member.write(out);
        address.write(out);
        out.string(rack).constant(liveness).constant(duty);
    }

    public static NodeInfo read(ByteReader in) {
        return new NodeInfo(
                Member.read(in),
                Address.read(in),
                in.string(),
                in.constant(Liveness.values()),
                in.constant(Duty.values()));
    }
}
