package quire.model.metadata;

import quire.model.codec.ByteReader;
import quire.model.codec.ByteWriter;

/**
 * One run of one node. Only the named incarnation may lead, acknowledge or confirm leadership.
 *
 * @param incarnation random for each start, and never read from disk, because a disk may be an older copy of itself
 * @param disk changes whenever the node knows that its disk was empty or lost something
 */
public record Member(int node, long incarnation, long disk) {
    /** In the row of a node that {@linkplain NodeInfo#isLost is lost}. A real disk's number is positive. */
    static final long LOST_DISK = -1;

    private static final long UNKNOWN_DISK = -2;

    /** For a journal that only lost metadata knew. It matches none of the node's disks. */
    public static Member withUnknownDisk(int node) {
        return new Member(node, 0, UNKNOWN_DISK);
    }

    /** Holds a node's place in an in-sync set, while matching none of its incarnations or disks. */
    public static Member placeholder(int node) {
        return new Member(node, 0, 0);
    }

    /** The same run, once its disk has been shown to be an old copy. */
    public Member withoutDisk() {
        return new Member(node, incarnation, 0);
    }

    /** The same disk, whichever run has it. */
    public Member withoutIncarnation() {
        return new Member(node, 0, disk);
    }

    boolean isPlaceholder() {
        return equals(placeholder(node));
    }

    public void write(ByteWriter out) {
        out.int32(node).int64(incarnation).int64(disk);
    }

    public static Member read(ByteReader in) {
        return new Member(in.int32(), in.int64(), in.int64());
    }
}
