package quire.kafka.net;

/** Counts the bytes of a loop's replies, from when they are read or built until their sockets take them. */
public final class ReplyMemory {
    /** A reply this small is sent however little memory is left. */
    public static final int LIGHT_BYTES = 32 << 10;

    private static final int MOST_PER_REPLY = 8 << 20;

    private final long limit;
    private final Counter used = new Counter();

    ReplyMemory(long limit) {
        this.limit = limit;
    }

    public void add(long bytes) {
        used.add(bytes);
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
