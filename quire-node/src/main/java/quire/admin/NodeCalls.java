package quire.admin;

import java.io.IOException;
import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.ApiVersions;
import org.apache.kafka.clients.ClientUtils;
import org.apache.kafka.clients.DefaultHostResolver;
import org.apache.kafka.clients.ManualMetadataUpdater;
import org.apache.kafka.clients.NetworkClient;
import org.apache.kafka.clients.NetworkClientUtils;
import org.apache.kafka.clients.admin.AdminClientConfig;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.errors.TimeoutException;
import org.apache.kafka.common.metrics.Metrics;
import org.apache.kafka.common.requests.AbstractRequest;
import org.apache.kafka.common.requests.AbstractResponse;
import org.apache.kafka.common.utils.Time;
import org.apache.kafka.common.utils.internals.LogContext;

/** Sends single requests through Kafka's network client, where its other clients can't. */
final class NodeCalls implements AutoCloseable {
    static final int TIMEOUT_MILLIS = 10_000;
    static final int BACKOFF_MILLIS = 200;

    private final Metrics metrics = new Metrics();
    private final NetworkClient client;

    NodeCalls(Map<String, Object> settings) {
        client = ClientUtils.createNetworkClient(
                new AdminClientConfig(settings),
                List.of(),
                String.valueOf(settings.get("client.id")),
                metrics,
                "calls",
                new LogContext(),
                new ApiVersions(),
                Time.SYSTEM,
                1,
                TIMEOUT_MILLIS,
                null,
                new ManualMetadataUpdater(),
                new DefaultHostResolver(),
                null,
                null);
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
            throw new TimeoutException("node " + node.id() + ": " + e.getMessage(), e);
        }
    }

    @Override
    public void close() {
        client.close();
        metrics.close();
    }
}
