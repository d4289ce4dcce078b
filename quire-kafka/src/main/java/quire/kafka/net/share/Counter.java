package quire.kafka.net.share;

import java.util.concurrent.atomic.AtomicLong;

/** A number that one thread changes, without paying for a fence, and that any thread may read. */
public final class Counter {
    private final AtomicLong value = new AtomicLong();

    public void add(long amount) {
        value.setRelease(value.getPlain() + amount);
    }

    public long get() {
        return value.get();
    }
}
