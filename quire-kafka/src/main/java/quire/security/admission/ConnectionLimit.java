package quire.security.admission;

import io.netty.channel.Channel;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Counts a port's open connections, whoever's they are. Any thread may call it. */
final class ConnectionLimit {
    private static final Logger LOG = LoggerFactory.getLogger(ConnectionLimit.class);

    private final long most;
    private final AtomicLong open = new AtomicLong();
    private final AtomicBoolean hasWarned = new AtomicBoolean();

    ConnectionLimit(long most) {
        this.most = most;
    }

    /** Counts the connection until it closes. Returns whether there is room for it. */
    boolean admits(Channel channel) {
        long count = open.incrementAndGet();
        channel.closeFuture().addListener(_ -> open.decrementAndGet());
        if (count <= most / 2) {
            hasWarned.set(false);
        } else if (count > most && !hasWarned.getAndSet(true)) {
            LOG.warn("Turning clients away, since {} connections are all that the limit on open files allows", most);
        }
        return count <= most;
    }
}
