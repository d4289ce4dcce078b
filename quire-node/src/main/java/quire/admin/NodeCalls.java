package quire.admin;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.Map;
import org.apache.kafka.clients.ApiVersions;
import org.apache.kafka.clients.BootstrapConfiguration;
import org.apache.kafka.clients.ClientUtils;
import org.apache.kafka.clients.ManualMetadataUpdater;
import org.apache.kafka.clients.MetadataRecoveryStrategy;
import org.apache.kafka.clients.NetworkClient;
import org.apache.kafka.clients.NetworkClientUtils;
import org.apache.kafka.clients.admin.AdminClientConfig;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.errors.RetriableException;
import org.apache.kafka.common.errors.TimeoutException;
import org.apache.kafka.common.memory.SimpleMemoryPool;
import org.apache.kafka.common.metrics.Metrics;
import org.apache.kafka.common.network.NetworkReceive;
import org.apache.kafka.common.network.Selectable;
import org.apache.kafka.common.network.Selector;
import org.apache.kafka.common.requests.AbstractRequest;
import org.apache.kafka.common.requests.AbstractResponse;
import org.apache.kafka.common.utils.Time;
import org.apache.kafka.common.utils.internals.LogContext;
import org.jspecify.annotations.Nullable;
import quire.http.ApiException;

/** Sends single requests through Kafka's network client, where its other clients can't. */
final class NodeCalls implements AutoCloseable {
    static final int TIMEOUT_MILLIS = 10_000;
    static final int BACKOFF_MILLIS = 200;

    private final Metrics metrics = new Metrics();
    private final NetworkClient client;
    private final Duration patience;

    private @Nullable ApiException refusal;

    NodeCalls(ClientFactory clients) {
        this(clients, clients.adminSettings());
    }

    NodeCalls(ClientFactory clients, Map<String, Object> settings) {
        var config = new AdminClientConfig(settings);
        patience = Duration.ofMillis(config.getInt(AdminClientConfig.DEFAULT_API_TIMEOUT_MS_CONFIG));
        var log = new LogContext();
        var selector = new Selector(
                NetworkReceive.UNLIMITED,
                Selector.NO_IDLE_TIMEOUT_MS,
                metrics,
                Time.SYSTEM,
                "calls",
                Map.of(),
                false,
                false,
                ClientUtils.createChannelBuilder(config, Time.SYSTEM, log),
                new Replies(clients),
                log);
        client = new NetworkClient(
                selector,
                new ManualMetadataUpdater(),
                config.getString(AdminClientConfig.CLIENT_ID_CONFIG),
                1,
                BACKOFF_MILLIS,
                BACKOFF_MILLIS,
                Selectable.USE_DEFAULT_BUFFER_SIZE,
                Selectable.USE_DEFAULT_BUFFER_SIZE,
                TIMEOUT_MILLIS,
                TIMEOUT_MILLIS,
                TIMEOUT_MILLIS,
                Time.SYSTEM,
                true,
                new ApiVersions(),
                log,
                MetadataRecoveryStrategy.NONE,
                BootstrapConfiguration.DISABLED,
                false);
    }

    /** Asks for room as soon as a reply's size is known. */
    private final class Replies extends SimpleMemoryPool {
        private final ClientFactory clients;

        Replies(ClientFactory clients) {
            super(Long.MAX_VALUE, Integer.MAX_VALUE, false, null);
            this.clients = clients;
        }

        @Override
        public ByteBuffer tryAllocate(int bytes) {
            try {
                clients.makeRoomFor(bytes);
            } catch (ApiException e) {
                // Kafka's client only closes the connection.
                refusal = e;
                throw e;
            }
            return super.tryAllocate(bytes);
        }
    }

    interface Attempt<T> {
        T run() throws InterruptedException;
    }

    /** Tries again after retriable errors, for as long as an admin client would. */
    <T> T patiently(String asked, Attempt<T> attempt, Runnable onError) throws InterruptedException {
        long deadlineNanos = System.nanoTime() + patience.toNanos();
        while (true) {
            try {
                return attempt.run();
            } catch (RetriableException e) {
                if (System.nanoTime() - deadlineNanos > 0) {
                    throw new TimeoutException(asked + " didn't answer: " + e.getMessage(), e);
                }
                onError.run();
                Thread.sleep(BACKOFF_MILLIS);
            }
        }
    }

    AbstractResponse ask(Node node, AbstractRequest.Builder<?> request) {
        try {
            if (!NetworkClientUtils.awaitReady(client, node, Time.SYSTEM, TIMEOUT_MILLIS)) {
                throw new IOException("it took too long to connect");
            }
            return NetworkClientUtils.sendAndReceive(
                            client,
                            client.newClientRequest(node.idString(), request, Time.SYSTEM.milliseconds(), true),
                            Time.SYSTEM)
                    .responseBody();
        } catch (IOException e) {
            throw refusal != null ? refusal : new TimeoutException("node " + node.id() + ": " + e.getMessage(), e);
        }
    }

    @Override
    public void close() {
        client.close();
        metrics.close();
    }
}
