package quire.peer;

import java.util.List;
import quire.model.Message;
import quire.model.codec.ByteReader;
import quire.model.codec.ByteWriter;
import quire.model.codec.MalformedException;
import quire.model.metadata.Address;
import quire.model.metadata.Controllers;
import quire.model.metadata.Member;

/**
 * The first frame each way on a connection. Big-endian.
 *
 * <pre>
 * byte size field
 *    0    4 magic          "QUIR"
 *    4    4 version
 *    8    4 oldestVersion
 *   12    8 clusterId
 *   20    4 to
 *   24    1 lane
 *   25   24 from           length, node, incarnation, disk
 *   49    . address        length, host, port
 *    .    . controllers    count, then each one's id and address
 *    .    8 expectedCluster
 *    .    1 missesAddressee
 *    .    . missedBy       count, then each cluster's id
 *    .    4 nodeCount
 *    .    1 hasBeenRegistered
 *    .    . claim          length, era, count, then each controller's id
 *    .    1 admitsAddressee
 * </pre>
 *
 * @param clusterId 0 if the sender's disk belongs to no cluster yet
 * @param to the node that the sender believes it is talking to
 * @param controllers as far as the sender knows, for a node whose seeds no longer are
 * @param expectedCluster the one that its disk belongs to or is to join; 0 if it doesn't know yet, or wants only a greeting
 * @param missesAddressee whether the sender's metadata lists node {@code to} as down
 * @param missedBy for a sender that names no cluster, those that miss it: see {@link ClusterDiscovery}
 * @param nodeCount in the sender's cluster, as it last knew it; 0 if it doesn't
 * @param hasBeenRegistered since it started. Otherwise what it knows of the cluster may be of any age
 * @param admitsAddressee to the sender's era: see {@link EraFence}
 */
record Greeting(
        long clusterId,
        Member from,
        Address address,
        int to,
        Message.Lane lane,
        List<Controllers.Seat> controllers,
        long expectedCluster,
        boolean missesAddressee,
        List<Long> missedBy,
        int nodeCount,
        boolean hasBeenRegistered,
        EraFence.Claim claim,
        boolean admitsAddressee) {
    /** Earlier versions name only their disk's cluster, and talk to anybody while that is none. */
    private static final long UNSAID = -1;

    private static final int MAGIC = 0x51_55_49_52;

    /** The newest version of the messages that this build speaks, and the oldest that it still understands. */
    static final int VERSION = 8;

    private static final int OLDEST_VERSION = 8;

    /** As from a version that didn't name its controllers. */
    Greeting(long clusterId, Member from, Address address, int to, Message.Lane lane) {
        this(
                clusterId,
                from,
                address,
                to,
                lane,
                List.of(),
                UNSAID,
                false,
                List.of(),
                0,
                false,
                EraFence.Claim.NONE,
                false);
    }

    void write(ByteWriter out) {
        out.int32(MAGIC)
                .int32(VERSION)
                .int32(OLDEST_VERSION)
                .int64(clusterId)
                .int32(to)
                .constant(lane)
                .struct(from, Member::write)
                .struct(address, Address::write);
        out.structs(controllers, Controllers.Seat::write);
        out.int64(expectedCluster).bool(missesAddressee).list(missedBy, (cluster, o) -> o.int64(cluster));
        out.int32(nodeCount).bool(hasBeenRegistered);
        out.struct(claim, EraFence.Claim::write).bool(admitsAddressee);
    }

    static Greeting read(ByteReader in) {
        if (in.int32() != MAGIC) {
            throw new MalformedException("it is not a Quire node");
        }
        int newest = in.int32();
        int oldest = in.int32();
        if (newest < OLDEST_VERSION || oldest > VERSION) {
            throw new MalformedException("it speaks versions %d to %d of the peer protocol, and this node %d to %d"
                    .formatted(oldest, newest, OLDEST_VERSION, VERSION));
        }
        long clusterId = in.int64();
        int to = in.int32();
        Message.Lane lane = in.constant(Message.Lane.values());
        return new Greeting(
                clusterId,
                in.struct(Member::read),
                in.struct(Address::read),
                to,
                lane,
                in.isAtEnd() ? List.of() : in.structs(Controllers.Seat::read),
                in.isAtEnd() ? UNSAID : in.int64(),
                !in.isAtEnd() && in.bool(),
                in.isAtEnd() ? List.of() : in.list(ByteReader::int64),
                in.isAtEnd() ? 0 : in.int32(),
                !in.isAtEnd() && in.bool(),
                in.isAtEnd() ? EraFence.Claim.NONE : in.struct(EraFence.Claim::read),
                !in.isAtEnd() && in.bool());
    }

    /** 0 if it names none. */
    long namedCluster() {
        return expectedCluster == UNSAID ? clusterId : expectedCluster;
    }

    /** Such a node says nothing more on this connection. */
    boolean seeksItsCluster() {
        return expectedCluster == 0;
    }

    boolean isForeignTo(long ownClusterId) {
        return namedCluster() != 0 && ownClusterId != 0 && namedCluster() != ownClusterId;
    }
}
