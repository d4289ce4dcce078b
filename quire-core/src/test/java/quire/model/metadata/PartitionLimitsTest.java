package quire.model.metadata;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;

class PartitionLimitsTest {
    private static final Topology WITH_A_JOURNAL = new Topology(
            new TreeMap<>(),
            List.of(new JournalRow(0, 1, 1, 1, List.of(1, 2, 3), List.of(), JournalRow.NOBODY, 0, JournalKind.QUIET)));

    @Test
    void aClusterTakesTenMillionPartitionsAndNoMore() {
        assertThat(check(0, 10, new PartitionLimits.Counts(999_999, 9_999_990)).isOk())
                .isTrue();
        assertThat(check(0, 11, new PartitionLimits.Counts(999_999, 9_999_990)).message())
                .contains("at most 10000000 partitions");
    }

    @Test
    void aClusterWithAllTheTopicsThatItMayHaveStillLetsThemGrow() {
        var full = new PartitionLimits.Counts(1_500_000, 1_500_000);

        assertThat(check(0, 1, full).message()).contains("at most 1500000 topics");
        assertThat(check(1, 2, full).isOk()).isTrue();
    }

    private static AdminResult check(int had, int wanted, PartitionLimits.Counts inCluster) {
        return PartitionLimits.check("orders", had, wanted, inCluster, _ -> 0, new Catalog().tenants(), WITH_A_JOURNAL);
    }
}
