package quire.flow;

import java.util.Arrays;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.LongSupplier;
import quire.model.Ticks;
import quire.model.WatchedFuture;

/**
 * Paces all of a node's background {@link Work}. It shares the CPU, the disk and the links with producers, and which of those
 * runs out first depends on the machine. So this watches the result: every kind's rate is halved at each tick in which quiet
 * writes miss their aim, and grows while they meet it and that kind wants more. No kind gets less than its floor.
 *
 * <p>A piece of any size may go unless its kind is in debt. Any thread may call it, but for the methods that say otherwise.
 */
public final class BackgroundBudget {
    private final LongSupplier nanos;
    private final QuietDelay delay = new QuietDelay();
    private final WriteWaits waits = new WriteWaits();
    private final WorkRate[] rates;
    private final long[] grownBytes = new long[Work.values().length];
    private final AtomicInteger waiting = new AtomicInteger();

    private volatile boolean isLate;
    private volatile long lateTicksEver;
    private volatile long overloadedTicksEver;
    private volatile boolean isOverloaded;

    public BackgroundBudget(LongSupplier nanos) {
        this.nanos = nanos;
        this.rates = Arrays.stream(Work.values())
                .map(work -> new WorkRate(work, nanos.getAsLong()))
                .toArray(WorkRate[]::new);
    }

    /** For work that asks again by itself, at least at each tick. */
    public boolean tryTake(Work work, long bytes) {
        return rateOf(work).tryTake(bytes, nanos.getAsLong());
    }

    /** For what turned out to cost more than was taken, or less if negative. */
    public void charge(Work work, long bytes) {
        rateOf(work).charge(bytes);
    }

    /**
     * Runs the task at once if it may, or else later and in order, on whichever thread finds that it may. So it should only
     * start something. The caller bounds how many it has waiting.
     */
    public void inTurn(Work work, long bytes, Runnable task) {
        waiting.incrementAndGet();
        rateOf(work).add(bytes, task);
        runWaiting(rateOf(work));
    }

    /** Completes when {@link #inTurn} would run a task. */
    public CompletableFuture<Void> awaitTurn(Work work, long bytes) {
        var turn = new WatchedFuture<Void>();
        inTurn(work, bytes, () -> turn.complete(null));
        return turn;
    }

    /** The work has so much more to do because of what is being written, and must outrun that. For the engine thread. */
    public void noteGrowth(Work work, int bytes) {
        grownBytes[work.ordinal()] += bytes;
    }

    /**
     * For the engine thread.
     *
     * @param delayNanos how long a batch in a quiet journal took from its admission to its commit
     */
    public void onQuietCommit(long delayNanos) {
        delay.onCommit(delayNanos);
    }

    /** Busy tenants give way to the same aim. */
    public QuietDelay quietDelay() {
        return delay;
    }

    public WriteWaits waits() {
        return waits;
    }

    /** For the engine thread. */
    public void tick() {
        boolean isLinkFull = waits.doHotWritesAwait(WriteWaits.Cause.LINK);
        waits.tick();
        boolean isAnyHeldBack = delay.isAnyHeldBack();
        delay.tick();
        isLate = delay.isLate();
        lateTicksEver = lateTicksEver + (isLate ? 1 : 0);
        isOverloaded = isAnyHeldBack && (isLate || isLinkFull);
        overloadedTicksEver = overloadedTicksEver + (isOverloaded ? 1 : 0);
        for (int work = 0; work < rates.length; work++) {
            rates[work].tick(delay.warning(), grownBytes[work], nanos.getAsLong());
            grownBytes[work] = 0;
        }
        runWaiting();
    }

    /** Starts what has become due. The more often it is called, the more evenly work is spread between ticks. */
    public void runWaiting() {
        if (waiting.get() > 0) {
            for (WorkRate rate : rates) {
                runWaiting(rate);
            }
        }
    }

    private void runWaiting(WorkRate rate) {
        while (rate.takeNext(nanos.getAsLong()) instanceof Runnable task) {
            waiting.decrementAndGet();
            task.run();
        }
    }

    /** See {@link QuietDelay}. It stays true until the windows have had the time to grow back. */
    public boolean areQuietWritesLate() {
        return isLate;
    }

    /** Since the node started. */
    public double lateSeconds() {
        return (double) lateTicksEver / Ticks.PER_SECOND;
    }

    /** Whether busy tenants want more than they can be given with quiet writes on time, or than a link carries. */
    public boolean isOverloaded() {
        return isOverloaded;
    }

    /** Since the node started. */
    public double overloadedSeconds() {
        return (double) overloadedTicksEver / Ticks.PER_SECOND;
    }

    public long bytesPerSecond(Work work) {
        return (long) rateOf(work).bytesPerSecond();
    }

    private WorkRate rateOf(Work work) {
        return rates[work.ordinal()];
    }
}
