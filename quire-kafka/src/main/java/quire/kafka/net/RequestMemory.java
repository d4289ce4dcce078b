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
    static final int LIGHT_BYTES = 32 << 10;
    private static final int MOST_PER_CONNECTION = 8 << 20;

    private final long limit;
    private final Counter used = new Counter();
    private final Counter waitingCount = new Counter();
    /** Connections that hold nothing, and so have no completion of their own to wake them. */
    private final SequencedSet<Connection> waiting = new LinkedHashSet<>();

    RequestMemory(long limit) {
        this.limit = limit;
    }

    /** If it refuses, the connection is attended when it is worth asking again. */
    boolean tryTake(Connection connection, long held, int bytes) {
        long free = limit - used.get();
        boolean granted;
        if (held + bytes <= LIGHT_BYTES && free > -limit) {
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
