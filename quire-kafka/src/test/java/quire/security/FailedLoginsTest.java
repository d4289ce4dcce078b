package quire.security;

import static org.assertj.core.api.Assertions.assertThat;

import java.net.InetAddress;
import org.junit.jupiter.api.Test;

class FailedLoginsTest {
    private static final long SECOND = 1_000_000_000;

    private final FailedLogins failures = new FailedLogins();
    private final InetAddress guesser = InetAddress.ofLiteral("192.0.2.1");

    private long guesses(long seconds, java.util.function.LongFunction<String> login) {
        long made = 0;
        for (long now = 0; now < seconds * SECOND; now += SECOND / 1000) {
            if (failures.allows(guesser, login.apply(now), now)) {
                failures.record(guesser, login.apply(now), now);
                made++;
            }
        }
        return made;
    }

    @Test
    void anAddressGetsTwoGuessesASecondAtOneLoginAndLocksNobodyElseOut() {
        assertThat(guesses(100, _ -> "acme")).isBetween(200L, 204L);

        assertThat(failures.allows(guesser, "acme", 99 * SECOND)).isFalse();
        assertThat(failures.allows(guesser, "other", 99 * SECOND)).isTrue();
        assertThat(failures.allows(InetAddress.ofLiteral("192.0.2.2"), "acme", 99 * SECOND))
                .isTrue();
    }

    @Test
    void spreadingGuessesOverLoginsGetsTwentyASecond() {
        assertThat(guesses(100, now -> "tenant" + now)).isBetween(2000L, 2022L);
    }

    @Test
    void aNameCannotForgeALineOfTheAuditLog() {
        assertThat(Audit.quote("x\" outcome=\"done\naudit")).isEqualTo("\"x? outcome=?done?audit\"");
    }
}
