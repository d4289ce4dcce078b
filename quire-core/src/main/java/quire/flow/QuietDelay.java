package quire.flow;

import quire.model.Ticks;

/**
 * Says at each tick whether the quiet journals that this node leads met the aim. For the engine thread.
 *
 * <p>The aim is fixed, and is for time spent queueing. A commit also takes a round trip and a flush, and may wait for the one
 * before it, so twice the last minute's fastest commit doesn't count. Load can't teach it to bear more, as it could if an
 * average were taken: a busy node still has some fast commits. Behind a flood it may have none, so that time isn't counted in the minute.
 */
public final class QuietDelay {
    public enum Verdict {
        /** There are no quiet writes to spare. */
        IDLE,
        ON_TIME,
        LATE,
        /** Nothing has committed since a late tick. */
        UNKNOWN
    }

    /** Half of what quiet tenants are to see at their p99, which includes the front end and the network. */
    static final long AIM_NANOS = 25_000_000;

    private static final int COMMITS_PER_LATE_ONE = 10;
    private static final int IDLE_TICKS = Ticks.PER_SECOND;
    private static final int HALF_MEMORY_TICKS = 30 * Ticks.PER_SECOND;
    private static final long NONE = Long.MAX_VALUE;

    private long fastestNanos = NONE;
    private long earlierFastestNanos = NONE;
    private int busyTicks;
    private int emptyTicks = IDLE_TICKS;
    private int commits;
    private int lateCommits;
    private boolean wereMostLate;
    private boolean isAnyHeldBack;
    private boolean hasAvoidableQueue;
    private Verdict verdict = Verdict.IDLE;

    /**
     * As of the last tick, and late only if most commits were, as they are behind a queue. A late tenth may be the network's or the
     * host's doing, which holding tenants back wouldn't change.
     */
    public Verdict verdictOnMost() {
        return verdict == Verdict.LATE || verdict == Verdict.UNKNOWN
                ? (wereMostLate ? verdict : Verdict.ON_TIME)
                : verdict;
    }

    /**
     * A busy tenant's write has had to wait in this tick.
     *
     * @param couldHaveLess whether such tenants have more than their least room, so that commits could be made faster
     */
    public void noteHeldBack(boolean couldHaveLess) {
        isAnyHeldBack = true;
        hasAvoidableQueue |= couldHaveLess;
    }

    /** Since the last tick. */
    boolean isAnyHeldBack() {
        return isAnyHeldBack;
    }

    void onCommit(long delayNanos) {
        fastestNanos = Math.min(fastestNanos, delayNanos);
        commits++;
        if (delayNanos > AIM_NANOS + 2 * Math.min(fastestNanos, earlierFastestNanos)) {
            lateCommits++;
        }
    }

    Verdict tick() {
        if (commits > 0) {
            verdict = COMMITS_PER_LATE_ONE * lateCommits >= commits ? Verdict.LATE : Verdict.ON_TIME;
            wereMostLate = 2 * lateCommits > commits;
            emptyTicks = commits = lateCommits = 0;
            if (!hasAvoidableQueue && ++busyTicks == HALF_MEMORY_TICKS) {
                earlierFastestNanos = fastestNanos;
                fastestNanos = NONE;
                busyTicks = 0;
            }
        } else if (emptyTicks == IDLE_TICKS) {
            verdict = Verdict.IDLE;
        } else {
            emptyTicks++;
            verdict = verdict == Verdict.LATE ? Verdict.UNKNOWN : verdict;
        }
        isAnyHeldBack = hasAvoidableQueue = false;
        return verdict;
    }
}
