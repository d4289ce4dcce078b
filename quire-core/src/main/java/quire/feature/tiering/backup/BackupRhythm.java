package quire.feature.tiering.backup;

import static quire.model.WatchedFuture.completedFuture;

import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import quire.feature.tiering.bucket.Failures;
import quire.model.codec.MalformedException;
import quire.spi.BucketException;

/** Runs one maker of backups a step at a time, and knows how long a backup has been overdue. It belongs to the engine thread. */
final class BackupRhythm {
    private static final Logger LOG = LoggerFactory.getLogger(BackupRhythm.class);

    private final BackupTimes times;
    private final LongSupplier clock;
    private final Executor engine;
    private boolean isRunning;
    private boolean isHurried;
    private long restUntilMillis = Long.MIN_VALUE;
    private long unsavedSinceMillis = Long.MAX_VALUE;
    private long inheritedMillis = Long.MAX_VALUE;
    private long nextSaveMillis = Long.MIN_VALUE;
    private String trouble = "";

    BackupRhythm(BackupTimes times, LongSupplier clock, Executor engine) {
        this.times = times;
        this.clock = clock;
        this.engine = engine;
    }

    boolean isReady() {
        return !isRunning && clock.getAsLong() >= restUntilMillis;
    }

    /** Something differs from the latest backup. Returns whether it is time for the next. */
    boolean noteChange() {
        unsavedSinceMillis = Math.min(unsavedSinceMillis, clock.getAsLong());
        return isHurried || clock.getAsLong() >= nextSaveMillis;
    }

    /** The next backup to begin is due at once. */
    void hurry() {
        isHurried = true;
    }

    boolean isHurried() {
        return isHurried;
    }

    void onBegun() {
        isHurried = false;
    }

    /** The latest backup that an earlier saver made may lack all since then. That counts once this one has failed to do better. */
    void inherit(long sinceMillis) {
        inheritedMillis = sinceMillis;
    }

    /** @param lackedSinceMillis the time of the oldest change that it lacks, or {@code Long.MAX_VALUE} */
    void onSaved(long begunMillis, long lackedSinceMillis) {
        unsavedSinceMillis = lackedSinceMillis;
        inheritedMillis = Long.MAX_VALUE;
        // The next begins before this one is two periods behind.
        long leftMillis = 2 * times.everyMillis() - (begunMillis - Math.min(begunMillis, lackedSinceMillis));
        nextSaveMillis = begunMillis + Math.min(times.everyMillis(), Math.max(times.copyingMillis(), leftMillis));
        trouble = "";
    }

    /** For a backup that is no more complete than the one before. */
    long unsavedSinceMillis() {
        return Math.min(unsavedSinceMillis, inheritedMillis);
    }

    /** The age of the oldest change that no backup has. */
    long lagMillis() {
        return unsavedSinceMillis == Long.MAX_VALUE ? 0 : clock.getAsLong() - unsavedSinceMillis;
    }

    /** Why the latest step failed, or empty. */
    String trouble() {
        return trouble;
    }

    void run(Supplier<CompletableFuture<Void>> step) {
        isRunning = true;
        var _ = completedFuture(step)
                .thenCompose(Supplier::get)
                .whenCompleteAsync(
                        (_, failure) -> {
                            isRunning = false;
                            if (failure != null) {
                                Throwable cause = Failures.cause(failure);
                                if (trouble.isEmpty()
                                        && !(cause instanceof BucketException
                                                || cause instanceof MalformedException
                                                || cause instanceof CancellationException)) {
                                    LOG.error("A backup failed, and is tried again", cause);
                                }
                                unsavedSinceMillis = unsavedSinceMillis();
                                trouble = Failures.describe(failure);
                                restUntilMillis = clock.getAsLong() + times.retryMillis();
                            }
                        },
                        engine);
    }
}
