package quire.system;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.serialization.ByteArraySerializer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import quire.bench.Bench;
import quire.bench.BenchOptions;
import quire.bench.BenchProgress;
import quire.bench.report.BenchReport;
import quire.bench.report.Second;

/** The load generator against real nodes. It asks for right answers only, never for speed. */
class BenchTest {
    @RegisterExtension
    static final TestCluster cluster = TestCluster.ofNodes(3);

    @Test
    void everyMessageIsVerifiedThroughANodesDeathAndAgainOnTheSameTopics() {
        BenchReport first = run(cluster.node(2)::kill, "--topic=failover", "--touch-all");
        cluster.startStopped();
        cluster.awaitReady();
        BenchReport second = run(() -> {}, "--topic=failover");

        assertThat(first.clean()).as(first.summary()).isTrue();
        assertThat(first.result().errors()).containsKey("fetch: connection lost");
        assertThat(first.setup().topicsCreated()).isEqualTo(40);
        assertThat(second.clean()).as(second.summary()).isTrue();
        assertThat(second.setup().topicsCreated()).isZero();
        assertThat(second.verdict().acknowledged()).isGreaterThan(1_000);
    }

    @Test
    void aMessageThatItDidNotWriteFailsTheRun() {
        try (var intruder =
                new KafkaProducer<>(cluster.clientSettings(), new ByteArraySerializer(), new ByteArraySerializer())) {
            Runnable intrude = () -> {
                intruder.send(new ProducerRecord<>("hot0.intruded", 0, null, new byte[1024]));
                intruder.flush();
            };

            BenchReport report = run(intrude, "--topic=intruded");

            assertThat(report.verdict().corrupt()).isEqualTo(1);
            assertThat(report.verdict().lost()).isZero();
            assertThat(report.clean()).isFalse();
        }
    }

    @Test
    void everyMessageIsVerifiedWhileTheHotSetMovesAmongTenantsOnTheirOwnConnections() {
        BenchReport report = run(() -> {}, "--topic=turns", "--hot-period=1s", "--hot-crowd=8", "--own-connections");

        assertThat(report.clean()).as(report.summary()).isTrue();
        assertThat(report.result().hot().ackMs().count()).isBetween(1_700L, 2_200L);
        assertThat(report.result().quiet().ackMs().count()).isBetween(25L, 100L);
        // 36 tenants aren't on the stock client. Each has a producer and a consumer for one to three leaders.
        assertThat(report.setup().connections()).isBetween(2 * 36, 6 * 36);
        assertThat(report.quietLeaders().tenants()).isEqualTo(36 - 8);
        assertThat(report.quietLeaders().mean()).isBetween(1.0, 3.0);
    }

    @Test
    void sideLoadsRunBesideTheWorkload() {
        BenchReport report = run(
                () -> {},
                "--topic=sides",
                "--touch-all",
                "--groups=20",
                "--idle-groups=10",
                "--commit-interval=1s",
                "--producer-churn=20",
                "--monitor=1s",
                "--backlog-readers=10",
                "--neighbour=replay",
                "--neighbour-backlog=1",
                "--neighbour-partitions=2",
                "--neighbour-clients=1");

        assertThat(report.clean()).as(report.summary()).isTrue();
        assertThat(report.sideLoads())
                .hasSize(6)
                .allSatisfy((name, side) ->
                        assertThat(side.waitMs().count()).as(name).isPositive());
        // Five of each protocol.
        assertThat(Objects.requireNonNull(report.sideLoads().get("idleGroups")).counts())
                .hasEntrySatisfying("joins", joins -> assertThat(joins).isGreaterThanOrEqualTo(10))
                .hasEntrySatisfying("polls", polls -> assertThat(polls).isPositive());
    }

    @Test
    void eachShardHasGroupsOfItsOwn() throws Exception {
        for (String shard : List.of("0/2", "1/2")) {
            BenchReport report = run(
                    () -> {},
                    "--topic=sharded",
                    "--shard=" + shard,
                    "--groups=3",
                    "--idle-groups=4",
                    "--commit-interval=1s");
            assertThat(report.clean()).as(report.summary()).isTrue();
        }

        assertThat(cluster.admin().listGroups().all().get())
                .filteredOn(group -> group.groupId().contains(".sharded"))
                .hasSize(2 * (3 + 4));
    }

    /** Runs a small workload, and {@code event} after its first second. */
    private static BenchReport run(Runnable event, String... more) {
        var common = Stream.of(
                "--bootstrap=" + cluster.bootstrap(),
                "--partitions=200",
                "--hot-partitions=20",
                "--hot-retention=1h",
                "--rate=500",
                "--warmup=0",
                "--duration=4");
        return Bench.run(
                BenchOptions.parse(Stream.concat(common, Stream.of(more)).toArray(String[]::new)), new BenchProgress() {
                    @Override
                    public void note(String message) {}

                    @Override
                    public void second(Second second) {
                        if (second.second() == 1) {
                            event.run();
                        }
                    }
                });
    }
}
