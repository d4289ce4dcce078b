package quire.broker.capacity;

import java.util.function.Supplier;

/** Bounds one tenant's writes that let retention go on, though the disks have no room. What retention frees on this node is taken off. */
final class DiskOverdraft {
    private static final long MAX_BYTES = 2 << 20;

    private final Supplier<TenantBytes.Census> census;
    private final long bytesAtFirst;
    private long grownBytes;
    private long recountTick;

    DiskOverdraft(Supplier<TenantBytes.Census> census) {
        this.census = census;
        this.bytesAtFirst = census.get().bytesHeld();
    }

    boolean tryTake(int bytes, long tick) {
        if (grownBytes >= MAX_BYTES && tick >= recountTick) {
            TenantBytes.Census count = census.get();
            grownBytes = count.bytesHeld() - bytesAtFirst;
            recountTick = tick + count.restTicks();
        }
        boolean fits = grownBytes < MAX_BYTES;
        grownBytes += fits ? bytes : 0;
        return fits;
    }
}
