package quire.kafka.net;

import java.util.LinkedHashSet;
import java.util.SequencedSet;
import java.util.concurrent.Executor;

/** Counts the bytes of a loop's replies, from when they are read or built until their sockets take them. */
public final class ReplyMemory {
    /** A reply this small is sent however little memory is left. */
    public static final int LIGHT_BYTES = 32 << 10;

    private static final int MOST_PER_REPLY = 8 << 20;

    private final long limit;
    private final Counter used = new Counter();

    private final Executor loop;
    private final SequencedSet<Runnable> line = new LinkedHashSet<>();
    private boolean isCallingNext;

    ReplyMemory(long limit, Executor loop) {
        this.limit = limit;
        this.loop = loop;
    }

    public void add(long bytes) {
        used.add(bytes);
        callNextSoon();
    }

    /** Runs the task once memory isn't scarce and those that came before it have had some. */
    public void joinLine(Runnable task) {
        line.add(task);
        callNextSoon();
    }

    public void leaveLine(Runnable task) {
        line.remove(task);
    }

    private void callNextSoon() {
        if (!line.isEmpty() && !isCallingNext && !isScarce()) {
            isCallingNext = true;
            loop.execute(this::callNext);
        }
    }

    private void callNext() {
        if (!line.isEmpty() && !isScarce()) {
            line.removeFirst().run();
        }
        isCallingNext = false;
        callNextSoon();
    }

    /** How large one reply should be just now. It shrinks as memory fills. */
    public int allowance() {
        return Math.clamp((limit - used.get()) / 4, LIGHT_BYTES, MOST_PER_REPLY);
    }

    public boolean isScarce() {
        return used.get() > limit / 2;
    }

    public boolean isExhausted() {
        return used.get() >= limit;
    }

    long usedBytes() {
        return used.get();
    }
}
