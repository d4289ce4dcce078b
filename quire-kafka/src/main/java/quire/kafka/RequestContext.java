package quire.kafka;

import java.net.InetSocketAddress;
import java.util.concurrent.Executor;
import java.util.function.BooleanSupplier;
import org.apache.kafka.common.requests.RequestHeader;
import org.apache.kafka.common.security.auth.KafkaPrincipal;
import quire.kafka.cluster.StaleMetadataException;
import quire.kafka.quota.ConnectionAllowance;

/**
 * Who asks, and in which version.
 *
 * @param executor where to carry on after a wait, since the engine's thread completes futures but must not do our work.
 *     It is the event loop for a small request, and {@code background} for a large one.
 * @param background for work that would hold up an event loop
 * @param isConnected false once nobody is left to read the answer. Any thread may ask.
 * @param clientSoftware what the client called itself when it asked for the versions; empty if it didn't
 * @param standsIn whether the client wanted another node, which the front door can't reach
 */
public record RequestContext(
        RequestHeader header,
        InetSocketAddress client,
        KafkaPrincipal principal,
        Executor executor,
        Executor background,
        ConnectionAllowance allowance,
        BooleanSupplier isConnected,
        String clientSoftware,
        boolean standsIn) {
    /** For a client that hasn't named its software, and has the node that it wanted. */
    public RequestContext(
            RequestHeader header,
            InetSocketAddress client,
            KafkaPrincipal principal,
            Executor executor,
            Executor background,
            ConnectionAllowance allowance,
            BooleanSupplier isConnected) {
        this(header, client, principal, executor, background, allowance, isConnected, "", false);
    }

    public Caller caller() {
        return Caller.of(principal);
    }

    public short version() {
        return header.apiVersion();
    }

    /** For a question about one node. Hangs up if this isn't that node, so that the client asks again. */
    public void requireIntendedNode() {
        if (standsIn) {
            throw new StaleMetadataException(header.apiKey() + " was meant for another node");
        }
    }

    /** Its wrappers give it their own names. */
    public static boolean isLibrdkafka(String software) {
        return software.contains("rdkafka") || software.startsWith("confluent-kafka");
    }
}
