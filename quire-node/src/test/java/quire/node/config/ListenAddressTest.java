package quire.node.config;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import quire.input.InputException;
import quire.node.config.ListenAddress.Reach;

class ListenAddressTest {
    private static final ListenAddress ON_DEBIAN = new ListenAddress(
            host -> host.equals("far") ? Reach.NETWORK : host.equals("unknown") ? Reach.UNKNOWN : Reach.LOOPBACK);

    private static String choose(String host, String others, Map<String, String> settings) {
        return ON_DEBIAN.choose(host, List.of(others.split(" ")), Settings.DEFAULTS.with(settings));
    }

    @ParameterizedTest
    @CsvSource({"far far", "own far", "unknown far", "unknown unknown"})
    void aMachinesOwnNameListensEverywhereAmongOtherMachinesButOnlyOnceAuthIsSet(String others) {
        assertThat(choose("own", others, Map.of("auth", "none"))).isEqualTo("0.0.0.0");
        assertThat(choose("own", others, Map.of("auth", "scram"))).isEqualTo("0.0.0.0");
        assertThatThrownBy(() -> choose("own", others, Map.of()))
                .isInstanceOf(InputException.class)
                .hasMessageContainingAll("own is a loopback address on this machine", "--set auth=scram");
    }

    @ParameterizedTest
    @CsvSource({
        "own, own own",
        "own, alias unknown",
        "127.0.1.1, far far",
        "::1, far far",
        "localhost, far far",
        "Node1.LocalHost, far far"
    })
    void anyOtherLoopbackHostIsBoundAsGiven(String host, String others) {
        assertThat(choose(host, others, Map.of())).isEqualTo(host);
        assertThat(choose(host, others, Map.of("auth", "none"))).isEqualTo(host);
    }

    @Test
    void bindHasTheLastWord() {
        assertThat(choose("own", "far far", Map.of("bind", "127.0.0.1"))).isEqualTo("127.0.0.1");
    }
}
