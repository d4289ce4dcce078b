package quire.pacing;

import io.netty.channel.IoEventLoopGroup;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicReference;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;

/**
 * An event loop for clients, or for hot journals' connections. Either its own thread runs it, or that one sleeps while the {@link EngineLoop}'s does. The whole
 * loop changes thread, with its sockets, tasks and timers, so its connections notice nothing.
 */
public final class ClientLoop extends PacedLoop {
    /** It decides when in a round the loop's sockets are read. */
    enum Serves {
        CLIENTS,
        PEERS
    }

    private enum State {
        ON_OWN_THREAD,
        /** Its own thread has yet to finish a turn. */
        INVITED,
        ON_ENGINE_THREAD
    }

    /** Tasks that keep adding others must not hold the engine's thread. */
    private static final int TASK_GENERATIONS = 2;

    /** A loop that finds nothing so often sleeps until it is needed, even during rounds. */
    private static final int MOST_EMPTY_POLLS = 20;

    private final Cadence cadence;
    private final Serves serves;
    private final AtomicReference<State> state = new AtomicReference<>(State.ON_OWN_THREAD);

    /** The engine's thread, but only during this loop's work: its calls from within the engine's work must be queued. */
    private @Nullable Thread borrowed;

    private long emptyPolls;

    public ClientLoop(IoEventLoopGroup group, Executor threads, Cadence cadence) {
        this(group, threads, cadence, Serves.CLIENTS);
    }

    ClientLoop(@Nullable IoEventLoopGroup group, Executor threads, Cadence cadence, Serves serves) {
        super(group, threads);
        this.serves = serves;
        this.cadence = cadence;
    }

    @Override
    public boolean inEventLoop(Thread thread) {
        return thread == borrowed || super.inEventLoop(thread);
    }

    @Override
    void turn() {
        if (state.get() == State.INVITED && state.compareAndSet(State.INVITED, State.ON_ENGINE_THREAD)) {
            while (isOnEngineThread()) {
                LockSupport.park(this);
            }
            return;
        }
        long periodNanos = cadence.periodNanos();
        if (periodNanos == 0 || emptyPolls >= MOST_EMPTY_POLLS) {
            count(runIo());
            runTasks();
            return;
        }
        // Twice a round, as the engine's thread would come.
        long endNanos = System.nanoTime() + periodNanos / 2;
        count(pollSockets());
        runTasks();
        if (!hasTasks() && !hasScheduledTasks()) {
            restUntil(endNanos);
        }
    }

    private void count(int readySockets) {
        cadence.count(readySockets);
        emptyPolls = readySockets == 0 ? emptyPolls + 1 : 0;
    }

    void invite() {
        if (state.compareAndSet(State.ON_OWN_THREAD, State.INVITED)) {
            wakeup(false);
        }
    }

    /** This and the rest are for the engine's thread. */
    void sendHome() {
        if (state.getAndSet(State.ON_OWN_THREAD) == State.ON_ENGINE_THREAD) {
            wake();
        }
    }

    boolean isOnEngineThread() {
        return state.get() == State.ON_ENGINE_THREAD;
    }

    void readIf(Serves due) {
        if (serves != due) {
            return;
        }
        borrowed = Thread.currentThread();
        cadence.count(pollSockets());
        borrowed = null;
    }

    void answer() {
        borrowed = Thread.currentThread();
        runScheduledAndExecutorTasks(TASK_GENERATIONS);
        borrowed = null;
    }
}
