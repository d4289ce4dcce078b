package quire.system;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Consecutive loopback ports that stay reserved while their nodes are down.
 *
 * <p>Ports come from fixed slots below the range that the kernel hands out. Listening on a slot's last port is the
 * lock on it, which holds against other test JVMs and ends with this one.
 */
public final class PortBlock implements AutoCloseable {
    private static final int FIRST_PORT = 12_000;
    private static final int SLOT_PORTS = 50;
    private static final int SLOTS = 150;

    private final ServerSocket lock;

    private PortBlock(ServerSocket lock) {
        this.lock = lock;
    }

    /** Reserves 49 ports: enough for one node, or for a small {@code quire cluster up}. */
    public static PortBlock reserve() {
        int start = ThreadLocalRandom.current().nextInt(SLOTS);
        for (int i = 0; i < SLOTS; i++) {
            int first = FIRST_PORT + (start + i) % SLOTS * SLOT_PORTS;
            ServerSocket lock = tryListen(first + SLOT_PORTS - 1);
            if (lock != null && IntStream.range(first, first + SLOT_PORTS - 1).allMatch(PortBlock::isFree)) {
                return new PortBlock(lock);
            }
            release(lock);
        }
        throw new IllegalStateException("no free block of ports from " + FIRST_PORT);
    }

    public int first() {
        return lock.getLocalPort() - SLOT_PORTS + 1;
    }

    @Override
    public void close() {
        release(lock);
    }

    private static boolean isFree(int port) {
        ServerSocket socket = tryListen(port);
        release(socket);
        return socket != null;
    }

    private static @Nullable ServerSocket tryListen(int port) {
        try {
            return new ServerSocket(port, 1, InetAddress.getLoopbackAddress());
        } catch (IOException taken) {
            return null;
        }
    }

    private static void release(@Nullable ServerSocket socket) {
        try {
            if (socket != null) {
                socket.close();
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
