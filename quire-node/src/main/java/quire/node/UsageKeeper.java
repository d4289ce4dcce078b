package quire.node;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.concurrent.ScheduledThreadPoolExecutor;
import java.util.concurrent.ThreadPoolExecutor.DiscardPolicy;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.LongSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import quire.kafka.quota.Accounts;
import quire.kafka.quota.Totals;
import quire.node.UsageFiles.Saved;

/** Carries the tenants' totals across restarts. It writes only when they have changed, on a thread of its own. */
final class UsageKeeper {
    private static final Logger LOG = LoggerFactory.getLogger(UsageKeeper.class);
    private static final int SAVE_SECONDS = 5;
    private static final int NOTE_MILLIS = 20;
    private static final int PATIENCE_SECONDS = 3;

    private final UsageFiles files;
    private final UsageNotes notes;
    private final AtomicBoolean isNoteDue = new AtomicBoolean();
    private final Accounts accounts;
    private final LongSupplier clusterId;
    private final ScheduledThreadPoolExecutor thread = new ScheduledThreadPoolExecutor(
            1, Thread.ofPlatform().name("usage").daemon().factory(), new DiscardPolicy());

    /** 0 until the files have been read. */
    private volatile long sinceMillis;

    private long generation;
    private List<Totals> saved = List.of();
    private boolean isFailing;
    private boolean hasWritten;

    UsageKeeper(Path data, Accounts accounts, LongSupplier clusterId) {
        this.files = new UsageFiles(data);
        this.notes = new UsageNotes(data);
        this.accounts = accounts;
        this.clusterId = clusterId;
        restore();
        thread.setExecuteExistingDelayedTasksAfterShutdownPolicy(false);
        accounts.listen(this::noteSoon);
    }

    /** Tried again before each save, since totals that can't be read just now must not be overwritten. */
    private boolean restore() {
        Optional<Saved> found;
        try {
            found = files.read();
        } catch (IOException e) {
            if (!isFailing) {
                LOG.warn(
                        "Could not read the tenants' usage, and saves none until it can. To begin from zero, delete {}: {}",
                        UsageFiles.NAMES,
                        e.getMessage());
            }
            isFailing = true;
            return false;
        }
        Optional<Saved> ours = found.filter(each -> each.clusterId() == clusterId.getAsLong());
        generation = found.map(Saved::generation).orElse(0L);
        saved = ours.map(Saved::totals).orElse(List.of());
        accounts.restore(ours.map(notes::after).orElse(List.of()));
        sinceMillis = ours.map(Saved::sinceMillis).orElseGet(System::currentTimeMillis);
        return true;
    }

    void start() {
        thread.setRemoveOnCancelPolicy(true);
        var _ = thread.scheduleWithFixedDelay(this::saveChanges, SAVE_SECONDS, SAVE_SECONDS, TimeUnit.SECONDS);
    }

    long sinceMillis() {
        return sinceMillis;
    }

    /** Blocks, but not for long. Returns whether all that was counted before the call is on the disk. */
    boolean save() {
        Future<Boolean> done = thread.submit(this::saveChanges);
        try {
            return done.get(PATIENCE_SECONDS, TimeUnit.SECONDS);
        } catch (ExecutionException | TimeoutException _) {
            done.cancel(false);
            return false;
        } catch (InterruptedException _) {
            Thread.currentThread().interrupt();
            return false;
        }
    }

    /**
     * Begins a new share with what this run has counted, once the earlier runs' totals are kept elsewhere. Blocks for as long as
     * the disk does, and returns whether the share is saved.
     */
    boolean beginShare() {
        return CompletableFuture.supplyAsync(
                        () -> {
                            accounts.forgetInherited();
                            sinceMillis = Math.max(System.currentTimeMillis(), sinceMillis + 1);
                            saved = List.of();
                            return saveChanges();
                        },
                        thread)
                .join();
    }

    void close() {
        save();
        thread.shutdown();
    }

    private void noteSoon() {
        if (!isNoteDue.getAndSet(true)) {
            var _ = thread.schedule(this::note, NOTE_MILLIS, TimeUnit.MILLISECONDS);
        }
    }

    private void note() {
        isNoteDue.set(false);
        List<Totals> changes = accounts.takeChanges();
        if (isFailing || changes.isEmpty()) {
            return;
        }
        if (hasWritten) {
            notes.add(new Saved(generation, clusterId.getAsLong(), sinceMillis, changes));
        } else {
            // Notes need a save to follow, and the last run's may end in a torn one.
            saveChanges();
        }
    }

    private boolean saveChanges() {
        if (sinceMillis == 0 && !restore()) {
            return false;
        }
        List<Totals> totals = accounts.totals();
        if (!isFailing && totals.equals(saved)) {
            return true;
        }
        try {
            files.write(new Saved(++generation, clusterId.getAsLong(), sinceMillis, totals));
            saved = totals;
            notes.clear();
            hasWritten = true;
            isFailing = false;
        } catch (IOException e) {
            if (!isFailing) {
                LOG.warn("Could not save the tenants' usage, so a restart would lose what is new: {}", e.toString());
            }
            isFailing = true;
        }
        return !isFailing;
    }
}
