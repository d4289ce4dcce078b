package quire.pacing;

import io.netty.channel.EventLoop;
import io.netty.util.concurrent.DefaultThreadFactory;
import io.netty.util.concurrent.ThreadPerTaskExecutor;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;

/**
 * The loop of the engine and its sockets to other nodes. On a quiet node it acts on each event at once. On a busy one it
 * works in rounds, at the {@link Cadence}:
 *
 * <ol>
 *   <li>It reads the other nodes, starts the round's one flush, and answers the clients whose writes have committed.
 *   <li>Once the flush has ended, or is late, it reads the clients and the other nodes. One write to each node then carries both
 *       the acknowledgements and the new entries. These wait for the next round's flush, as they do on the followers.
 *   <li>It rests until the next round.
 * </ol>
 *
 * <p>The clients are those of the {@link ClientLoop}s that it has time for.
 */
public final class EngineLoop extends PacedLoop {
    /** The part of a round for which its second step waits for the flush. */
    private static final double FLUSH_PATIENCE = 0.6;

    /** After a round of so many periods, the loop doesn't wait for flushes until it has caught up. */
    private static final double OVERRUN = 1.5;

    private final Cadence cadence;
    private final GuestLoops guests = new GuestLoops();
    private long reviewedNanos = System.nanoTime();
    private long cpuNanosAtReview;
    private int rounds;
    private boolean isBehind;
    private final AtomicInteger unfinishedFlushes = new AtomicInteger();
    private final Queue<Runnable> heldFlushes = new ArrayDeque<>();
    private boolean holdsFlushes;
    private volatile boolean awaitsFlush;

    public EngineLoop(String threadName, Cadence cadence) {
        super(null, threadNamed(threadName));
        this.cadence = cadence;
    }

    /** From now on this loop's thread runs that one too, whenever it pays. Any thread may call it. */
    public void adopt(ClientLoop loop) {
        guests.add(loop);
    }

    /** Another loop for sockets to other nodes, which this one's thread likewise runs whenever it pays. */
    public EventLoop newLoopForPeers(String threadName) {
        var loop = new ClientLoop(null, threadNamed(threadName), cadence, ClientLoop.Serves.PEERS);
        adopt(loop);
        terminationFuture().addListener(_ -> loop.shutdownGracefully(0, 0, TimeUnit.SECONDS));
        return loop;
    }

    /** For how long hot journals' entries should gather before they are sent. It is 0 unless the machine is short of CPU. */
    public long hotDelayNanos() {
        return cadence.hotDelayNanos();
    }

    private static Executor threadNamed(String name) {
        return new ThreadPerTaskExecutor(new DefaultThreadFactory(name, true));
    }

    /** Gives the thread that flushes the log its tasks at the start of a round, and lets the round go on when they end. */
    public Executor inStep(Executor flusher) {
        return flush -> {
            if (inEventLoop() && holdsFlushes) {
                heldFlushes.add(() -> start(flush, flusher));
            } else {
                start(flush, flusher);
            }
        };
    }

    private void start(Runnable flush, Executor flusher) {
        unfinishedFlushes.incrementAndGet();
        flusher.execute(() -> {
            flush.run();
            if (unfinishedFlushes.decrementAndGet() == 0 && awaitsFlush) {
                wake();
            }
        });
    }

    private void releaseFlushes() {
        holdsFlushes = false;
        while (!heldFlushes.isEmpty()) {
            heldFlushes.remove().run();
        }
    }

    @Override
    void turn() {
        long periodNanos = cadence.periodNanos();
        if (periodNanos == 0) {
            releaseFlushes();
            cadence.count(runIo());
            runTasks();
        } else {
            round(System.nanoTime(), periodNanos);
        }
        long nowNanos = System.nanoTime();
        if (nowNanos - reviewedNanos >= Cadence.REVIEW_NANOS) {
            review(nowNanos - reviewedNanos);
            reviewedNanos = nowNanos;
        }
    }

    private void round(long startNanos, long periodNanos) {
        rounds++;
        cadence.count(pollSockets());
        guests.forEachHosted(guest -> guest.readIf(ClientLoop.Serves.PEERS));
        runTasks();
        releaseFlushes();
        guests.forEachHosted(ClientLoop::answer);

        if (!isBehind) {
            awaitsFlush = true;
            restUntil(startNanos + (long) (FLUSH_PATIENCE * periodNanos), () -> unfinishedFlushes.get() > 0);
            awaitsFlush = false;
        }

        holdsFlushes = true;
        guests.forEachHosted(guest -> guest.readIf(ClientLoop.Serves.CLIENTS));
        cadence.count(pollSockets());
        runTasks();
        guests.forEachHosted(ClientLoop::answer);
        isBehind = System.nanoTime() - startNanos > (isBehind ? periodNanos : OVERRUN * periodNanos);
        restUntil(startNanos + periodNanos);
    }

    private void review(long elapsedNanos) {
        long cpuNanos = cpuNanos();
        long waitedNanos = elapsedNanos - (cpuNanos - cpuNanosAtReview) - takeRestedNanos();
        cadence.onWaitForCore(rounds == 0 ? 0 : (double) waitedNanos / elapsedNanos);
        cadence.review(elapsedNanos, rounds);
        rounds = 0;
        if (cadence.periodNanos() == 0) {
            guests.sendAllHome();
        } else {
            guests.review(elapsedNanos, cpuNanos - cpuNanosAtReview);
        }
        cpuNanosAtReview = cpuNanos;
    }

    @Override
    void beforeShutdown() {
        guests.sendAllHome();
    }
}
