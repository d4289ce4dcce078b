package quire.model;

/**
 * A token bucket that may go into debt, and that catches up with the time when it is used, so it needs no timer. A
 * second's worth can be spent at once. The rate comes with each call, since it may change. Not thread-safe.
 *
 * <p>Part of the debt can be an advance: what was spent without waiting. Those who do wait don't wait for that part, or
 * advances could keep them waiting for ever. Instead they pay it off, with as much again as they spend.
 */
public final class TokenBucket {
    private double spent;
    private double advance;
    private long asOfNanos;
    private long lastPerSecond;

    public TokenBucket(long nowNanos) {
        asOfNanos = nowNanos;
    }

    public void spend(long amount, long perSecond, long nowNanos) {
        drain(perSecond, nowNanos);
        advance = Math.max(0, advance - Math.max(0, amount));
        spent = Math.max(0, spent + amount);
    }

    public void spendInAdvance(long amount, long perSecond, long nowNanos) {
        drain(perSecond, nowNanos);
        advance += amount;
        spent += amount;
    }

    /** What is left to pay of the advances. */
    public double advance(long perSecond, long nowNanos) {
        drain(perSecond, nowNanos);
        return advance;
    }

    /** Lets off what would take longer than this to pay, but nothing of an advance. */
    public void forgiveBeyond(int debtSeconds, long perSecond) {
        spent = Math.min(spent, advance + perSecond + (double) debtSeconds * Math.max(perSecond, 1));
    }

    /** What can be spent without a debt. Negative if there is one. */
    public double credit(long perSecond, long nowNanos) {
        drain(perSecond, nowNanos);
        return perSecond - spent;
    }

    /** How long until the debt is paid, but for the advance; 0 if there is none. */
    public int waitMillis(long perSecond, long nowNanos) {
        drain(perSecond, nowNanos);
        return millisToPay(spent - perSecond - advance, perSecond);
    }

    /** The same with the advance. */
    public int wholeDebtMillis(long perSecond, long nowNanos) {
        drain(perSecond, nowNanos);
        return millisToPay(spent - perSecond, perSecond);
    }

    private static int millisToPay(double debt, long perSecond) {
        return debt <= 0 ? 0 : (int) Math.ceil(debt * 1000 / Math.max(perSecond, 1));
    }

    private void drain(long perSecond, long nowNanos) {
        if (perSecond < lastPerSecond) {
            // What was spent under the higher rate takes no longer to pay than it would have.
            spent *= (double) perSecond / lastPerSecond;
            advance *= (double) perSecond / lastPerSecond;
        }
        lastPerSecond = perSecond;
        if (nowNanos - asOfNanos > 0) {
            spent = Math.max(0, spent - (nowNanos - asOfNanos) / 1e9 * perSecond);
            asOfNanos = nowNanos;
        }
        advance = Math.min(advance, Math.max(0, spent - perSecond));
    }
}
