package quire.storage;

import java.io.IOException;
import java.util.Queue;
import java.util.Set;
import java.util.SortedMap;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.random.RandomGenerator;

/**
 * Gives each kind of background work a step in turn, for as long as any has something to do. Each round is a task of its
 * own, so a checkpoint never waits for more than one.
 */
final class Housekeeper {
    private final StoreParts parts;
    private final LogWriter log;
    private final Queue<LogWriter.ClosedSegment> closedSegments;
    private final Contents contents;
    private final SpaceGauge gauge;
    private final Reclaimer reclaimer;
    private final Erasure erasure;
    private final IndexRebuild rebuild;
    private final HoleAudit audit;
    private final Scrubber scrubber;
    private final AtomicBoolean busy = new AtomicBoolean();
    private volatile Outlook latest;
    private Outlook current;

    Housekeeper(
            StoreParts parts, LogWriter log, Reserve reserve, SortedMap<String, Long> listing, RandomGenerator random) {
        this.parts = parts;
        this.log = log;
        this.closedSegments = log.closedSegments();
        this.contents = new Contents(parts, listing);
        this.gauge = new SpaceGauge(parts, reserve, contents);
        this.reclaimer = new Reclaimer(parts, contents, gauge, log, random);
        this.erasure = new Erasure(parts, log, contents, reclaimer, listing);
        this.rebuild = new IndexRebuild(parts, contents);
        this.audit = new HoleAudit(parts);
        this.scrubber = new Scrubber(parts);
        this.current = new Outlook(0, 0, 0, Set.of(), 0, 0);
        this.latest = current;
    }

    SpaceGauge gauge() {
        return gauge;
    }

    Erasure erasure() {
        return erasure;
    }

    /** For the engine thread. */
    void tick(Outlook outlook) {
        latest = outlook;
        if (!busy.getAndSet(true)) {
            scheduleRound();
        }
    }

    private void scheduleRound() {
        parts.supervisor().run(parts.threads().background(), () -> {
            if (round()) {
                scheduleRound();
            } else {
                busy.set(false);
            }
        });
    }

    private boolean round() throws IOException {
        Outlook outlook = latest;
        if (outlook != current) {
            current = outlook;
            gauge.measure(outlook.flushedAddress());
            gauge.adjustReserve();
            parts.spares().tick(outlook, gauge.bytesUntilLow(outlook.flushedAddress()));
            if (parts.spares().shedEarlierLives(outlook) instanceof DataFile open) {
                parts.supervisor().onEngine(() -> log.closeSegmentIfItIs(open));
            }
            writeContents();
            reclaimer.tick(outlook);
            scrubber.tick(outlook);
        }
        boolean worked = reclaimer.step(outlook);
        worked |= attempt(() -> erasure.step(outlook));
        worked |= attempt(() -> parts.index().step(gauge.roomBytes() / 2));
        worked |= attempt(() -> rebuild.step(outlook));
        worked |= attempt(() -> audit.step(outlook));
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
