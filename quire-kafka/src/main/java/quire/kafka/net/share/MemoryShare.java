package quire.kafka.net.share;

import java.util.LinkedHashSet;
import java.util.SequencedSet;

/**
 * What one holder has of a {@link MemoryPool}, and its line of those who wait for more. Its limit is a part of the room
 * that the others leave, so shares shrink as the pool fills, and some is always left for a newcomer.
 */
abstract class MemoryShare<W> {
    final MemoryPool pool;
    final SequencedSet<W> line = new LinkedHashSet<>(0);
    private final Counter held = new Counter();

    MemoryShare(MemoryPool pool) {
        this.pool = pool;
    }

    /** Lets the first in line have memory, if it now can. It takes it at once, before the next share is asked. */
    abstract void callNext();

    final long held() {
        return held.get();
    }

    /** What the other holders leave. */
    final long room() {
        return pool.limit - pool.counted.get() + counted();
    }

    final void hold(long bytes) {
        long before = counted();
        held.add(bytes);
        pool.used.add(bytes);
        pool.counted.add(counted() - before);
        if (bytes < 0) {
            pool.callWaitingSoon();
        }
    }

    private long counted() {
        return Math.min(held.get(), pool.limit * 2 / 3);
    }

    final void enqueue(W waiter, boolean first) {
        if (!line.contains(waiter)) {
            if (first) {
                line.addFirst(waiter);
            } else {
                line.addLast(waiter);
            }
            pool.waiters.add(1);
            pool.startWaiting(this);
        }
    }

    /** The share's next waiter goes behind those of the other shares. */
    final void dequeue(W waiter) {
        // The pool is asked first, since it is in the processor's cache and a quiet tenant's line isn't.
        if (pool.waiters.get() > 0 && line.remove(waiter)) {
            pool.waiters.add(-1);
            pool.stopWaiting(this);
            if (!line.isEmpty()) {
                pool.startWaiting(this);
            }
            pool.callWaitingSoon();
        }
    }
}
