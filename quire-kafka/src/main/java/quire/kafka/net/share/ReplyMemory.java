package quire.kafka.net.share;

import java.util.LinkedHashSet;
import java.util.SequencedSet;

/**
 * A share of the memory for replies, from when they are read or built until their sockets take them. Any thread may ask
 * how full it is.
 */
public final class ReplyMemory extends FetchMemory {
    /** A reply this small is sent even when the share is exhausted. */
    public static final int LIGHT_BYTES = 32 << 10;

    /** Of one reply to a tenant, on any port. */
    public static final long LARGEST_BYTES = Runtime.getRuntime().maxMemory() / 32;

    private static final int LEAST_BYTES = 256 << 10;
    private static final int MOST_PER_REPLY = 8 << 20;

    private final boolean isTenants;

    /** Those in the line who have their messages already, and so need no more room than a newcomer does. */
    private final SequencedSet<Runnable> builders = new LinkedHashSet<>(0);

    /** @param isTenants false for the one share of all the connections that no tenant has logged in on */
    ReplyMemory(MemoryPool pool, boolean isTenants) {
        super(pool);
        this.isTenants = isTenants;
    }

    /** How large one reply should be just now. It shrinks as memory fills. */
    public int allowance() {
        return isExhausted() ? LIGHT_BYTES : Math.clamp((limit() - held()) / 4, LIGHT_BYTES, MOST_PER_REPLY);
    }

    public boolean affords(int replyBytes) {
        return !isExhausted() || (replyBytes <= LIGHT_BYTES && !isFull());
    }

    public void joinLineToBuild(Runnable task) {
        builders.add(task);
        joinLine(task);
    }

    public void leaveLineToBuild(Runnable task) {
        builders.remove(task);
        leaveLine(task);
    }

    /** For a newcomer to call first. The line moves only below half the limit, which newcomers could keep it from reaching. */
    public void letBuildersGoFirst() {
        while (!builders.isEmpty() && !isExhausted()) {
            Runnable oldest = builders.getFirst();
            leaveLineToBuild(oldest);
            oldest.run();
        }
    }

    @Override
    public boolean isScarce() {
        return held() > limit() / 2;
    }

    @Override
    public boolean isExhausted() {
        return held() >= limit() || isExhaustedForAll();
    }

    /** Each share may go over by one large reply, so a crowd of them can exhaust the pool. */
    public boolean isExhaustedForAll() {
        return pool.used.get() > 4 * pool.limit;
    }

    /** Light replies add up too, over a tenant's many connections. */
    public boolean isFull() {
        return isTenants && held() >= limit() * 4 / 3;
    }

    private long limit() {
        return Math.max(LEAST_BYTES, isTenants ? room() / 2 : room());
    }
}
