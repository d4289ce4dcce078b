package quire.quorum;

import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import quire.security.Tls;

/** Answers the other voters, with a thread for each of their few connections. It outlives restarts of Ratis. */
final class QuorumPort implements AutoCloseable {
    interface Handler {
        Frame answer(Frame request);

        /** The voter may have died. */
        void hungUp(int voter);
    }

    private static final Logger LOG = LoggerFactory.getLogger(QuorumPort.class);
    private static final int MAX_CONNECTIONS = 64;
    private static final int IDLE_TIMEOUT_MILLIS = 10_000;
    private static final long ACCEPT_RETRY_NANOS = 100_000_000;

    private final ServerSocket listener;
    private final Set<Connection> connections = ConcurrentHashMap.newKeySet();

    /** Those that have yet to send a frame, oldest first. They make way for newcomers, so can't keep voters out. */
    private final Queue<Connection> unproven = new ConcurrentLinkedQueue<>();

    private final @Nullable Tls tls;

    QuorumPort(String host, int port, @Nullable Tls tls) throws IOException {
        this.tls = tls;
        listener = new ServerSocket();
        try {
            listener.setReuseAddress(true);
            listener.bind(new InetSocketAddress(host, port));
        } catch (IOException e) {
            listener.close();
            throw new IOException(
                    "Cannot listen on " + host + ":" + port + " for the controller quorum: " + e.getMessage(), e);
        }
    }

    void serve(Handler handler) {
        Thread.ofPlatform().daemon().name("quorum-accept").start(() -> {
            while (!listener.isClosed()) {
                try {
                    admit(listener.accept(), handler);
                } catch (IOException _) {
                    LockSupport.parkNanos(ACCEPT_RETRY_NANOS); // Closed, or out of file descriptors for now.
                }
            }
        });
    }

    private void admit(Socket socket, Handler handler) throws IOException {
        socket.setSoTimeout(IDLE_TIMEOUT_MILLIS);
        Connection connection = new Connection(socket, tls == null ? socket : tls.betweenNodes(socket, null));
        Connection displaced = connections.size() >= MAX_CONNECTIONS ? unproven.poll() : null;
        if (displaced != null) {
            connections.remove(displaced);
            displaced.close();
        }
        connections.add(connection);
        if (connections.size() > MAX_CONNECTIONS || listener.isClosed()) {
            connections.remove(connection);
            connection.close();
            return;
        }
        unproven.add(connection);
        Thread.ofPlatform().daemon().name("quorum-answer").start(() -> converse(connection, handler));
    }

    private void converse(Connection connection, Handler handler) {
        int caller = -1;
        try (connection) {
            while (true) {
                Frame request = connection.receive();
                if (caller < 0) {
                    unproven.remove(connection);
                }
                caller = request.from();
                connection.send(handler.answer(request));
            }
        } catch (IOException e) {
            LOG.debug("The connection from controller {} ended: {}", caller, e.toString());
            handler.hungUp(caller);
        } finally {
            unproven.remove(connection);
            connections.remove(connection);
        }
    }

    @Override
    public void close() {
        try {
            listener.close();
        } catch (IOException e) {
            LOG.debug("Closing the quorum's port failed", e);
        }
        connections.forEach(Connection::close);
    }
}
