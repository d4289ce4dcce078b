package quire.kafka.net;

import java.util.LinkedHashSet;
import java.util.SequencedSet;

/**
 * Decides which of a loop's connections may start another request.
 *
 * <p>The fuller it is, the less any one connection may hold, so the heaviest are paused first. A connection that holds
 * little may overdraw, which keeps a quiet tenant's small request from ever queueing behind a flood.
 */
final class RequestMemory {
    private static final int LIGHT_FRAME_BYTES = 32 << 10;
    private static final int MOST_PER_CONNECTION = 8 << 20;
    /** The objects that serve a request, beyond its own bytes. */
    private static final int OVERHEAD_BYTES = 512;

    private final long limit;
    private final int expansion;
    private final Counter used = new Counter();
    private final Counter waitingCount = new Counter();
    /** Connections that hold nothing, and so have no completion of their own to wake them. */
    private final SequencedSet<Connection> waiting = new LinkedHashSet<>();

    /** @param expansion the bytes that each byte of a frame may come to occupy */
    RequestMemory(long limit, int expansion) {
        this.limit = limit;
        this.expansion = expansion;
    }

    /** A frame too large to fit takes all the memory instead, so it is served, but alone. */
    int chargeFor(int frameBytes) {
        return (int) Math.min(limit, (long) frameBytes * expansion + OVERHEAD_BYTES);
    }

    /** If it refuses, the connection is attended when it is worth asking again. */
    boolean tryTake(Connection connection, long held, int bytes) {
        long free = limit - used.get();
        boolean granted;
        // Heavy connections can overdraw by one charge, which is at most the limit. Light ones get as much again.
        if (held + bytes <= (long) LIGHT_FRAME_BYTES * expansion && free > -2 * limit) {
            granted = true;
        } else if (held > 0) {
            granted = waiting.isEmpty() && held + bytes <= Math.min(MOST_PER_CONNECTION, free / 4);
        } else {
            granted = free > 0 && (waiting.isEmpty() || waiting.getFirst() == connection);
        }
        if (granted) {
            used.add(bytes);
            forget(connection);
        } else if (held == 0 && waiting.add(connection)) {
            waitingCount.add(1);
        }
        return granted;
    }

    void giveBack(int bytes) {
        used.add(-bytes);
        wakeNext();
    }

    void forget(Connection connection) {
        if (!waiting.isEmpty() && waiting.remove(connection)) {
            waitingCount.add(-1);
            wakeNext();
        }
    }

    boolean isScarce() {
        return used.get() > limit / 2;
    }

    long usedBytes() {
        return used.get();
    }

    long waitingConnections() {
        return waitingCount.get();
    }

    private void wakeNext() {
        if (!waiting.isEmpty() && used.get() < limit) {
            waiting.getFirst().attendSoon();
        }
    }
}
