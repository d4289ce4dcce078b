package quire.quorum;

import java.nio.ByteBuffer;
import java.util.HashSet;
import java.util.Set;

/**
 * What a voter says about itself when asked. Big-endian.
 *
 * <pre>
 * byte size field
 *    0    8 clusterId     0 until it founds or joins one
 *    8    8 boot          random at each start
 *   16    1 disk
 *   17    1 stage
 *   18    8 term          the highest it may have acted in
 *   26   16 logEnd        term, index
 *   42    4 leaderId      -1 if it knows of no living leader
 *   46  8*n excusedBoots  those for which the operator has accepted loss
 * </pre>
 */
record Report(
        long clusterId,
        long boot,
        DiskState disk,
        VoteGate.Stage stage,
        long term,
        LogEnd logEnd,
        int leaderId,
        Set<Long> excusedBoots) {
    static final long NO_CLUSTER = 0;
    static final int NO_LEADER = -1;
    private static final int FIXED_BYTES = 46;

    byte[] encode() {
        ByteBuffer out = ByteBuffer.allocate(FIXED_BYTES + Long.BYTES * excusedBoots.size());
        out.putLong(clusterId).putLong(boot).put((byte) disk.ordinal()).put((byte) stage.ordinal());
        out.putLong(term).putLong(logEnd.term()).putLong(logEnd.index()).putInt(leaderId);
        excusedBoots.forEach(out::putLong);
        return out.array();
    }

    static Report decode(byte[] bytes) {
        ByteBuffer in = ByteBuffer.wrap(bytes);
        return new Report(
                in.getLong(),
                in.getLong(),
                DiskState.values()[in.get()],
                VoteGate.Stage.values()[in.get()],
                in.getLong(),
                new LogEnd(in.getLong(), in.getLong()),
                in.getInt(),
                remainingLongs(in));
    }

    private static Set<Long> remainingLongs(ByteBuffer in) {
        Set<Long> values = new HashSet<>();
        while (in.hasRemaining()) {
            values.add(in.getLong());
        }
        return values;
    }
}
