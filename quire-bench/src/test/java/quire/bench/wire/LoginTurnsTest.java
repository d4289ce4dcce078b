package quire.bench.wire;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.util.concurrent.ImmediateEventExecutor;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class LoginTurnsTest {
    @Test
    void loginsAtASilentBrokerHoldUpOnlyEachOther() {
        var turns = new LoginTurns();
        List<Integer> started = new ArrayList<>();

        for (int login = 0; login <= 100; login++) {
            int port = login < 100 ? 1 : 2;
            turns.await(InetSocketAddress.createUnresolved("broker", port), () -> {
                started.add(port);
                return ImmediateEventExecutor.INSTANCE.newPromise();
            });
        }

        assertThat(started).hasSize(17).endsWith(2);
    }
}
