package quire.kafka.net.share;

import java.util.concurrent.atomic.AtomicLongFieldUpdater;

/** A number that one thread changes, without paying for a fence, and that any thread may read. */
public final class Counter {
    private static final AtomicLongFieldUpdater<Counter> VALUE =
            AtomicLongFieldUpdater.newUpdater(Counter.class, "value");

    private volatile long value;

    public void add(long amount) {
        VALUE.lazySet(this, value + amount);
    }

    public long get() {
        return value;
    }
}
