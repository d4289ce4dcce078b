package quire.flow;

import java.util.ArrayDeque;
import java.util.Queue;
import org.jspecify.annotations.Nullable;
import quire.model.Ticks;

/** One kind of work's part of the {@link BackgroundBudget}: its rate, what it has saved or owes, and what waits for it. */
final class WorkRate {
    private static final double MOST_MULTIPLE = 256;
    private static final double CUT = 0.5;

    /** With the cut, this leaves about one tick in seven late while the work wants all that it can get. */
    private static final double GROWTH = 1.125;

    private static final double GROWTH_WHEN_IDLE = 2;

    /** Work that chases what is being written halves its distance in the time that the distance took to open. */
    private static final int OUTRUNS_BY = 2;

    private static final double GROWTH_FADING = 0.9;
    private static final double TICK_SECONDS = 1.0 / Ticks.PER_SECOND;

    /** What is saved up is spent in one burst, which quiet writes would feel. */
    private static final double MOST_SAVED_SECONDS = 0.01;

    private static final double MOST_OWED_SECONDS = 1;

    private record Waiting(long bytes, Runnable task) {}

    private final Work work;
    private final Queue<Waiting> waiting = new ArrayDeque<>();
    private double multiple;
    private double growthBytesPerSecond;
    private double savedBytes;
    private long savedAtNanos;
    private boolean isIdle = true;
    private boolean isHeldBack;
    private boolean wasHeldBack;

    WorkRate(Work work, long nowNanos) {
        this.work = work;
        this.multiple = work.usualMultiple;
        this.savedAtNanos = nowNanos;
        this.savedBytes = bytesPerSecond() * TICK_SECONDS;
    }

    synchronized double bytesPerSecond() {
        return multiple * work.floorBytesPerSecond + OUTRUNS_BY * growthBytesPerSecond;
    }

    synchronized boolean tryTake(long bytes, long nowNanos) {
        save(nowNanos);
        if (savedBytes < 0) {
            isHeldBack = true;
            return false;
        }
        charge(bytes);
        return true;
    }

    synchronized void charge(long bytes) {
        savedBytes = Math.max(savedBytes - bytes, -MOST_OWED_SECONDS * bytesPerSecond());
    }

    /** Work that is held back may be woken only by ticks, and must still get its rate. */
    private void save(long nowNanos) {
        double mostSeconds = isIdle || isHeldBack || wasHeldBack ? TICK_SECONDS : MOST_SAVED_SECONDS;
        double seconds = Math.max(0, nowNanos - savedAtNanos) / 1e9;
        savedBytes = Math.min(savedBytes + seconds * bytesPerSecond(), mostSeconds * bytesPerSecond());
        savedAtNanos = Math.max(savedAtNanos, nowNanos);
    }

    synchronized void add(long bytes, Runnable task) {
        waiting.add(new Waiting(bytes, task));
    }

    synchronized @Nullable Runnable takeNext(long nowNanos) {
        return waiting.peek() instanceof Waiting next && tryTake(next.bytes, nowNanos) ? waiting.remove().task : null;
    }

    synchronized void tick(QuietDelay.Verdict verdict, long grownBytes, long nowNanos) {
        save(nowNanos);
        isIdle = verdict == QuietDelay.Verdict.IDLE;
        growthBytesPerSecond = Math.max(grownBytes / TICK_SECONDS, growthBytesPerSecond * GROWTH_FADING);
        double growth = isIdle ? GROWTH_WHEN_IDLE : GROWTH;
        multiple = switch (verdict) {
            case LATE -> Math.max(1, multiple * CUT);
            case UNKNOWN, EXCUSED -> multiple;
            case ON_TIME, IDLE ->
                isHeldBack
                        ? Math.min(multiple * growth, MOST_MULTIPLE)
                        : Math.clamp(work.usualMultiple, multiple / GROWTH, multiple * growth);
        };
        wasHeldBack = isHeldBack;
        isHeldBack = false;
    }
}
