package quire.model;

/**
 * A token bucket that may go into debt, and that catches up with the time when it is used, so it needs no timer. A
 * second's worth can be spent at once. The rate comes with each call, since it may change. Not thread-safe.
 */
public final class TokenBucket {
    private double spent;
    private long asOfNanos;
    private long lastPerSecond;

    public TokenBucket(long nowNanos) {
        asOfNanos = nowNanos;
    }

    public void spend(long amount, long perSecond, long nowNanos) {
        drain(perSecond, nowNanos);
        spent = Math.max(0, spent + amount);
    }

    /** Lets off what would take longer than this to pay. */
    public void forgiveBeyond(int debtSeconds, long perSecond) {
        spent = Math.min(spent, perSecond + (double) debtSeconds * Math.max(perSecond, 1));
    }

    /** What can be spent without a debt. Negative if there is one. */
    public double credit(long perSecond, long nowNanos) {
        drain(perSecond, nowNanos);
        return perSecond - spent;
    }

    /** How long until the debt is paid; 0 if there is none. */
    public int waitMillis(long perSecond, long nowNanos) {
        drain(perSecond, nowNanos);
        return spent <= perSecond ? 0 : (int) Math.ceil((spent - perSecond) * 1000 / Math.max(perSecond, 1));
    }

    private void drain(long perSecond, long nowNanos) {
        if (perSecond < lastPerSecond) {
            // What was spent under the higher rate takes no longer to pay than it would have.
            spent *= (double) perSecond / lastPerSecond;
        }
        lastPerSecond = perSecond;
        if (nowNanos - asOfNanos > 0) {
            spent = Math.max(0, spent - (nowNanos - asOfNanos) / 1e9 * perSecond);
            asOfNanos = nowNanos;
        }
    }
}
