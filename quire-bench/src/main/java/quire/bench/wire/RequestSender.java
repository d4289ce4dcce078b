package quire.bench.wire;

import io.netty.channel.EventLoop;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import java.util.function.Function;
import org.apache.kafka.common.protocol.ApiMessage;
import org.jspecify.annotations.Nullable;

/**
 * Makes requests that wait for their answer, for set-up and for side loads, which run on virtual threads. It keeps one
 * connection to each broker that it calls. Any thread but its event loop may use it.
 */
public final class RequestSender implements AutoCloseable {
    private final EventLoop loop;
    private final @Nullable ClientIdentity identity;
    private final Duration timeout;
    private final Map<InetSocketAddress, BrokerConnection> connections = new HashMap<>();

    public RequestSender(EventLoop loop, @Nullable ClientIdentity identity, Duration timeout) {
        this.identity = identity;
        this.loop = loop;
        this.timeout = timeout;
    }

    /** Returns the filled response, or nothing if the connection failed. Not for responses that carry records. */
    public <T extends ApiMessage> Optional<T> call(InetSocketAddress broker, ApiMessage request, T response) {
        return exchange(
                broker,
                (BrokerConnection connection, BrokerConnection.Reply<T> reply) ->
                        connection.send(request, response, reply),
                answer -> answer);
    }

    /** Lets {@code digest} look at the response on the event loop, while its records are valid. */
    public <T extends ApiMessage, R> Optional<R> exchange(
            InetSocketAddress broker,
            BiConsumer<BrokerConnection, BrokerConnection.Reply<T>> send,
            Function<T, R> digest) {
        var outcome = new CompletableFuture<Optional<R>>();
        loop.execute(() -> send.accept(connectionTo(broker), answer -> {
            try {
                outcome.complete(Optional.ofNullable(answer).map(digest));
            } catch (RuntimeException bug) {
                outcome.completeExceptionally(bug);
            }
        }));
        return outcome.join();
    }

    private BrokerConnection connectionTo(InetSocketAddress broker) {
        BrokerConnection connection = connections.get(broker);
        if (connection == null || connection.isClosed()) {
            connection = new BrokerConnection(
                    loop,
                    broker,
                    identity,
                    timeout,
                    bug -> System.err.println("bad response from " + broker + ": " + bug));
            connections.put(broker, connection);
        }
        return connection;
    }

    /** Closes its connections to all other brokers. */
    public void keepOnly(InetSocketAddress broker) {
        loop.execute(() -> connections.forEach((address, connection) -> {
            if (!address.equals(broker)) {
                connection.close();
            }
        }));
    }

    @Override
    public void close() {
        loop.execute(() -> connections.values().forEach(BrokerConnection::close));
    }
}
