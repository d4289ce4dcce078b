package quire.kafka;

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
import quire.kafka.api.produce.unsequenced.UnsequencedWrites;
import quire.kafka.api.query.ActiveProducersApi;
import quire.kafka.api.query.ClusterApis;
import quire.kafka.api.query.EpochEndApi;
import quire.kafka.api.query.ListOffsetsApi;
import quire.kafka.api.query.MetadataApi;
import quire.kafka.api.query.TopicPagesApi;
import quire.kafka.api.queue.ShareApis;
import quire.kafka.auth.AccessPolicy;
import quire.kafka.cluster.PartitionLocator;
import quire.kafka.cluster.UnadvertisedBrokers;
import quire.kafka.compat.BrokerAliases;
import quire.kafka.compat.LeaderChanges;
import quire.kafka.net.ApiRoute;
import quire.kafka.net.ApiRoutes;
import quire.kafka.net.ClientSession;
import quire.kafka.net.HandlerEndpoint;
import quire.kafka.net.KafkaFeatures;
import quire.kafka.net.Loop;
import quire.kafka.net.StaleMetadataDisconnector;
import quire.kafka.quota.Accounts;
import quire.kafka.quota.ConnectionAllowance;
import quire.kafka.spec.ApiSpec;
import quire.security.Tls;

/** The APIs that a node serves, wired to its broker and its loops. It opens no socket and starts no thread. */
public final class FrontEnd {
    final PartitionLocator locator;
    final Accounts accounts;
    final FetchApi fetch;
    final UnsequencedWrites.Factory unsequenced;
    final List<ApiSpec> apis;
    final List<ApiRoute> routes;

    /**
     * @param quorum called on an event loop, so it must not block
     * @param tls null if clients have no logins
     */
    public FrontEnd(
            KafkaConfig config,
            Broker broker,
            List<Loop> loops,
            Supplier<QuorumView> quorum,
            List<ApiSpec> groupApis,
            UnadvertisedBrokers unadvertised,
            @Nullable Tls tls) {
        FrontEndClock clock = loops.getFirst().clock();
        locator = new PartitionLocator(broker, config.frontDoor(), unadvertised, clock);
        accounts = new Accounts(broker, tls != null, loops.getFirst().background(), clock);
        TopicAdmin topics = new TopicAdmin(locator, config);
        fetch = new FetchApi(locator, loops, config.limits().sessionBytes());

        var leaderChanges = new LeaderChanges(broker, clock::nanos);
        broker.listen(leaderChanges);
        loops.getFirst().execute(() -> leaderChanges.keepSampling(loops.getFirst()));
        var aliases = new BrokerAliases(
                leaderChanges, address -> tls == null || tls.folder().showsClientsMapped(address));

        List<ApiSpec> apis = new ArrayList<>(groupApis);
        unsequenced = UnsequencedWrites.start(locator);
        apis.add(ProduceApi.spec(locator, unsequenced));
        apis.add(fetch.spec());
        if (!groupApis.isEmpty()) {
            apis.addAll(new ShareApis(locator, accounts, fetch.allowance()).specs());
        }
        apis.add(MetadataApi.spec(locator, topics, aliases));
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

        this.apis = List.copyOf(apis);
        routes = apis.stream()
                .map(api -> StaleMetadataDisconnector.addTo(routeTo(api, locator), broker))
                .toList();
        broker.listen(fetch);
        broker.listen(new Broker.Listener() {
            @Override
            public void servingStateChanged(ServingState standing) {
                if (!standing.admitsClients()) {
                    loops.forEach(Loop::dismissClients);
                }
            }
        });
    }

    private static ApiRoute routeTo(ApiSpec api, PartitionLocator locator) {
        return switch (api.serving()) {
            case ApiSpec.ByEndpoint own -> ApiRoute.to(api, own.endpoints());
            case ApiSpec.ByHandler handled ->
                ApiRoute.to(api, (_, _) -> new HandlerEndpoint(api, new AccessPolicy(handled, api.audited(), locator)));
        };
    }

    /** Gives each new connection its session, where clients have no logins. */
    public Supplier<ClientSession> trustedSessions() {
        var all = new ApiRoutes(routes);
        return () -> new ClientSession.Trusted(all, new ConnectionAllowance(accounts));
    }
}
