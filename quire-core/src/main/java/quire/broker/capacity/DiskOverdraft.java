package quire.broker.capacity;

/**
 * Bounds one tenant's writes that let retention go on, though the disks have no room. What expires meanwhile isn't taken off, since it
 * stays on the disk until its file is freed.
 */
final class DiskOverdraft {
    private static final long MAX_BYTES = 2 << 20;

    private long takenBytes;

    boolean tryTake(int bytes) {
        boolean fits = takenBytes < MAX_BYTES;
        takenBytes += fits ? bytes : 0;
        return fits;
    }
}
