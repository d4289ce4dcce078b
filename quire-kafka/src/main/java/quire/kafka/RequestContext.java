package quire.kafka;

import java.net.InetSocketAddress;
import java.util.concurrent.Executor;
import java.util.function.BooleanSupplier;
import org.apache.kafka.common.requests.RequestHeader;
import org.apache.kafka.common.security.auth.KafkaPrincipal;
import quire.kafka.quota.ConnectionAllowance;

/**
 * Who asks, and in which version.
 *
 * @param executor where to carry on after a wait, since the engine's thread completes futures but must not do our work.
 *     It is the event loop for a small request, and {@code background} for a large one.
 * @param background for work that would hold up an event loop
 * @param isConnected false once nobody is left to read the answer. Any thread may ask.
 */
public record RequestContext(
        RequestHeader header,
        InetSocketAddress client,
        KafkaPrincipal principal,
        Executor executor,
        Executor background,
        ConnectionAllowance allowance,
        BooleanSupplier isConnected) {
    public Caller caller() {
        return Caller.of(principal);
    }

    public short version() {
        return header.apiVersion();
    }
}
