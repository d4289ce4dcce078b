package quire.broker.capacity;

import quire.model.Headroom;

/**
 * Bounds one tenant's writes that let retention go on, though the disks have no room for it. They may come to half of what is left before the
 * disks refuse more, which is enough to free whole files. It begins anew only when the disks have more room than at its last beginning,
 * since what has expired stays on a disk until its file is freed. So writes that free nothing can't eat their way down.
 */
final class DiskOverdraft {
    /** For each time of scarcity, however little other tenants have left. */
    private static final long ASSURED_BYTES = 2 << 20;

    private long assuredBytesTaken;
    private long takenBytes;
    private long roomAtFirst;
    private int stage;

    /**
     * @param headroom see {@link Headroom}
     * @param lastBytes see {@link quire.storage.Store#lastBytes}
     */
    boolean tryTake(int bytes, long headroom, long lastBytes) {
        long room = headroom > Headroom.FULL ? headroom : lastBytes;
        if (Long.signum(headroom) != stage || room > roomAtFirst) {
            stage = Long.signum(headroom);
            roomAtFirst = room;
            takenBytes = 0;
        }
        if (takenBytes + bytes <= room / 2) {
            takenBytes += bytes;
            return true;
        }
        boolean isAssured = headroom != Headroom.EXHAUSTED && assuredBytesTaken < ASSURED_BYTES;
        assuredBytesTaken += isAssured ? bytes : 0;
        return isAssured;
    }
}
