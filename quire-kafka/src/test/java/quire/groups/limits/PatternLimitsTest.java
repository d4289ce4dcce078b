package quire.groups.limits;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.re2j.Pattern;
import com.google.re2j.PatternSyntaxException;
import java.util.List;
import java.util.Random;
import org.apache.kafka.common.errors.InvalidRegularExpression;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class PatternLimitsTest {
    private static final List<String> PARTS = List.of(
            ("a b . ^ $ | * + ? ( ( ( ) ) ) (?: (?i) (?) (?i: (?P<n> [ [^ ] ] - [: :] [:alpha:] \\ \\Q \\E \\d \\pL \\p{Lu} "
                            + "\\x41 \\101 \\( \\] { } , {0} {9} {9} {20} {2,9} {9,} {0,9} {09} {,9}")
                    .split(" "));

    @ParameterizedTest
    @ValueSource(
            strings = {
                "acme\\..*",
                "(?i)acme\\.(orders|refunds)-(eu|us)-\\d{1,3}",
                "acme\\.[0-9a-f]{8}-[0-9a-f]{4}-[0-9a-f]{4}-[0-9a-f]{4}-[0-9a-f]{12}",
                "[\\w.-]{1,249}"
            })
    void ordinaryPatternsPass(String pattern) {
        assertThat(PatternLimits.check(pattern)).isLessThan(PatternLimits.MAX_INSTRUCTIONS);
    }

    @Test
    void noPatternCompilesToMoreThanItsEstimate() {
        Random random = new Random(1);
        int compiled = 0;
        for (int i = 0; i < Integer.getInteger("patterns", 300_000); i++) {
            StringBuilder pattern = new StringBuilder();
            random.ints(1 + random.nextInt(12), 0, PARTS.size()).forEach(part -> pattern.append(PARTS.get(part)));
            try {
                long estimate = PatternLimits.check(pattern.toString());
                assertThat((long) Pattern.compile(pattern.toString()).programSize())
                        .as("%s", pattern)
                        .isLessThanOrEqualTo(estimate);
                compiled++;
            } catch (InvalidRegularExpression | PatternSyntaxException _) {
                continue;
            }
        }
        assertThat(compiled).isGreaterThan(10_000);
    }
}
