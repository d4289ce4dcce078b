package quire.system.admission;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.Socket;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.stream.IntStream;

/** Many connections that send their routes' inputs all at once, and read nothing. */
public final class Crowd implements AutoCloseable {
    private static final int OPENING_THREADS = 32;

    /** Or the kernel would take the replies off the node's hands. */
    private static final int RECEIVE_BUFFER_BYTES = 4096;

    public interface Step<T> {
        void take(T each) throws IOException;
    }

    private final Queue<Socket> sockets = new ConcurrentLinkedQueue<>();
    private final Queue<Route.Sender> senders = new ConcurrentLinkedQueue<>();
    private final ExecutorService sending = Executors.newVirtualThreadPerTaskExecutor();

    /** Tenants and routes take turns. */
    public void open(int connections, List<Tenant> tenants, List<Route> routes) {
        forEach(IntStream.range(0, connections).boxed().toList(), index -> {
            var socket = new Socket();
            sockets.add(socket);
            socket.setReceiveBufferSize(RECEIVE_BUFFER_BYTES);
            senders.add(routes.get(index % routes.size()).opener().open(tenants.get(index % tenants.size()), socket));
        });
    }

    public void send() {
        senders.forEach(sender -> sending.execute(() -> {
            try {
                sender.send();
            } catch (IOException _) {
                // A node may hang up on it.
            }
        }));
    }

    /** On several threads. It throws if any step does. */
    public static <T> void forEach(List<T> all, Step<T> step) {
        try (ExecutorService threads = Executors.newFixedThreadPool(OPENING_THREADS)) {
            all.stream()
                    .map(each -> CompletableFuture.runAsync(
                            () -> {
                                try {
                                    step.take(each);
                                } catch (IOException e) {
                                    throw new UncheckedIOException(e);
                                }
                            },
                            threads))
                    .toList()
                    .forEach(CompletableFuture::join);
        }
    }

    @Override
    public void close() throws IOException {
        for (Socket socket : sockets) {
            socket.close();
        }
        sending.close();
    }
}
