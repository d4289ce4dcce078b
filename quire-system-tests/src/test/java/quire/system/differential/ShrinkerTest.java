package quire.system.differential;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.kafka.common.protocol.ApiKeys;
import org.junit.jupiter.api.Test;
import quire.system.differential.PlayResult.Differed;
import quire.system.differential.sequence.RequestStep;
import quire.system.differential.sequence.RestartStep;
import quire.system.differential.sequence.SequenceGenerator;
import quire.system.differential.sequence.SequenceStep;

class ShrinkerTest {
    private final List<SequenceStep> generated = new SequenceGenerator(
                    7,
                    Stream.of(ApiKeys.values())
                            .filter(ApiKeys::hasValidVersion)
                            .collect(Collectors.toMap(api -> api, api -> List.of((int) api.latestVersion()))))
            .sequence(List.of(RestartStep.CRASH, RestartStep.ROLLING_STOPS));

    @Test
    void aPrintedSequenceReadsBackTheSame() {
        assertThat(SequenceStep.parse("# A comment\n" + SequenceStep.print(generated)))
                .isEqualTo(generated);
    }

    @Test
    void onlyTheStepsThatCauseTheMismatchAreLeft() {
        RequestStep cause = RequestStep.of(ApiKeys.DELETE_GROUPS, 0, "{groupsNames:['cause']}");
        RequestStep effect = RequestStep.of(ApiKeys.DELETE_GROUPS, 0, "{groupsNames:['effect']}");
        List<SequenceStep> needed = List.of(cause, RestartStep.ROLLING_STOPS, effect);
        List<SequenceStep> steps = new ArrayList<>(generated);
        steps.add(20, cause);
        steps.add(effect);
        var mismatch = new Mismatch(effect, "throttled", Map.of(), Map.of());

        var shrinker = new Shrinker(
                candidates -> candidates.stream()
                        .<PlayResult>map(each -> each.containsAll(needed)
                                ? new Differed(each, mismatch, false)
                                : new PlayResult.Agreed())
                        .toList(),
                new Differed(steps, mismatch, false),
                Duration.ofHours(1));

        assertThat(shrinker.shrink().steps()).isEqualTo(needed);
    }
}
