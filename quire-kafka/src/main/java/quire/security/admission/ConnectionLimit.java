package quire.security.admission;

import io.netty.channel.Channel;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Counts a port's recognised connections. Strangers' are bounded by their {@link ConnectionSlots}, and would keep newcomers out if they
 * counted here. Any thread may call it.
 */
final class ConnectionLimit {
    private static final Logger LOG = LoggerFactory.getLogger(ConnectionLimit.class);

    private final long most;
    private final int mostLent;
    private final AtomicLong lent = new AtomicLong();
    private final AtomicLong open = new AtomicLong();
    private final AtomicBoolean hasWarned = new AtomicBoolean();

    ConnectionLimit(long most, int mostLent) {
        this.most = most;
        this.mostLent = mostLent;
    }

    /** Strangers that wait for the port may borrow half of the room that recognised connections leave. */
    boolean tryLend() {
        if (lent.incrementAndGet() <= Math.min(mostLent, (most - open.get()) / 2)) {
            return true;
        }
        takeBack();
        return false;
    }

    void takeBack() {
        lent.decrementAndGet();
    }

    /** Counts the connection until it closes. */
    void add(Channel channel) {
        open.incrementAndGet();
        channel.closeFuture().addListener(_ -> open.decrementAndGet());
    }

    boolean hasRoom() {
        long count = open.get() + lent.get();
        if (count <= most / 2) {
            hasWarned.set(false);
        } else if (count >= most && !hasWarned.getAndSet(true)) {
            LOG.warn("Turning clients away, since {} connections are all that the limit on open files allows", most);
        }
        return count < most;
    }

    /** A tenant that has so many already gets no more, so it leaves an eighth of what the others have left it. */
    long mostForOneTenant() {
        return 7L * Math.clamp(most - open.get(), 0, Integer.MAX_VALUE);
    }
}
