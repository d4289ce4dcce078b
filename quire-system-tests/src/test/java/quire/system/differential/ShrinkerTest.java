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
import quire.system.differential.sequence.Request;
import quire.system.differential.sequence.Restart;
import quire.system.differential.sequence.SequenceGenerator;
import quire.system.differential.sequence.Step;

class ShrinkerTest {
    private final List<Step> generated = new SequenceGenerator(
                    7,
                    Stream.of(ApiKeys.values())
                            .filter(ApiKeys::hasValidVersion)
                            .collect(Collectors.toMap(api -> api, api -> List.of((int) api.latestVersion()))))
            .sequence(List.of(Restart.CRASH, Restart.ROLLING_STOPS));

    @Test
    void aPrintedSequenceReadsBackTheSame() {
        assertThat(Step.parse("# A comment\n" + Step.print(generated))).isEqualTo(generated);
    }

    @Test
    void onlyTheStepsThatCauseTheMismatchAreLeft() {
        Request cause = Request.of(ApiKeys.DELETE_GROUPS, 0, "{groupsNames:['cause']}");
        Request effect = Request.of(ApiKeys.DELETE_GROUPS, 0, "{groupsNames:['effect']}");
        List<Step> needed = List.of(cause, Restart.ROLLING_STOPS, effect);
        List<Step> steps = new ArrayList<>(generated);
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
