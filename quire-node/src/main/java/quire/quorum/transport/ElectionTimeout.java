package quire.quorum.transport;

import java.io.IOException;
import java.lang.reflect.Field;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.function.BiConsumer;
import org.apache.ratis.conf.RaftProperties;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.RaftServerConfigKeys.Rpc;
import org.apache.ratis.util.TimeDuration;
import org.apache.ratis.util.Timestamp;
import org.apache.ratis.util.function.CheckedRunnable;
import org.jspecify.annotations.Nullable;

/**
 * Lengthens one election by the time that its flushes take. Ratis's timeout is fixed, and it would give up every election before
 * the votes were on disk. The timeout is short again once there is a leader, so its loss is noticed as soon as ever.
 */
public final class ElectionTimeout {
    public static final long MIN_MILLIS = 700;
    public static final long MAX_MILLIS = 1000;

    /** The most that is added. A candidate that is silent for 10 s is taken to be stuck. */
    static final int LONGEST_EXTRA_MILLIS = 7000;

    /** The candidate's mark of its term, and the voter's term, vote and mark. */
    private static final int FLUSHES_PER_VOTE = 4;

    private static final long WATCH_MILLIS = 100;

    private RaftServer.@Nullable Division ratis;
    private long flushMillis;
    private boolean isElecting;
    private @Nullable Timestamp shortened;

    public synchronized void govern(RaftServer.Division division) {
        ratis = division;
    }

    synchronized void onFlush(long millis) {
        flushMillis = millis;
    }

    /** The slow disk may be the other voter's alone. A vote that comes after the election says only that its voter was paused. */
    void onVoteReceived(long millis) {
        lengthenFor(2 * millis / FLUSHES_PER_VOTE);
    }

    private synchronized void lengthenFor(long oneFlushMillis) {
        if (isElecting) {
            flushMillis = Math.max(flushMillis, oneFlushMillis);
            beginElection();
        }
    }

    /**
     * Runs the step in which Ratis flushes this candidate's own vote. That may be the first sign of a slow disk. Ratis reads the timeout
     * before the step returns, so another thread lengthens it meanwhile.
     */
    public void stand(CheckedRunnable<IOException> step) throws IOException {
        beginElection();
        Timestamp began = Timestamp.currentTime();
        try (var watch = Executors.newSingleThreadScheduledExecutor(
                Thread.ofPlatform().daemon().name("quorum-stand").factory())) {
            var _ = watch.scheduleWithFixedDelay(
                    () -> lengthenFor(began.elapsedTimeMs()), WATCH_MILLIS, WATCH_MILLIS, TimeUnit.MILLISECONDS);
            step.run();
        }
    }

    /** Before a vote that must be flushed is asked for, or given. */
    synchronized void beginElection() {
        isElecting = true;
        long extraMillis = Math.min(FLUSHES_PER_VOTE * flushMillis, LONGEST_EXTRA_MILLIS);
        if (extraMillis > MIN_MILLIS && ratis instanceof RaftServer.Division present) {
            shortened = null;
            setMax(Math.max(present.properties().maxRpcTimeoutMs(), MAX_MILLIS + extraMillis));
            setMin(MIN_MILLIS + extraMillis);
        }
    }

    /** Several times a second, while there is one. The upper bound comes down later, since Ratis reads the two one after the other. */
    public synchronized void onLeaderKnown() {
        if (isElecting) {
            isElecting = false;
            setMin(MIN_MILLIS);
            shortened = Timestamp.currentTime();
        } else if (shortened != null && shortened.elapsedTimeMs() > MIN_MILLIS) {
            shortened = null;
            setMax(MAX_MILLIS);
        }
    }

    private void setMin(long millis) {
        set(Rpc::setFirstElectionTimeoutMin, "rpcTimeoutMin", millis);
    }

    private void setMax(long millis) {
        set(Rpc::setFirstElectionTimeoutMax, "rpcTimeoutMax", millis);
    }

    /** Only the first election's has a setter, and a new server would have to pass the gate again, which takes the voter that is missing. */
    private synchronized void set(BiConsumer<RaftProperties, TimeDuration> ofFirstElection, String name, long millis) {
        if (ratis == null) {
            return;
        }
        TimeDuration timeout = TimeDuration.ONE_MILLISECOND.multiply(millis);
        ofFirstElection.accept(ratis.getRaftServer().getProperties(), timeout);
        try {
            Field field = ratis.properties().getClass().getDeclaredField(name);
            field.setAccessible(true);
            field.set(ratis.properties(), timeout);
        } catch (ReflectiveOperationException e) {
            throw new LinkageError("This version of Ratis keeps its timeouts elsewhere", e);
        }
    }
}
