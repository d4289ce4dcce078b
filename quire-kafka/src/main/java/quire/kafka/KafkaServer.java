package quire.kafka;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import quire.broker.Broker;
import quire.broker.ServingState;
import quire.kafka.api.admin.AclAdmin;
import quire.kafka.api.admin.ConfigAdmin;
import quire.kafka.api.admin.ConfigListing;
import quire.kafka.api.admin.LogAdmin;
import quire.kafka.api.admin.LoginAdmin;
import quire.kafka.api.admin.PlacementAdmin;
import quire.kafka.api.admin.QuotaAdmin;
import quire.kafka.api.admin.TopicAdmin;
import quire.kafka.api.fetch.FetchApi;
import quire.kafka.api.produce.ProduceApi;
import quire.kafka.api.produce.ProducerIdApi;
import quire.kafka.api.query.ActiveProducersApi;
import quire.kafka.api.query.ClusterApis;
import quire.kafka.api.query.EpochEndApi;
import quire.kafka.api.query.ListOffsetsApi;
import quire.kafka.api.query.MetadataApi;
import quire.kafka.api.query.TopicPagesApi;
import quire.kafka.api.queue.ShareApis;
import quire.kafka.auth.AccessPolicy;
import quire.kafka.auth.SaslGate;
import quire.kafka.cluster.PartitionLocator;
import quire.kafka.cluster.UnadvertisedBrokers;
import quire.kafka.compat.BrokerRenaming;
import quire.kafka.compat.LeaderChanges;
import quire.kafka.net.ApiRoute;
import quire.kafka.net.ApiRoutes;
import quire.kafka.net.ClientPort;
import quire.kafka.net.ClientSession;
import quire.kafka.net.HandlerEndpoint;
import quire.kafka.net.KafkaFeatures;
import quire.kafka.net.Loop;
import quire.kafka.net.StaleMetadataDisconnector;
import quire.kafka.quota.Accounts;
import quire.kafka.quota.ConnectionAllowance;
import quire.kafka.spec.ApiSpec;
import quire.security.Tls;
import quire.security.admission.UnauthenticatedConnection;

/** Serves Kafka clients on behalf of one node. */
public final class KafkaServer implements AutoCloseable {
    private final ClientPort port;
    private final FetchApi fetch;
    private final Accounts accounts;
    private final List<ApiSpec> apis;

    private KafkaServer(ClientPort port, FetchApi fetch, Accounts accounts, List<ApiSpec> apis) {
        this.apis = List.copyOf(apis);
        this.accounts = accounts;
        this.port = port;
        this.fetch = fetch;
    }

    /** For a server that lists no groups. */
    public static KafkaServer start(
            KafkaConfig config, Broker broker, Supplier<QuorumView> quorum, List<ApiSpec> groupApis, @Nullable Tls tls)
            throws IOException {
        return start(config, broker, quorum, groupApis, new UnadvertisedBrokers(System::nanoTime), tls);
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
            List<ApiSpec> groupApis,
            UnadvertisedBrokers unadvertised,
            @Nullable Tls tls)
            throws IOException {
        ClientPort port = new ClientPort(config, broker);
        PartitionLocator locator = new PartitionLocator(broker, config.frontDoor(), unadvertised);
        Accounts accounts =
                new Accounts(broker, tls != null, port.loops().getFirst().background());
        TopicAdmin topics = new TopicAdmin(locator, config);
        FetchApi fetch = new FetchApi(locator, port.loops(), config.limits().sessionBytes());

        var leaderChanges = new LeaderChanges(broker, System::nanoTime);
        broker.listen(leaderChanges);
        var renaming = new BrokerRenaming(
                leaderChanges, address -> tls == null || tls.folder().showsClientsMapped(address));

        List<ApiSpec> apis = new ArrayList<>(groupApis);
        apis.add(ProduceApi.spec(locator, renaming));
        apis.add(fetch.spec());
        if (!groupApis.isEmpty()) {
            apis.addAll(new ShareApis(locator, accounts, fetch.allowance()).specs());
        }
        apis.add(MetadataApi.spec(locator, topics, renaming));
        apis.add(TopicPagesApi.spec(locator));
        apis.add(ProducerIdApi.spec(broker));
        apis.addAll(new ClusterApis(locator, quorum).specs());
        apis.add(new ListOffsetsApi(locator).spec());
        apis.add(new EpochEndApi(locator).spec());
        apis.add(new ActiveProducersApi(locator).spec());
        apis.addAll(new PlacementAdmin(locator).specs());
        apis.add(new ConfigListing(locator).spec());
        apis.add(KafkaFeatures.updateSpec());
        apis.addAll(topics.specs());
        apis.addAll(new ConfigAdmin(locator, config).specs());
        apis.addAll(new LogAdmin(locator).specs());
        apis.addAll(new LoginAdmin(locator).specs());
        apis.addAll(new AclAdmin(locator).specs());
        apis.addAll(new QuotaAdmin(locator).specs());

        List<ApiRoute> routes = apis.stream()
                .map(api -> StaleMetadataDisconnector.addTo(routeTo(api, locator), broker))
                .toList();
        port.open(
                tls == null ? trusting(new ApiRoutes(routes), accounts) : new SaslGate(tls, locator, accounts, routes),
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
        return new KafkaServer(port, fetch, accounts, apis);
    }

    private static ApiRoute routeTo(ApiSpec api, PartitionLocator locator) {
        return switch (api.serving()) {
            case ApiSpec.ByEndpoint own -> ApiRoute.to(api, own.endpoints());
            case ApiSpec.ByHandler handled ->
                ApiRoute.to(api, (_, _) -> new HandlerEndpoint(api, new AccessPolicy(handled, api.audited(), locator)));
        };
    }

    private static ClientSession.Reception trusting(ApiRoutes routes, Accounts accounts) {
        return channel -> {
            UnauthenticatedConnection.on(channel).recognise();
            return new ClientSession.Trusted(routes, new ConnectionAllowance(accounts));
        };
    }

    /** The system chooses one if the settings give 0. */
    public int port() {
        return port.number();
    }

    /** All that it serves, but for the requests that set a connection up. */
    public List<ApiSpec> apis() {
        return apis;
    }

    public Accounts accounts() {
        return accounts;
    }

    public KafkaStats stats() {
        return port.stats(fetch.parkedFetches());
    }

    /** Whether it sends much, and that has lately met a queue in the network. */
    public boolean areRepliesQueued() {
        return port.areRepliesQueued();
    }

    public List<Loop> loops() {
        return port.loops();
    }

    public List<ThreadProgress> progress() {
        return port.progress();
    }

    /** Reads what waits for a debt. Clients retry what a close leaves unanswered, and Java does so in reverse order. */
    public void beginStop() {
        accounts.waiveDebts();
        loops().forEach(Loop::attendAll);
    }

    /** Sends the replies that are already decided, so that leader hints reach clients, and closes within a second. */
    @Override
    public void close() {
        port.close();
    }
}
