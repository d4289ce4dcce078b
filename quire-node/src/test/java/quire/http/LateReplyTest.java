package quire.http;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;

import java.lang.reflect.Proxy;
import java.net.InetAddress;
import java.net.Socket;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.logging.Logger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

class LateReplyTest {
    private final CompletableFuture<Thread> worker = new CompletableFuture<>();
    private final CompletableFuture<Boolean> closed = new CompletableFuture<>();

    private final NodeView slowNode = (NodeView)
            Proxy.newProxyInstance(NodeView.class.getClassLoader(), new Class<?>[] {NodeView.class}, (_, _, _) -> {
                if (!Thread.currentThread().isVirtual()) {
                    return null;
                }
                worker.complete(Thread.currentThread());
                closed.join();
                throw ApiException.busy();
            });

    @Test
    @Timeout(120)
    void aReplyThatIsReadyAfterThePortHasClosedLogsNoError() throws Exception {
        // Where Netty logs while SLF4J has no provider.
        Logger netty = Logger.getLogger("io.netty.util.concurrent.DefaultPromise.rejectedExecution");
        List<String> logged = new CopyOnWriteArrayList<>();
        netty.setFilter(line -> logged.add(line.getMessage()));
        try (var server = new HttpServer("127.0.0.1", 0, List.of(), Set.of(), slowNode);
                var caller = new Socket(InetAddress.getLoopbackAddress(), server.portNumber())) {
            caller.getOutputStream()
                    .write("GET /api/node/holdings HTTP/1.1\r\nHost: localhost\r\n\r\n".getBytes(US_ASCII));
            worker.get();
        }

        closed.complete(true);
        worker.get().join();

        assertThat(logged).isEmpty();
    }
}
