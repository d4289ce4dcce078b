package quire.node;

import java.util.concurrent.Executor;
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;

/** Spreads the pieces of the engine's tick over turns of its loop, so that no write waits for more than a few of them. */
final class TickTurns {
    private static final long LEAST_NANOS = 200_000;

    /** After a long turn it takes this part of as much again, so that a busy engine doesn't stretch its ticks. */
    private static final int PARTS_OF_A_TURN = 4;

    private final BooleanSupplier nextPiece;
    private final Executor nextTurn;
    private final LongSupplier nanos;
    private boolean isUnderWay;

    /**
     * @param nextPiece does one, and returns whether any is left
     * @param nextTurn runs a task once the loop has read its sockets
     */
    TickTurns(BooleanSupplier nextPiece, Executor nextTurn, LongSupplier nanos) {
        this.nextPiece = nextPiece;
        this.nextTurn = nextTurn;
        this.nanos = nanos;
    }

    /** A tick has begun. */
    void start() {
        if (!isUnderWay) {
            isUnderWay = true;
            goOn(nanos.getAsLong());
        }
    }

    private void goOn(long leftOffNanos) {
        long began = nanos.getAsLong();
        long allowed = Math.max(LEAST_NANOS, (began - leftOffNanos) / PARTS_OF_A_TURN);
        while (nextPiece.getAsBoolean()) {
            long now = nanos.getAsLong();
            if (now - began >= allowed) {
                nextTurn.execute(() -> goOn(now));
                return;
            }
        }
        isUnderWay = false;
    }
}
