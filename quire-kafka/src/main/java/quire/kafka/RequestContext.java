package quire.kafka;

import java.net.InetSocketAddress;
import java.util.concurrent.Executor;
import org.apache.kafka.common.requests.RequestHeader;
import org.apache.kafka.common.security.auth.KafkaPrincipal;

/**
 * Who asks, and in which version.
 *
 * @param executor where to carry on after a wait, since the engine's thread completes futures but must not do our work.
 *     It is the event loop for a small request, and {@code background} for a large one.
 * @param background for work that would hold up an event loop
 */
public record RequestContext(
        RequestHeader header,
        InetSocketAddress client,
        KafkaPrincipal principal,
        Executor executor,
        Executor background) {
    public Caller caller() {
        return Caller.of(principal);
    }

    public short version() {
        return header.apiVersion();
    }
}
