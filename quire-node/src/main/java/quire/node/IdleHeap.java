package quire.node;

import java.util.function.LongSupplier;

/**
 * Gives the heap back to the system once work has stopped. An idle node never needs to collect, so it would otherwise
 * keep all that its busiest moment touched. It takes one full pause, which nobody is there to notice.
 */
final class IdleHeap {
    private static final long WORTH_A_PAUSE_BYTES = 64 << 20;
    private static final int LEAST_IDLE_SECONDS = 15;

    private final int idleSecondsNeeded;
    private final LongSupplier heapBytes;
    private final Runnable collect;
    private long lastWork;
    private int idleSeconds;
    private long heapBytesLeft;

    IdleHeap(int nodeId, LongSupplier heapBytes, Runnable collect) {
        // Nodes fall idle together, but shouldn't pause together.
        this.idleSecondsNeeded = LEAST_IDLE_SECONDS + Math.floorMod(nodeId, LEAST_IDLE_SECONDS);
        this.heapBytes = heapBytes;
        this.collect = collect;
    }

    /**
     * Call it once a second.
     *
     * @param work any count that moves whenever the node does something
     */
    void review(long work) {
        idleSeconds = work == lastWork ? idleSeconds + 1 : 0;
        lastWork = work;
        if (idleSeconds == idleSecondsNeeded && heapBytes.getAsLong() > heapBytesLeft + WORTH_A_PAUSE_BYTES) {
            collect.run();
            heapBytesLeft = heapBytes.getAsLong();
        }
    }
}
