package quire.security;

import static org.assertj.core.api.Assertions.assertThat;

import java.net.InetAddress;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class RecentLoginsTest {
    private final RecentLogins recent = new RecentLogins();

    private long linesFor(String login, int addresses, long minutes) {
        return IntStream.range(0, 1000)
                .mapToObj(i -> InetAddress.ofLiteral("192.0.2." + i % addresses))
                .filter(from -> recent.isNews(login, from, TimeUnit.MINUTES.toNanos(minutes)))
                .count();
    }

    @Test
    void aLoginIsToldOfOnceForEachOfAFewAddressesEveryTenMinutes() {
        assertThat(linesFor("acme", 3, 0)).isEqualTo(3);
        assertThat(linesFor("mallory", 250, 1)).isEqualTo(32);
        assertThat(linesFor("acme", 4, 9)).isEqualTo(1);
        assertThat(linesFor("acme", 4, 10)).isEqualTo(4);
    }
}
