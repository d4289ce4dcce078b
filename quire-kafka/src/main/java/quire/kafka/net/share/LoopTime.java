package quire.kafka.net.share;

import java.util.LinkedHashSet;
import java.util.SequencedSet;
import java.util.concurrent.Executor;

/**
 * A tenant's share of an event loop's time. While it takes over half, its connections get one slice between them each
 * time that the loop has looked at all its sockets. So it loses nothing while it is alone.
 */
public final class LoopTime {
    private static final long SLICE_NANOS = 1_000_000;

    private final Executor afterOthers;
    private final SequencedSet<Runnable> line = new LinkedHashSet<>(0);
    private long debtNanos;
    private long asOfNanos;
    private boolean isSliceDue;
    private boolean inSlice;

    LoopTime(Executor afterOthers) {
        this.afterOthers = afterOthers;
    }

    public void worked(long beganNanos, long endedNanos) {
        debtNanos = Math.max(0, debtNanos - Math.max(0, beganNanos - asOfNanos)) + endedNanos - beganNanos;
        asOfNanos = endedNanos;
    }

    /** If it must, {@code retry} is called when its turn has come. */
    public boolean mustWait(Runnable retry) {
        if (debtNanos < SLICE_NANOS && (inSlice || !isSliceDue)) {
            return false;
        }
        line.add(retry);
        scheduleSlice();
        return true;
    }

    private void scheduleSlice() {
        if (!isSliceDue && !line.isEmpty()) {
            isSliceDue = true;
            afterOthers.execute(this::runSlice);
        }
    }

    private void runSlice() {
        debtNanos = 0;
        inSlice = true;
        try {
            while (!line.isEmpty() && debtNanos < SLICE_NANOS) {
                line.removeFirst().run();
            }
        } finally {
            inSlice = false;
            isSliceDue = false;
            scheduleSlice();
        }
    }
}
