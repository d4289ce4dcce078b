package quire.bench;

import java.util.function.LongPredicate;

/**
 * Looks for the sustained rate. Short probes bracket it and narrow it down; only a full-length hold decides it. When a
 * hold fails, the next is lower, never the same. If the first passes, the probes may have been unlucky, so holds climb until one fails.
 */
final class RateSearch {
    static final long LOWEST_RATE = 100;
    private static final double PRECISION = 1.08;
    private static final double FIRST_STEP_DOWN = 0.9;
    private static final double STEP_UP = 1.1;

    private RateSearch() {}

    /**
     * Returns the rate that was held, or 0. Each predicate runs a rate and says whether it kept within the limits.
     *
     * @param growth the factor from one probe to the next, until one fails
     */
    static long find(long startRate, double growth, LongPredicate probe, LongPredicate hold) {
        // Each probe gets a second chance: one hiccup spoils it, and would send the search into the wrong half for
        // good.
        LongPredicate passes = probe.or(probe);
        long good = startRate;
        while (!passes.test(good)) {
            good /= 2;
            if (good < LOWEST_RATE) {
                return 0;
            }
        }
        // Rates that failed before any had passed are tried again, since the nodes may have been cold then.
        long bad = (long) Math.ceil(good * growth);
        while (passes.test(bad)) {
            good = bad;
            bad = (long) Math.ceil(bad * growth);
        }
        while (bad > good * PRECISION && bad > good + 1) {
            long middle = Math.round(Math.sqrt((double) good * bad));
            if (passes.test(middle)) {
                good = middle;
            } else {
                bad = middle;
            }
        }
        double step = FIRST_STEP_DOWN;
        for (long rate = good; rate >= LOWEST_RATE; rate = Math.round(rate * step), step *= 0.95) {
            if (hold.test(rate)) {
                return rate == good ? climb(rate, hold) : rate;
            }
        }
        return 0;
    }

    private static long climb(long held, LongPredicate hold) {
        long next = (long) Math.ceil(held * STEP_UP);
        return hold.test(next) ? climb(next, hold) : held;
    }
}
