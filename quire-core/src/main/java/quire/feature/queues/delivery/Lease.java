package quire.feature.queues.delivery;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongSupplier;

/**
 * The offsets of one partition that were locked for one reply. The locks begin to run out, and count as a delivery, only once the
 * reply is sent. So a slow disk can't use up a message's deliveries. Any thread may call its public methods.
 */
public final class Lease {
    /** @param deliveries with this one */
    public record Delivery(long from, long to, int deliveries) {}

    private static final long UNSENT = Long.MAX_VALUE;
    private static final long REVOKED = Long.MIN_VALUE;

    private final Object holder;
    private final int lockMillis;
    private final LongSupplier clock;
    private final boolean isIsolated;
    private final AtomicLong sentMillis = new AtomicLong(UNSENT);
    private final List<Delivery> deliveries = new ArrayList<>(1);
    private int count;
    private boolean isAlone;

    /**
     * @param clock gives the journal's time, on any thread
     * @param isIsolated whether its holder has nothing else, from any node
     */
    public Lease(Object holder, int lockMillis, LongSupplier clock, boolean isIsolated) {
        this.isIsolated = isIsolated;
        this.holder = holder;
        this.lockMillis = lockMillis;
        this.clock = clock;
    }

    /** In order. */
    public List<Delivery> deliveries() {
        return deliveries;
    }

    public int lockMillis() {
        return lockMillis;
    }

    public int count() {
        return count;
    }

    /** Whether its one message must be the only one in the reply. */
    public boolean isAlone() {
        return isAlone;
    }

    /** For the last moment before the reply leaves. If it gives false, the locks are gone and nothing of it may be sent. */
    public boolean trySend() {
        return sentMillis.compareAndSet(UNSENT, clock.getAsLong());
    }

    void add(Delivery delivery, boolean goesAlone) {
        deliveries.add(delivery);
        count += (int) (delivery.to() - delivery.from());
        isAlone = goesAlone;
    }

    boolean isIsolated() {
        return isIsolated;
    }

    boolean isHeldBy(Object worker) {
        return holder == worker;
    }

    boolean wasSent() {
        long sent = sentMillis.get();
        return sent != UNSENT && sent != REVOKED;
    }

    /** It has no effect once the reply has been sent. */
    void revoke() {
        sentMillis.compareAndSet(UNSENT, REVOKED);
    }

    /** For one that is yet to be sent, the earliest that it can be. */
    long expiryMillis(long nowMillis) {
        return (wasSent() ? sentMillis.get() : nowMillis) + lockMillis;
    }

    long earliestExpiryMillis() {
        return clock.getAsLong() + lockMillis;
    }
}
