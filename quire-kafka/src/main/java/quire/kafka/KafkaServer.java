package quire.kafka;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import quire.broker.Broker;
import quire.broker.ServingState;
import quire.kafka.admin.ConfigAdmin;
import quire.kafka.admin.LogAdmin;
import quire.kafka.admin.TopicAdmin;
import quire.kafka.auth.Lobby;
import quire.kafka.auth.Policy;
import quire.kafka.cluster.Directory;
import quire.kafka.cluster.Omissions;
import quire.kafka.fetch.FetchApi;
import quire.kafka.net.ClientPort;
import quire.kafka.net.Loop;
import quire.kafka.net.Nudge;
import quire.kafka.net.Route;
import quire.kafka.net.Routes;
import quire.kafka.net.Visitor;
import quire.kafka.produce.ProduceApi;
import quire.kafka.produce.ProducerIdApi;
import quire.kafka.query.ClusterApis;
import quire.kafka.query.EpochEndApi;
import quire.kafka.query.ListOffsetsApi;
import quire.kafka.query.MetadataApi;
import quire.kafka.quota.Accounts;
import quire.kafka.quota.ConnectionAllowance;
import quire.security.Tls;
import quire.security.admission.Stranger;

/** Serves Kafka clients on behalf of one node. */
public final class KafkaServer implements AutoCloseable {
    private final ClientPort port;
    private final FetchApi fetch;
    private final Accounts accounts;

    private KafkaServer(ClientPort port, FetchApi fetch, Accounts accounts) {
        this.accounts = accounts;
        this.port = port;
        this.fetch = fetch;
    }

    /** For a server that lists no groups. */
    public static KafkaServer start(
            KafkaConfig config,
            Broker broker,
            Supplier<QuorumView> quorum,
            List<ApiHandler> extraHandlers,
            @Nullable Tls tls)
            throws IOException {
        return start(config, broker, quorum, extraHandlers, new Omissions(System::nanoTime), tls);
    }

    /**
     * @param quorum called on an event loop, so it must not block
     * @param tls null to serve everybody, in the clear and without a login
     * @throws IOException with a one-line message, if the port can't be bound
     */
    public static KafkaServer start(
            KafkaConfig config,
            Broker broker,
            Supplier<QuorumView> quorum,
            List<ApiHandler> extraHandlers,
            Omissions omissions,
            @Nullable Tls tls)
            throws IOException {
        ClientPort port = new ClientPort(config, broker);
        Directory directory = new Directory(broker, config.frontDoor(), omissions);
        Accounts accounts = new Accounts(broker, port.loops().getFirst().background());
        TopicAdmin topics = new TopicAdmin(directory, config);
        FetchApi fetch = new FetchApi(directory, port.loops(), config.limits().memoryBytes());

        List<ApiHandler> handlers = new ArrayList<>(extraHandlers);
        handlers.add(ProducerIdApi.handler(broker));
        handlers.addAll(new ClusterApis(directory, quorum).handlers());
        handlers.add(new ListOffsetsApi(directory).handler());
        handlers.add(new EpochEndApi(directory).handler());
        handlers.addAll(topics.handlers());
        handlers.addAll(new ConfigAdmin(directory, config).handlers());
        handlers.addAll(new LogAdmin(directory).handlers());
        List<Route> routes = Policy.guard(
                        List.of(ProduceApi.route(directory), fetch.route(), MetadataApi.route(directory, topics)),
                        handlers)
                .stream()
                .map(route -> Nudge.addTo(route, broker))
                .toList();
        port.open(
                tls == null ? trusting(new Routes(routes), accounts) : new Lobby(tls, directory, accounts, routes),
                tls);
        broker.listen(fetch);
        broker.listen(new Broker.Listener() {
            @Override
            public void servingStateChanged(ServingState standing) {
                if (!standing.admitsClients()) {
                    port.dismissClients();
                }
            }
        });
        return new KafkaServer(port, fetch, accounts);
    }

    private static Visitor.Reception trusting(Routes routes, Accounts accounts) {
        return channel -> {
            Stranger.on(channel).recognise();
            return new Visitor.Trusted(routes, new ConnectionAllowance(accounts));
        };
    }

    /** The system chooses one if the settings give 0. */
    public int port() {
        return port.number();
    }

    public Accounts accounts() {
        return accounts;
    }

    public KafkaStats stats() {
        return port.stats(fetch.parkedFetches());
    }

    public List<Loop> loops() {
        return port.loops();
    }

    public List<Progress> progress() {
        return port.progress();
    }

    /** Sends the replies that are already decided, so that leader hints reach clients, and closes within a second. */
    @Override
    public void close() {
        port.close();
    }
}
