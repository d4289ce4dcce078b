package quire.kafka.net.share;

/**
 * A share of the memory that fetches, and those of share groups, set aside for their reads from disk. A read may queue for long, and may return a whole
 * batch of the largest size however little it asks for. So this is apart from the {@link ReplyMemory}, which a crowd of
 * reads would exhaust for every other request: journal/bugs/reads/a-crowd-of-readers-stalled-everybody.md.
 */
public final class DiskReadMemory extends FetchMemory {
    private final boolean isTenants;

    /** @param isTenants false for the one share of all the connections that no tenant has logged in on */
    DiskReadMemory(MemoryPool pool, boolean isTenants) {
        super(pool);
        this.isTenants = isTenants;
    }

    /** Only the reads of consumers that must keep up with their producers may begin. */
    @Override
    public boolean isScarce() {
        return isBeyond(1);
    }

    @Override
    public boolean isExhausted() {
        return isBeyond(2);
    }

    private boolean isBeyond(int times) {
        long limit = Math.max(0, isTenants ? room() / 2 : room());
        return held() > times * limit || pool.counted.get() > times * pool.limit;
    }
}
