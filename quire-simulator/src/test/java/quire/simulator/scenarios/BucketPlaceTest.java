package quire.simulator.scenarios;

import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import quire.feature.tiering.bucket.BucketService;
import quire.feature.tiering.state.Tiers;
import quire.model.metadata.AdminCommand;
import quire.model.metadata.Build;
import quire.model.metadata.NodeCondition;
import quire.simulator.SimulatedCluster;
import quire.simulator.SimulatedNode;
import quire.simulator.SimulatedPartition;
import quire.spi.BucketSettings;

/** Nodes whose settings name no bucket, or another place than their cluster's. Version 3 can't record that there is one. */
class BucketPlaceTest {
    private static final BucketSettings SETTINGS = new BucketSettings(500, 1000, 16 << 10, 2 << 10, 1 << 20, 600_000);
    private static final String TYPO = "prodution/";

    private static SimulatedCluster start(int version) {
        var blueprint = SimulatedCluster.withNodes(3).bucket(SETTINGS);
        SimulatedCluster cluster = (version == 3 ? blueprint.unfinalisedAt(3) : blueprint).start();
        cluster.giveNewNodes(Build.THIS);
        for (SimulatedNode node : cluster.nodes()) {
            node.install(Build.THIS);
            node.restart();
        }
        cluster.healAndSettle();
        assertThat(cluster.clusterVersion()).isEqualTo(version);
        return cluster;
    }

    private static List<String> warningsOf(SimulatedNode node) {
        return node.broker().status().warnings();
    }

    private static boolean mayWrite(SimulatedNode node) {
        return node.broker().service(BucketService.class).mayWrite();
    }

    private static long localStartOf(SimulatedCluster cluster, SimulatedPartition partition) {
        return cluster.bucketWatch()
                .stateAt(partition.leader(), partition.journal())
                .localStart(partition.id());
    }

    private static void restartWithoutBucket(SimulatedNode node) {
        node.isGivenTheBucket = false;
        node.restart();
    }

    @ParameterizedTest
    @ValueSource(ints = {3, 4})
    void newControllersClaimNoSecondPrefix(int version) {
        SimulatedCluster cluster = start(version);
        cluster.runFor(ofSeconds(5));
        List<SimulatedNode> added = Stream.generate(cluster::addNode).limit(3).toList();
        for (SimulatedNode node : added) {
            node.bucketPrefix = TYPO;
            node.restart();
        }
        cluster.runFor(ofSeconds(5));

        cluster.administer(new AdminCommand.SetControllers(List.of(0, 3, 4)));
        cluster.runUntil(() -> added.getFirst().isController(), ofSeconds(30));
        cluster.runFor(ofSeconds(30));

        assertThat(added)
                .noneMatch(BucketPlaceTest::mayWrite)
                .noneMatch(node -> warningsOf(node).isEmpty());
        assertThat(cluster.bucket().objects().keySet()).noneMatch(key -> key.startsWith(TYPO + "owner/"));
        assertThat(cluster.nodes().subList(0, 3)).allMatch(BucketPlaceTest::mayWrite);
    }

    @Test
    void aClusterWithTopicsKeepsItsPlaceThoughNoReplicaHasUploadedAnything() {
        SimulatedCluster cluster = start(4);
        cluster.createPartition("shop.orders");
        cluster.runFor(ofSeconds(5));
        cluster.compactControllers();

        moveAll(cluster);

        assertThat(cluster.nodes())
                .allMatch(node -> !mayWrite(node) && warningsOf(node).toString().contains("under another prefix"));
    }

    @Test
    void aClusterThatHasNeverHadATopicCanBeGivenAnotherPlace() {
        SimulatedCluster cluster = start(4);
        cluster.runFor(ofSeconds(5));

        moveAll(cluster);

        assertThat(cluster.nodes())
                .allMatch(node -> mayWrite(node) && warningsOf(node).isEmpty());
    }

    @Test
    @ExpectedToFail(
            value = "The copy holds the marks of the nodes' present runs",
            withExceptions = AssertionError.class)
    void aNodeThatIsRestartedOnACopyOfTheLiveBucketPutsNothingOnlyThere() {
        SimulatedCluster cluster = start(4);
        SimulatedPartition orders = cluster.createPartition("shop.orders");
        orders.fill(20);
        cluster.runUntil(() -> localStartOf(cluster, orders) == 20, ofSeconds(30));
        Map<String, byte[]> objects = cluster.bucket().objects();
        Map.copyOf(objects).forEach((key, bytes) -> objects.put("copy/" + key, bytes));
        SimulatedNode odd = orders.leader();

        odd.bucketPrefix = "copy/";
        odd.restart();
        cluster.runFor(ofSeconds(30));
        orders.fill(20);
        cluster.runFor(ofSeconds(30));

        assertThat(cluster.bucketWatch()
                        .extentsOf(cluster.bucketWatch()
                                .stateAt(orders.leader(), orders.journal())
                                .machine(Tiers.TYPE)
                                .map()))
                .allMatch(extent -> objects.containsKey(extent.place().object().key()));
    }

    private static void moveAll(SimulatedCluster cluster) {
        for (SimulatedNode node : cluster.nodes()) {
            node.bucketPrefix = TYPO;
            node.restart();
        }
        cluster.runFor(ofSeconds(30));
    }

    @ParameterizedTest
    @ValueSource(ints = {3, 4})
    void aNodeThatHasLostItsSettingsSaysSoAndItsJournalsEvictNoMore(int version) {
        SimulatedCluster cluster = start(version);
        SimulatedPartition orders = cluster.createPartition("shop.orders");
        orders.fill(20);
        cluster.runUntil(() -> localStartOf(cluster, orders) == 20, ofSeconds(30));
        SimulatedNode odd = orders.followers().getFirst();

        restartWithoutBucket(odd);
        cluster.runFor(ofSeconds(5));
        orders.fill(20);
        cluster.runFor(ofSeconds(30));

        assertThat(warningsOf(odd)).anyMatch(warning -> warning.contains("has no bucket.name"));
        assertThat(cluster.nodes())
                .anyMatch(node -> warningsOf(node).toString().contains("nodes [" + odd.id() + "] run without"));
        assertThat(localStartOf(cluster, orders)).isEqualTo(20);

        odd.isGivenTheBucket = true;
        odd.restart();
        cluster.runUntil(() -> localStartOf(cluster, orders) == 40, ofSeconds(30));
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aReplicaThatIsLostOrWentDownWithoutTheBucketHoldsUpNoEviction(boolean isLost) {
        SimulatedCluster cluster = start(4);
        SimulatedPartition orders = cluster.createPartition("shop.orders");
        SimulatedNode gone = orders.followers().getFirst();
        if (!isLost) {
            restartWithoutBucket(gone);
            cluster.runFor(ofSeconds(10));
        }
        gone.kill();
        cluster.runFor(ofSeconds(10));
        if (isLost) {
            gone.declareLost();
        }
        cluster.runFor(ofSeconds(10));

        orders.fill(20);
        cluster.runFor(ofSeconds(30));

        assertThat(localStartOf(cluster, orders)).isEqualTo(20);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aNodeWithoutTheClustersPlaceLeadsNothing(boolean hasAnother) {
        SimulatedCluster cluster = start(4);
        SimulatedPartition orders = cluster.createPartition("shop.orders");
        List<String> written = orders.fill(20);
        cluster.runUntil(() -> localStartOf(cluster, orders) == 20, ofSeconds(30));
        SimulatedNode odd = orders.leader();

        odd.isGivenTheBucket = hasAnother;
        odd.bucketPrefix = TYPO;
        odd.restart();
        cluster.runFor(ofSeconds(60));

        assertThat(odd.condition()).isEqualTo(NodeCondition.NO_BUCKET);
        assertThat(odd.journalsLed()).isZero();
        assertThat(orders.inSync()).contains(odd);
        assertThat(orders.consumeAll()).isEqualTo(written);
    }

    @Test
    void everySearchOfEvictedMessagesFailsAtOnceOnANodeWithoutABucket() {
        SimulatedCluster cluster = start(3);
        SimulatedPartition orders = cluster.createPartition("shop.orders");
        orders.fill(20);
        cluster.runUntil(() -> localStartOf(cluster, orders) == 20, ofSeconds(30));

        cluster.nodes().forEach(BucketPlaceTest::restartWithoutBucket);
        cluster.runFor(ofSeconds(20));

        var answers = IntStream.range(0, 3)
                .mapToObj(_ -> orders.findTimestampVia(orders.leader(), 0, 1))
                .toList();
        cluster.runFor(ofSeconds(1));
        assertThat(answers).allMatch(answer -> answer.isCompletedExceptionally());
        assertThat(warningsOf(orders.leader())).anyMatch(warning -> warning.contains("couldn't read messages"));
    }

    @Test
    void aLeaderWithoutABucketFreesNothingThatTheLastBackupNeeds() {
        SimulatedCluster cluster = start(3);
        SimulatedPartition prices = cluster.createTopic(
                        "shop.prices", 1, Map.of("cleanup.policy", "compact", "min.compaction.lag.ms", "3600000"))
                .getFirst();
        SimulatedPartition orders = cluster.createPartition("shop.orders");
        orders.fill(1);
        Stream.of("tea=1", "tea=2", "jam=3")
                .forEach(text -> prices.produce(text).awaitAcknowledged());
        int first = prices.journal();
        long pieceId = prices.route().pieceId();
        SimulatedNode saver = prices.leader();
        prices.moveTo(orders.journal());
        cluster.runFor(ofSeconds(10));
        SimulatedNode odd = prices.leader();
        assertThat(odd).isNotEqualTo(saver);
        restartWithoutBucket(odd);
        cluster.runFor(ofSeconds(10));
        cluster.awaitPreferredLeaders();
        assertThat(cluster.bucketWatch().stateAt(saver, first).partition(pieceId))
                .isNotNull();

        cluster.administer(new AdminCommand.ConfigureTopic(
                prices.topic().number(),
                Map.of("min.compaction.lag.ms", "0", "max.compaction.lag.ms", "10"),
                List.of()));
        cluster.runFor(ofSeconds(30));

        assertThat(prices.leader()).isEqualTo(odd);
        assertThat(prices.readRecords()).hasSize(2);
        assertThat(cluster.bucketWatch().stateAt(saver, first).partition(pieceId))
                .isNotNull()
                .matches(piece -> piece.startOffset() == 0);

        odd.isGivenTheBucket = true;
        odd.restart();
        cluster.runUntil(() -> cluster.bucketWatch().stateAt(saver, first).partition(pieceId) == null, ofSeconds(60));
    }

    @Test
    @ExpectedToFail(value = "That waits for cluster version 4", withExceptions = AssertionError.class)
    void beforeTheUpgradeIsFinalisedANodeWithoutTheBucketLeadsNothingEither() {
        SimulatedCluster cluster = start(3);
        SimulatedPartition orders = cluster.createPartition("shop.orders");
        orders.fill(20);
        cluster.runUntil(() -> localStartOf(cluster, orders) == 20, ofSeconds(30));
        SimulatedNode odd = orders.leader();

        restartWithoutBucket(odd);
        cluster.runFor(ofSeconds(60));

        assertThat(odd.journalsLed()).isZero();
    }
}
