package quire.feature.tiering.bucket;

import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;

/**
 * Spaces uploads out while the node is starved of CPU. Scarce cores are shared equally among threads, so the many that call the
 * bucket would leave the one engine too little. Fewer requests still carry all the bytes, since objects grow while they wait.
 */
final class UploadPace {
    static final int GAP_TICKS = 4;

    /** Whoever uploads bounds how many it has open. */
    private final Queue<Runnable> waiting = new ConcurrentLinkedQueue<>();

    private volatile boolean isStarved;
    private int ticksUntilTurn;

    void setStarved(boolean isNowStarved) {
        isStarved = isNowStarved;
    }

    /** Any thread may call it. */
    void inTurn(Runnable upload) {
        if (isStarved) {
            waiting.add(upload);
        } else {
            upload.run();
        }
    }

    void tick() {
        ticksUntilTurn = Math.max(0, ticksUntilTurn - 1);
        while ((!isStarved || ticksUntilTurn == 0) && waiting.poll() instanceof Runnable upload) {
            ticksUntilTurn = GAP_TICKS;
            upload.run();
        }
    }
}
