package quire.bench.load;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.within;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import quire.bench.wire.Cluster;

class LayoutTest {
    private final Workload workload = new Workload();

    @Test
    void theStandardWorkloadHas30000TenantsAnd3PercentQuietTraffic() {
        var layout = layout();

        assertThat(layout.topics())
                .hasSize(30_000)
                .allMatch(topic -> topic.partitions() == 5 && topic.name().endsWith(".bench"));
        var hot = layout.clients().stream()
                .filter(client -> client.kind() == Kind.HOT)
                .toList();
        assertThat(hot.stream().mapToInt(client -> client.partitions().size()).sum())
                .isEqualTo(300);
        assertThat(hot.stream().mapToDouble(layout::share).sum()).isCloseTo(0.97, within(1e-9));
        assertThat(layout.share(0) / layout.share(9)).isCloseTo(10, within(1e-9));
        assertThat(layout.clients()).hasSize(workload.connections / 2 + workload.stockTenants);
    }

    @Test
    void shardsCoverEveryPartitionOnceAndShareTheTrafficAboutEqually() {
        workload.partitions = 10_003;
        List<Integer> covered = new ArrayList<>();
        double total = 0;
        for (int shard = 0; shard < 6; shard++) {
            workload.shard = shard + "/6";
            var layout = layout();
            layout.clients().forEach(client -> covered.addAll(client.partitions()));
            double share = layout.clients().stream().mapToDouble(layout::share).sum();
            assertThat(share).isCloseTo(1.0 / 6, within(0.005));
            total += share;
        }

        assertThat(covered.stream().sorted().toList())
                .isEqualTo(IntStream.range(0, 10_003).boxed().toList());
        assertThat(total).isCloseTo(1, within(1e-9));
    }

    private Layout layout() {
        return new Layout(workload, Duration.ofSeconds(60));
    }

    @ParameterizedTest
    @CsvSource({"true,", "true,PT10S", "false,PT10S"})
    void noShardSharesATenantThatMustHaveItsOwnConnections(boolean ownConnections, @Nullable Duration hotPeriod) {
        workload.partitions = 10_003;
        workload.ownConnections = ownConnections;
        workload.hotPeriod = hotPeriod;
        List<Integer> covered = new ArrayList<>();

        for (int shard = 0; shard < 3; shard++) {
            workload.shard = shard + "/3";
            var layout = layout();
            for (var client : layout.clients()) {
                covered.addAll(client.partitions());
                var tenants = client.partitions().stream()
                        .map(layout::tenantOf)
                        .distinct()
                        .toList();
                if (ownConnections
                        || (layout.rotation() instanceof HotRotation rotation
                                && tenants.stream().anyMatch(rotation::takesTurns))) {
                    assertThat(tenants).hasSize(1);
                    assertThat(client.partitions())
                            .hasSize(layout.topic(tenants.getFirst()).partitions());
                }
            }
        }

        assertThat(covered.stream().sorted().toList())
                .isEqualTo(IntStream.range(0, 10_003).boxed().toList());
    }

    @Test
    void whenTheHotSetMovesAllTopicsLookAlike() {
        workload.hotPeriod = Duration.ofSeconds(10);

        assertThat(layout().topics())
                .hasSize(30_000)
                .allMatch(topic -> topic.name().matches("tenant\\d+\\.bench"))
                .allMatch(topic -> topic.equals(new Cluster.Topic(topic.name(), 5, workload.quietRetention)));
    }

    @Test
    void aRunThatWouldRunOutOfNewTenantsIsRefused() {
        workload.partitions = 1_000;
        workload.hotPeriod = Duration.ofSeconds(10);

        assertThatThrownBy(this::layout).hasMessageContaining("needs 360 tenants");
    }

    @Test
    void aHotTenantOnTheStockClientSharesNoThread() {
        workload.partitions = 100;
        workload.tenants = 100;
        workload.hotPartitions = 1;
        workload.stockHot = true;
        var layout = layout();

        var threads = layout.clientsByThread();

        assertThat(threads).hasSize(workload.threads + 1);
        assertThat(threads.getLast())
                .containsExactly(new Layout.ClientPlan(Kind.HOT, List.of(0)))
                .allMatch(layout::usesStockClient);
        assertThat(threads.stream().flatMap(List::stream)).containsExactlyInAnyOrderElementsOf(layout.clients());
    }

    @Test
    void clientsThatSurgeShareNoThreadWithQuietTenants() {
        workload.partitions = 1_000;
        workload.hotPartitions = 30;
        workload.threads = 4;
        workload.surge = 3;
        var layout = layout();

        var threads = layout.clientsByThread();

        assertThat(threads)
                .allSatisfy(thread -> assertThat(thread.stream()
                                .map(client -> client.kind() == Kind.HOT)
                                .distinct())
                        .hasSize(1));
        assertThat(threads.stream().flatMap(List::stream)).containsExactlyInAnyOrderElementsOf(layout.clients());
    }

    @Test
    void evenTrafficHasNoHotPartitions() {
        workload.partitions = 1_000;
        workload.evenBatch = 16;
        var layout = layout();

        assertThat(layout.clients()).noneMatch(client -> client.kind() == Kind.HOT);
        assertThat(layout.share(0)).isEqualTo(layout.share(999)).isEqualTo(0.001);
    }
}
