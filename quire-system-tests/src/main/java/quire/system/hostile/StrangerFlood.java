package quire.system.hostile;

import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;

/** An endless stream of one attack on one loopback port. Each connection that ends is replaced by another. */
public final class StrangerFlood implements AutoCloseable {
    private static final int CONNECT_MILLIS = 2000;
    private static final int SMALL_WINDOW_BYTES = 4096;

    private final List<Thread> strangers = new ArrayList<>();
    private final AtomicLong connections = new AtomicLong();
    private final AtomicLong ended = new AtomicLong();
    private volatile boolean closed;

    private StrangerFlood() {}

    /**
     * @param atOnce connections to keep open
     * @param addresses how many source addresses they take turns with; 0 shares 127.0.0.1 with honest clients
     * @param pause between the end of a connection and its replacement, which bounds what the flood costs its own machine
     */
    public static StrangerFlood start(StrangerAttack attack, int port, int atOnce, int addresses, Duration pause) {
        var flood = new StrangerFlood();
        var turn = new AtomicLong();
        for (int i = 0; i < atOnce; i++) {
            flood.strangers.add(Thread.startVirtualThread(() -> {
                while (!flood.closed) {
                    flood.connect(attack, port, addresses == 0 ? -1 : (int) (turn.getAndIncrement() % addresses));
                    LockSupport.parkNanos(pause.toNanos());
                }
            }));
        }
        return flood;
    }

    /** One that a small machine can run beside a cluster. */
    public static StrangerFlood start(StrangerAttack attack, int port) {
        return start(attack, port, attack.usualConnections, 70, Duration.ofMillis(attack.usualConnections / 2));
    }

    private void connect(StrangerAttack attack, int port, int address) {
        try (Socket socket = new Socket()) {
            socket.setReceiveBufferSize(SMALL_WINDOW_BYTES);
            // A reset leaves no port in TIME_WAIT, of which an endless stream would run out.
            socket.setSoLinger(true, 0);
            if (address >= 0) {
                byte[] source = {127, (byte) (1 + (address >> 16)), (byte) (address >> 8), (byte) address};
                socket.bind(new InetSocketAddress(InetAddress.getByAddress(source), 0));
            }
            socket.connect(new InetSocketAddress(InetAddress.getLoopbackAddress(), port), CONNECT_MILLIS);
            connections.incrementAndGet();
            try {
                attack.carryOut(socket);
            } finally {
                ended.incrementAndGet();
            }
        } catch (IOException _) {
            // Being thrown out is what a stranger expects.
        }
    }

    /** How many it has made so far. */
    public long connections() {
        return connections.get();
    }

    /** How many of those it has yet to see the end of. */
    public long openConnections() {
        return connections.get() - ended.get();
    }

    @Override
    public void close() {
        closed = true;
        // Interrupting a virtual thread closes the socket that it waits on.
        strangers.forEach(Thread::interrupt);
    }

    /** Runs until it is killed. */
    public static void main(String[] args) throws InterruptedException {
        if (args.length != 5) {
            System.err.println(
                    "Usage: StrangerFlood ATTACK PORT CONNECTIONS ADDRESSES PAUSE_MS, where ATTACK is one of "
                            + List.of(StrangerAttack.values()));
            System.exit(2);
        }
        StrangerFlood flood = start(
                StrangerAttack.valueOf(args[0]),
                Integer.parseInt(args[1]),
                Integer.parseInt(args[2]),
                Integer.parseInt(args[3]),
                Duration.ofMillis(Long.parseLong(args[4])));
        while (true) {
            Thread.sleep(5000);
            System.out.println(flood.connections() + " connections made, " + flood.openConnections() + " open");
        }
    }
}
