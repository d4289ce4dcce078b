package quire.bench.load;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class LayoutTest {
    private final Workload workload = new Workload();

    @Test
    void theStandardWorkloadHas30000TenantsAnd3PercentQuietTraffic() {
        var layout = new Layout(workload);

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
            var layout = new Layout(workload);
            layout.clients().forEach(client -> covered.addAll(client.partitions()));
            double share = layout.clients().stream().mapToDouble(layout::share).sum();
            assertThat(share).isCloseTo(1.0 / 6, within(0.005));
            total += share;
        }

        assertThat(covered.stream().sorted().toList())
                .isEqualTo(IntStream.range(0, 10_003).boxed().toList());
        assertThat(total).isCloseTo(1, within(1e-9));
    }

    @Test
    void evenTrafficHasNoHotPartitions() {
        workload.partitions = 1_000;
        workload.evenBatch = 16;
        var layout = new Layout(workload);

        assertThat(layout.clients()).noneMatch(client -> client.kind() == Kind.HOT);
        assertThat(layout.share(0)).isEqualTo(layout.share(999)).isEqualTo(0.001);
    }
}
