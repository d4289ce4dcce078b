package quire.flow;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.util.Arrays;
import quire.model.Ticks;

/**
 * The one meaning of "late" on a node: most of the quiet writes that it leads have queued for longer than the aim, tick after tick.
 * Only then are tenants held back, since a slow minority may be the network's or the host's doing. Background work has floors, and
 * so can afford to give way at the {@linkplain #warning first sign}. For the engine thread.
 *
 * <p>The aim is fixed, and is for time spent queueing. A commit also takes a round trip and a flush, and may wait for the one before
 * it, so twice the last minute's fastest commit doesn't count. Nor, for a while, does a delay that stayed when the windows had closed.
 * See journal/decisions/one-meaning-of-late.md.
 */
public final class QuietDelay {
    enum Verdict {
        /** There are no quiet writes to spare. */
        IDLE,
        ON_TIME,
        /** Too soon to say, or nothing has committed since a slow tick. */
        UNKNOWN,
        LATE,
        /** They stayed late though the windows had closed, so busy tenants aren't the cause. It lasts one tick. */
        EXCUSED
    }

    /** Half of what quiet tenants are to see at their p99, which includes the front end and the network. */
    private static final long AIM_NANOS = 25_000_000;

    /** A machine that stalls now and then makes commits slow too. That calls for more room, to make up what gathered meanwhile. */
    private static final int STANDING_TICKS = 3;

    /** How long an excuse lasts at first, and half of the time for which the fastest commit is remembered. */
    private static final int MEMORY_SECONDS = 30;

    /** A window takes three steps of growth to undo one cut. */
    private static final int STEPS_PER_CUT = 3;

    /** From its least to its most. */
    private static final int MOST_OWED_STEPS = 30;

    /** Late ticks in which tenants were held to their least. They needn't follow each other: on an uneven network, some are always on time. */
    private static final int VAIN_TICKS = 5;

    private static final int COMMITS_PER_SLOW_ONE = 10;
    private static final long NONE = Long.MAX_VALUE;

    /** The tick's latest delays. */
    private final long[] sampleNanos = new long[256];

    private int commits;
    private int slowCommits;
    private int emptyTicks = Ticks.PER_SECOND;
    private int slowTicks;
    private long fastestNanos = NONE;
    private long earlierFastestNanos = NONE;
    private int rememberedTicks;

    /** The steps of growth that would undo the cuts so far. */
    private int owedSteps;

    /** Since nothing was owed. */
    private int vainTicks;

    /** The least of the late ticks' medians since then. The others may come of a stall, or of other nodes' floods. */
    private long standingNanos;

    /** Each one that ends costs busy tenants a few seconds, if the cause is still there. So the next lasts longer. */
    private final Relapses excuses = new Relapses(MEMORY_SECONDS, 8 * MEMORY_SECONDS);

    private long excusedNanos;
    private int excusedTicksLeft;
    private boolean isAnyHeldBack;
    private boolean hasAvoidableQueue;
    private long nanosSinceAvoidableQueue;
    private Verdict verdict = Verdict.IDLE;
    private Verdict warning = Verdict.IDLE;

    /** As of the last tick. */
    Verdict verdict() {
        return verdict;
    }

    /** As of the last tick, and late if a tenth of its commits missed the aim. Nothing is excused. */
    Verdict warning() {
        return warning;
    }

    /** Whether they are late, or were so lately that the windows haven't grown back. */
    boolean isLate() {
        return owedSteps > 0;
    }

    /**
     * A busy tenant's write has had to wait in this tick.
     *
     * @param couldHaveLess whether such tenants have much more than their least room, so that commits could be made faster
     */
    void noteHeldBack(boolean couldHaveLess) {
        isAnyHeldBack = true;
        hasAvoidableQueue |= couldHaveLess;
    }

    /** Since the last tick. */
    boolean isAnyHeldBack() {
        return isAnyHeldBack;
    }

    void onCommit(long delayNanos) {
        fastestNanos = Math.min(fastestNanos, delayNanos);
        sampleNanos[commits++ % sampleNanos.length] = delayNanos;
        slowCommits += delayNanos > AIM_NANOS + pathNanos() ? 1 : 0;
    }

    private long pathNanos() {
        return 2 * Math.min(fastestNanos, earlierFastestNanos);
    }

    void tick() {
        nanosSinceAvoidableQueue =
                hasAvoidableQueue ? 0 : nanosSinceAvoidableQueue + MILLISECONDS.toNanos(Ticks.MILLIS);
        if (excusedTicksLeft > 0 && --excusedTicksLeft == 0) {
            excusedNanos = 0;
            excuses.noteReturn();
        } else if (excusedTicksLeft == 0) {
            excuses.noteRestoredFor(1.0 / Ticks.PER_SECOND);
        }
        if (commits > 0) {
            warning = COMMITS_PER_SLOW_ONE * slowCommits >= commits ? Verdict.LATE : Verdict.ON_TIME;
            emptyTicks = slowCommits = 0;
            verdict = judge(takeMedianNanos());
            ageFastest();
        } else if (emptyTicks == Ticks.PER_SECOND) {
            verdict = warning = Verdict.IDLE;
            owedSteps = slowTicks = 0;
        } else {
            emptyTicks++;
            warning = warning == Verdict.LATE ? Verdict.UNKNOWN : warning;
            verdict = slowTicks > 0 ? Verdict.UNKNOWN : Verdict.ON_TIME;
        }
        if (verdict == Verdict.ON_TIME) {
            owedSteps = Math.max(0, owedSteps - 1);
        }
        isAnyHeldBack = hasAvoidableQueue = false;
    }

    private long takeMedianNanos() {
        int count = Math.min(commits, sampleNanos.length);
        commits = 0;
        Arrays.sort(sampleNanos, 0, count);
        return sampleNanos[(count - 1) / 2];
    }

    private Verdict judge(long medianNanos) {
        if (medianNanos <= AIM_NANOS + Math.max(excusedNanos, pathNanos())) {
            slowTicks = 0;
            return Verdict.ON_TIME;
        }
        if (++slowTicks < STANDING_TICKS) {
            return Verdict.UNKNOWN;
        }
        if (owedSteps == 0) {
            vainTicks = 0;
            standingNanos = medianNanos;
        }
        standingNanos = Math.min(standingNanos, medianNanos);
        owedSteps = Math.min(owedSteps + STEPS_PER_CUT, MOST_OWED_STEPS);
        // Sooner, these commits may have waited behind what a larger window let in.
        if (!isAnyHeldBack || nanosSinceAvoidableQueue < 2 * medianNanos) {
            return Verdict.LATE;
        }
        if (++vainTicks < VAIN_TICKS) {
            return Verdict.LATE;
        }
        excusedNanos = standingNanos;
        excuses.noteFailure();
        excusedTicksLeft = (int) (excuses.waitSeconds() * Ticks.PER_SECOND);
        owedSteps = slowTicks = 0;
        return Verdict.EXCUSED;
    }

    /** Behind a flood no commit may be fast, and the aim would rise each minute. So that time isn't counted. */
    private void ageFastest() {
        if (!hasAvoidableQueue && ++rememberedTicks == MEMORY_SECONDS * Ticks.PER_SECOND) {
            earlierFastestNanos = fastestNanos;
            fastestNanos = NONE;
            rememberedTicks = 0;
        }
    }
}
