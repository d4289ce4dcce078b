package quire.model.metadata;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class CleanupPolicyTest {
    @ParameterizedTest
    @CsvSource(
            delimiter = ';',
            value = {
                "delete;'';false;false",
                "compact,delete;'';false;false",
                "compact,delete;compact;false;true",
                "compact,delete;delete;true;false",
                "compact;compact,delete;false;true"
            })
    void afterLostMetadataATopicRemovesOnlyWhatBothOfItsPoliciesWould(
            String restored, String lost, boolean deletes, boolean compacts) {
        Map<String, String> settings =
                new HashMap<>(Map.of(CleanupPolicy.POLICY, restored, CleanupPolicy.MIN_LAG_MS, "5"));
        CleanupPolicy theirs = CleanupPolicy.of(Map.of(
                CleanupPolicy.POLICY, lost, CleanupPolicy.MIN_LAG_MS, "9", CleanupPolicy.DELETE_RETENTION_MS, "1"));

        settings.putAll(CleanupPolicy.of(settings).changesToKeepAllOf(theirs, 1000));

        CleanupPolicy safer = CleanupPolicy.of(settings);
        assertThat(List.of(safer.deletes(), safer.compacts())).containsExactly(deletes, compacts);
        assertThat(safer.minLagMillis()).isEqualTo(9);
        assertThat(safer.tombstoneMillis()).isEqualTo(CleanupPolicy.DEFAULT.tombstoneMillis());
    }

    @ParameterizedTest
    @CsvSource({
        "delete, compact, 1000, 1000",
        "compact, delete, 1000, 1000",
        "delete, compact, -1, 9223372036854775807",
        "'', compact, 1000, 9223372036854775807",
        "compact, '', 1000, 9223372036854775807"
    })
    void aTopicThatEitherPolicyOnlyCompactsStaysSoAndSparesWhatTheOtherKeeps(
            String restored, String lost, long retentionMillis, long lagMillis) {
        Map<String, String> settings =
                new HashMap<>(Map.of(CleanupPolicy.POLICY, restored, CleanupPolicy.MAX_LAG_MS, "100"));
        CleanupPolicy theirs = CleanupPolicy.of(Map.of(CleanupPolicy.POLICY, lost));

        settings.putAll(CleanupPolicy.of(settings).changesToKeepAllOf(theirs, retentionMillis));

        CleanupPolicy safer = CleanupPolicy.of(settings);
        assertThat(List.of(safer.deletes(), safer.compacts())).containsExactly(false, true);
        assertThat(List.of(safer.minLagMillis(), safer.maxLagMillis())).containsOnly(lagMillis);
    }
}
