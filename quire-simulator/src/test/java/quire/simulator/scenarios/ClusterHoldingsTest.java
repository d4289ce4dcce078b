package quire.simulator.scenarios;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import quire.controller.placement.PoolLayout;
import quire.feature.quotas.GroupHoldings;
import quire.feature.quotas.Held;
import quire.feature.quotas.HoldingsExchange;
import quire.feature.quotas.QuotaMessage;
import quire.model.metadata.Quota;
import quire.model.metadata.Tenant;
import quire.model.metadata.TenantCommand;
import quire.model.metadata.Topic;
import quire.simulator.SimulatedCluster;
import quire.simulator.SimulatedNode;
import quire.simulator.SimulatedPartition;

/** What six nodes know of the members that one tenant's groups have on each other. */
class ClusterHoldingsTest {
    private static final String TENANT = "acme";

    private final SimulatedCluster cluster = SimulatedCluster.withNodes(6)
            .pool(new PoolLayout.PerNode(1, 0, 6, 4))
            .start();
    private final List<SimulatedPartition> shards = cluster.createTopic(Topic.GROUPS, 6, Map.of());
    private final List<GroupHoldings> holdings = new ArrayList<>();
    private final SimulatedNode last = cluster.nodes().getLast();
    private boolean isSettled = true;
    private boolean isLoaded = true;

    ClusterHoldingsTest() {
        cluster.nodes().forEach(node -> holdings.add(connect(node)));
        cluster.createPartition("acme.orders");
        cluster.healAndSettle();
        limitTo(1000);
    }

    @ParameterizedTest
    @ValueSource(longs = {1, 7, 1500})
    void skewedJoinsFillTheQuotaToWithinAHundredth(long limit) {
        limitTo(limit);
        var random = new Random(limit);
        long admitted = 0;
        for (int join = 0; join < limit + 200; join++) {
            GroupHoldings node = holdings.get(Math.min(random.nextInt(6), random.nextInt(6)));
            if (node.here(TENANT).members() + node.elsewhere(TENANT).members() < limit) {
                add(node, 1);
                admitted++;
            }
            cluster.runFor(ofMillis(20));
        }

        assertThat(admitted).isBetween(limit, limit + limit / 100);
    }

    @Test
    void nothingIsSaidOfATenantThatIsFarFromItsQuotaUntilThatIsLowered() {
        var messages = new AtomicInteger();
        cluster.network().hold(sent -> sent.message() instanceof QuotaMessage && messages.incrementAndGet() < 0);
        holdings.forEach(node -> add(node, 80));
        cluster.runFor(ofSeconds(5));
        assertThat(messages).hasValue(0);

        limitTo(400);
        assertThat(knownAtFirst()).isEqualTo(400);

        messages.set(0);
        cluster.runFor(ofSeconds(30));
        assertThat(messages).hasValue(0);
    }

    @Test
    void aDeadNodesGroupsCeaseToCountIfTheNextLeaderFindsNone() {
        fillLast();
        last.kill();
        cluster.runFor(ofSeconds(5));

        assertThat(knownAtFirst()).isZero();
    }

    @Test
    void aDeadNodesGroupsCountForAsLongAsOthersNeedToLoadThem() {
        fillLast();
        isLoaded = false;
        last.kill();
        cluster.runFor(ofSeconds(2));

        assertThat(knownAtFirst()).isEqualTo(1000);
    }

    @Test
    void aDeadNodesGroupsCountUntilAnotherHasLoadedThem() {
        var isLoaded = new AtomicBoolean();
        SimulatedCluster pooled = SimulatedCluster.withNodes(4).pool(1, 1).start();
        List<GroupHoldings> others = killCoordinatorOfTenGroups(pooled, isLoaded);

        pooled.runFor(ofSeconds(10));
        assertThat(others).allMatch(other -> other.elsewhere(TENANT).groups() == 10);

        isLoaded.set(true);
        pooled.runFor(ofSeconds(2));
        assertThat(others).allMatch(other -> other.elsewhere(TENANT).groups() == 0);
    }

    @Test
    void aDeadNodesGroupsCountHoweverLongTheirLoadingTakes() {
        SimulatedCluster pooled = SimulatedCluster.withNodes(4).pool(1, 1).start();
        List<GroupHoldings> others = killCoordinatorOfTenGroups(pooled, new AtomicBoolean());

        pooled.runFor(ofSeconds(60));

        assertThat(others).allMatch(other -> other.elsewhere(TENANT).groups() == 10);
    }

    @Test
    void beforeTheFinalisationADeadNodesGroupsCountUntilAnotherHasLoadedThemToo() {
        var isLoaded = new AtomicBoolean();
        SimulatedCluster pooled =
                SimulatedCluster.withNodes(4).pool(1, 1).unfinalisedAt(2).start();
        List<GroupHoldings> others = killCoordinatorOfTenGroups(pooled, isLoaded);

        pooled.runFor(ofSeconds(60));
        assertThat(others).allMatch(other -> other.elsewhere(TENANT).groups() == 10);

        isLoaded.set(true);
        pooled.runFor(ofSeconds(2));
        assertThat(others).allMatch(other -> other.elsewhere(TENANT).groups() == 0);
    }

    @Test
    void groupsThatAreBeingLoadedCountOnce() {
        fillLast();
        SimulatedPartition shard = shardOf(last);
        isLoaded = false;
        last.kill();
        shard.awaitLeaderOtherThan(last);

        for (int part = 0; part < 4; part++) {
            holdings.get(cluster.nodes().indexOf(shard.leader())).add(TENANT, shard.journal(), new Held(0, 250, 0));
            cluster.runFor(ofSeconds(1));
            assertThat(totalsKnownToRunningNodes()).containsOnly(1000L);
        }
        isLoaded = true;
        cluster.runFor(ofSeconds(2));
        assertThat(totalsKnownToRunningNodes()).containsOnly(1000L);
    }

    /** As after a failed write, or when it has lost its followers. */
    @Test
    void groupsThatTheirLeaderHasLetGoOfCountUntilItHasLoadedAgain() {
        fillLast();
        isLoaded = false;
        add(holdings.getLast(), -1000);
        cluster.runFor(ofSeconds(40));
        assertThat(totalsKnownToRunningNodes()).containsOnly(1000L);

        add(holdings.getLast(), 900);
        cluster.runFor(ofSeconds(1));
        isLoaded = true;
        cluster.runFor(ofSeconds(1));
        assertThat(totalsKnownToRunningNodes()).containsOnly(900L);
    }

    @Test
    void aNodeThatStartsIsToldOfAJournalThatNobodyHasLoaded() {
        fillLast();
        isLoaded = false;
        last.kill();
        cluster.runFor(ofSeconds(5));
        last.start();
        GroupHoldings fresh = connect(last);
        cluster.runFor(ofSeconds(40));

        assertThat(fresh.elsewhere(TENANT).members()).isEqualTo(1000);
    }

    @Test
    void roomIsKeptForWhatADeadNodeHadNotAnnounced() {
        add(holdings.getLast(), 80);
        isLoaded = false;
        last.kill();
        cluster.runFor(ofSeconds(40));
        assertThat(knownAtFirst() + holdings.getFirst().reservedOf(1000)).isBetween(80L, 100L);

        isLoaded = true;
        cluster.runFor(ofSeconds(2));
        assertThat(holdings.getFirst().reservedOf(1000)).isZero();
    }

    private List<Long> totalsKnownToRunningNodes() {
        return cluster.nodes().stream()
                .filter(SimulatedNode::isRunning)
                .map(node -> holdings.get(cluster.nodes().indexOf(node)))
                .map(node ->
                        node.here(TENANT).members() + node.elsewhere(TENANT).members())
                .toList();
    }

    /** Returns the other nodes' holdings. */
    private List<GroupHoldings> killCoordinatorOfTenGroups(SimulatedCluster pooled, AtomicBoolean isLoaded) {
        SimulatedPartition shard = pooled.createPartition(Topic.GROUPS);
        SimulatedNode coordinator = shard.leader();
        pooled.administer(new TenantCommand.SetQuotas(Tenant.DEFAULTS, Map.of(Quota.GROUPS, 10L)));
        List<GroupHoldings> others = pooled.nodes().stream()
                .filter(node -> node != coordinator)
                .map(this::connect)
                .toList();
        connect(coordinator).add(TENANT, shard.journal(), new Held(10, 0, 0));
        pooled.runFor(ofSeconds(2));
        pooled.nodes()
                .forEach(node -> node.broker().service(HoldingsExchange.class).followLoading(_ -> isLoaded.get()));
        if (others.getFirst().elsewhere(TENANT).groups() != 10) {
            throw new IllegalStateException("the groups weren't announced");
        }
        coordinator.kill();
        return others;
    }

    @Test
    void aRestartedNodeIsToldAgain() {
        add(holdings.getFirst(), 900);
        cluster.runFor(ofSeconds(1));
        last.restart();
        GroupHoldings fresh = connect(last);
        cluster.runFor(ofSeconds(8));

        assertThat(fresh.elsewhere(TENANT).members()).isEqualTo(900);
    }

    @Test
    void aCountIsExactAndCorrectsWhatWasAnnounced() {
        fillLast();
        add(holdings.getLast(), -1);
        cluster.runFor(ofSeconds(1));
        assertThat(knownAtFirst()).isEqualTo(1000);

        assertThat(countAtFirst()).isEqualTo(999);
        cluster.runFor(ofSeconds(1));
        assertThat(knownAtFirst()).isEqualTo(999);
    }

    @Test
    void aCountLeavesOutANodeThatIsUnsettledOrBehindOrSilent() {
        fillLast();
        isSettled = false;
        assertThat(countAtFirst()).isZero();
        isSettled = true;
        assertThat(countAtFirst()).isEqualTo(1000);

        var questions = cluster.network().hold(sent -> sent.message() instanceof QuotaMessage);
        assertThat(countAtFirst()).isZero();
        questions.close();

        cluster.network().holdMetadataFor(last);
        cluster.administer(new TenantCommand.SetQuotas(TENANT, Map.of(Quota.GROUPS, 1L)));
        cluster.await(cluster.nodes().getFirst().broker().sync());
        assertThat(countAtFirst()).isZero();
    }

    private void add(GroupHoldings node, long members) {
        node.add(TENANT, shardOf(cluster.nodes().get(holdings.indexOf(node))).journal(), new Held(0, members, 0));
    }

    private SimulatedPartition shardOf(SimulatedNode leader) {
        return shards.stream()
                .filter(shard -> shard.leader() == leader)
                .findFirst()
                .orElseThrow();
    }

    private void fillLast() {
        add(holdings.getLast(), 1000);
        cluster.runFor(ofSeconds(1));
        assertThat(knownAtFirst()).isEqualTo(1000);
    }

    private long knownAtFirst() {
        return holdings.getFirst().elsewhere(TENANT).members();
    }

    private long countAtFirst() {
        return cluster.await(holdings.getFirst().countElsewhere(TENANT)).members();
    }

    private void limitTo(long members) {
        cluster.administer(new TenantCommand.SetQuotas(TENANT, Map.of(Quota.GROUP_MEMBERS, members)));
        cluster.runFor(ofSeconds(1));
    }

    private GroupHoldings connect(SimulatedNode node) {
        var own = new GroupHoldings(node.broker().cluster().catalog().tenants());
        node.broker().service(HoldingsExchange.class).connect(own, _ -> isSettled);
        node.broker().service(HoldingsExchange.class).followLoading(_ -> isLoaded);
        return own;
    }
}
