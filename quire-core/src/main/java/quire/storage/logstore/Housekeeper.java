package quire.storage.logstore;

import java.io.IOException;
import java.util.List;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.atomic.AtomicBoolean;
import quire.storage.disk.DiskFullException;
import quire.storage.index.DamagedRunException;
import quire.storage.integrity.Scrubber;
import quire.storage.log.DataFile;
import quire.storage.log.LogWriter;
import quire.storage.log.SpareSegments;
import quire.storage.log.StoreSnapshot;
import quire.storage.log.TablesOfContents;
import quire.storage.reclaim.Reclaimer;
import quire.storage.reclaim.SpaceGauge;
import quire.storage.runtime.TaskRunner;

/**
 * Gives each kind of background work a step in turn, for as long as any has something to do. Each round is a task of its
 * own, so a checkpoint never waits for more than one.
 */
final class Housekeeper {
    /** After this long with nothing written, nothing dying and nothing to do, a round at every tick is a waste. */
    private static final long IDLE_AFTER_MILLIS = 10_000;

    private static final long IDLE_ROUND_MILLIS = 1_000;

    interface Job {
        /** Returns whether it did anything. */
        boolean step(StoreSnapshot snapshot) throws IOException;
    }

    private final TaskRunner tasks;
    private final LogWriter log;
    private final TablesOfContents contents;
    private final SpaceGauge gauge;
    private final SpareSegments spares;
    private final Reclaimer reclaimer;
    private final Scrubber scrubber;
    private final List<Job> jobs;
    private final Queue<LogWriter.ClosedSegment> closedSegments;
    private final AtomicBoolean busy = new AtomicBoolean();
    private volatile StoreSnapshot latest;
    private StoreSnapshot current;
    private volatile long activeAtMillis;

    /** @param jobs the work that may wait for space, or for a sound index */
    Housekeeper(
            TaskRunner tasks,
            LogWriter log,
            TablesOfContents contents,
            SpaceGauge gauge,
            SpareSegments spares,
            Reclaimer reclaimer,
            Scrubber scrubber,
            List<Job> jobs) {
        this.tasks = tasks;
        this.log = log;
        this.contents = contents;
        this.gauge = gauge;
        this.spares = spares;
        this.reclaimer = reclaimer;
        this.scrubber = scrubber;
        this.jobs = jobs;
        this.closedSegments = log.closedSegments();
        this.current = new StoreSnapshot(0, 0, 0, Set.of(), 0, 0);
        this.latest = current;
    }

    /** For the engine thread. */
    void tick(StoreSnapshot snapshot) {
        if (!snapshot.differsOnlyInTimeFrom(latest)) {
            activeAtMillis = snapshot.nowMillis();
        } else if (snapshot.nowMillis() - activeAtMillis >= IDLE_AFTER_MILLIS
                && snapshot.nowMillis() - latest.nowMillis() < IDLE_ROUND_MILLIS) {
            return;
        }
        latest = snapshot;
        if (!busy.getAndSet(true)) {
            scheduleRound();
        }
    }

    private void scheduleRound() {
        tasks.inBackground(() -> {
            if (round()) {
                scheduleRound();
            } else {
                busy.set(false);
            }
        });
    }

    private boolean round() throws IOException {
        StoreSnapshot snapshot = latest;
        if (snapshot != current) {
            current = snapshot;
            gauge.measure(snapshot.flushedAddress(), reclaimer.unpublishedBytes());
            gauge.adjustReserve();
            spares.tick(snapshot, gauge.bytesUntilLow(snapshot.flushedAddress()));
            if (spares.shedEarlierLives(snapshot) instanceof DataFile open) {
                log.requestCloseOf(open);
            }
            writeContents();
            reclaimer.tick(snapshot);
            scrubber.tick(snapshot);
        }
        boolean worked = reclaimer.step(snapshot);
        for (Job job : jobs) {
            worked |= attempt(() -> job.step(snapshot));
        }
        if (worked || reclaimer.isRewriting()) {
            activeAtMillis = snapshot.nowMillis();
        }
        return worked;
    }

    private void writeContents() throws IOException {
        while (closedSegments.peek() instanceof LogWriter.ClosedSegment closed && current.isClosed(closed.file())) {
            closedSegments.remove();
            attempt(() -> {
                contents.write(closed.file(), closed.entries());
                return true;
            });
        }
    }

    private interface Step {
        boolean run() throws IOException;
    }

    /** Work that lacks space, or a sound index, can wait for it. */
    private static boolean attempt(Step step) throws IOException {
        try {
            return step.run();
        } catch (DiskFullException | DamagedRunException e) {
            return false;
        }
    }
}
