package quire.security.admission;

import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.netty.channel.EventLoopGroup;
import io.netty.channel.epoll.Epoll;
import io.netty.util.NetUtil;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

class GuardedPortTest {
    private final EventLoopGroup loop = GuardedPort.newLoop("guarded");

    @AfterEach
    void stop() {
        loop.shutdownGracefully(0, 1, TimeUnit.SECONDS);
    }

    @Test
    void aPortThatIsTakenIsRefusedUntilItIsClosed() throws IOException {
        int number;
        try (GuardedPort first = listen(0)) {
            number = first.number();
            assertThatThrownBy(() -> listen(number))
                    .isInstanceOf(IOException.class)
                    .hasMessageContaining("in use");
        }
        listen(number).close();
    }

    @Test
    void moreCallersCanWaitToBeAcceptedThanTheKernelQueuesForOneSocket() throws IOException {
        assumeTrue(Epoll.isAvailable() && NetUtil.SOMAXCONN <= 4096);
        var busy = new Semaphore(0);
        List<Socket> callers = new ArrayList<>();
        try (GuardedPort port = listen(0)) {
            loop.execute(busy::acquireUninterruptibly);
            while (callers.size() < NetUtil.SOMAXCONN + 100) {
                callers.add(new Socket());
                callers.getLast().setSoLinger(true, 0);
                callers.getLast().connect(loopback(port.number()), 10_000);
            }
        } finally {
            for (Socket caller : callers) {
                caller.close();
            }
            busy.release();
        }
    }

    private GuardedPort listen(int number) throws IOException {
        return new GuardedPort(PortKind.CLIENTS, loopback(number), null, loop, _ -> {});
    }

    private static InetSocketAddress loopback(int number) {
        return new InetSocketAddress(InetAddress.getLoopbackAddress(), number);
    }
}
