package quire.kafka.net.share;

/** A share of some memory that fetches wait in line for. */
public abstract sealed class FetchMemory extends MemoryShare<Runnable> permits ReplyMemory, DiskReadMemory {
    FetchMemory(MemoryPool pool) {
        super(pool);
    }

    public abstract boolean isScarce();

    public abstract boolean isExhausted();

    public final void add(long bytes) {
        hold(bytes);
    }

    /** Runs the task once memory isn't scarce and those that came before it have had some. */
    public final void joinLine(Runnable task) {
        enqueue(task, false);
        if (hasRoom()) {
            pool.callWaitingSoon();
        }
    }

    public final void leaveLine(Runnable task) {
        dequeue(task);
    }

    @Override
    final void callNext() {
        if (!line.isEmpty() && hasRoom()) {
            Runnable next = line.getFirst();
            dequeue(next);
            next.run();
        }
    }

    /** Others can exhaust the pool while this share holds nothing. A fetch that was called then would come straight back. */
    private boolean hasRoom() {
        return !isScarce() && !isExhausted();
    }
}
