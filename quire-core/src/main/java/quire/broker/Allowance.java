package quire.broker;

/**
 * How much one tenant may have uncommitted. No fixed size will do: where commits take 50 ms a busy tenant needs
 * megabytes to keep up, while on a slow disk those same megabytes are what a quiet tenant would wait behind.
 *
 * <p>So it grows while it holds someone back and commits are prompt, and shrinks when they are late. Late means twice
 * the delay that it can do nothing about, which it sees whenever it holds nobody back or is at its least.
 */
final class Allowance {
    /** A shorter delay than this isn't worth any throughput. */
    private static final double LEAST_TARGET_NANOS = 8e6;

    private static final double TOLERANCE = 2;
    private static final double GROWTH = 1.25;
    private static final double STEEPEST_CUT = 0.5;
    /** Halves in a few seconds, so that what is no longer measured or used is not trusted for long. */
    private static final double FADING = 0.98;

    private final int least;
    private final int most;
    private int bytes;
    private double targetNanos = LEAST_TARGET_NANOS;
    private double lastDelayNanos;
    private boolean heldBack;
    private long commits;
    private long totalDelayNanos;

    Allowance(int least, int most) {
        this.least = least;
        this.most = most;
        this.bytes = least;
    }

    int bytes() {
        return bytes;
    }

    void onHeldBack() {
        heldBack = true;
    }

    void onCommit(long delayNanos) {
        commits++;
        totalDelayNanos += delayNanos;
    }

    void tick() {
        if (commits > 0) {
            double delayNanos = (double) totalDelayNanos / commits;
            retarget(delayNanos);
            resize(heldBack ? Math.clamp(targetNanos / (delayNanos + 1), STEEPEST_CUT, GROWTH) : FADING);
        } else if (!heldBack) {
            resize(FADING);
        }
        heldBack = false;
        commits = 0;
        totalDelayNanos = 0;
    }

    private void retarget(double delayNanos) {
        if (heldBack && bytes > least) {
            // Whatever it admits, the delay that it can do nothing about is no longer than this one.
            targetNanos = Math.min(targetNanos * FADING, TOLERANCE * delayNanos);
        } else {
            // Two ticks must agree, so that one stall isn't taken for the norm.
            double measured = TOLERANCE * Math.min(delayNanos, lastDelayNanos);
            targetNanos = Math.max(measured, (targetNanos + measured) / 2);
        }
        targetNanos = Math.max(LEAST_TARGET_NANOS, targetNanos);
        lastDelayNanos = delayNanos;
    }

    private void resize(double factor) {
        bytes = Math.clamp((long) (bytes * factor), least, most);
    }
}
