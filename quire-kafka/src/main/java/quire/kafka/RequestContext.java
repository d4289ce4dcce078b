package quire.kafka;

import java.net.InetSocketAddress;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.RequestHeader;
import org.apache.kafka.common.security.auth.KafkaPrincipal;
import quire.kafka.cluster.StaleMetadataException;
import quire.kafka.compat.ClientSoftware;
import quire.kafka.quota.ConnectionAllowance;
import quire.model.RequestCancellation;

/**
 * Who asks, and in which version.
 *
 * @param executor where to carry on after a wait, since the engine's thread completes futures but must not do our work.
 *     It is the event loop for a small request, and {@code background} for a large one.
 * @param background for work that would hold up an event loop
 * @param isConnected false once nobody is left to read the answer. Any thread may ask.
 * @param cancellation more exact than that, at the cost of a system call
 * @param standsIn whether the client wanted another node, which the front door can't reach
 * @param connectedNanos when its connection was opened
 */
public record RequestContext(
        RequestHeader header,
        InetSocketAddress client,
        KafkaPrincipal principal,
        Executor executor,
        Executor background,
        ConnectionAllowance allowance,
        BooleanSupplier isConnected,
        RequestCancellation cancellation,
        ClientSoftware clientSoftware,
        boolean standsIn,
        long connectedNanos) {
    /** For a client that hasn't named its software, and has the node that it wanted. */
    public RequestContext(
            RequestHeader header,
            InetSocketAddress client,
            KafkaPrincipal principal,
            Executor executor,
            Executor background,
            ConnectionAllowance allowance,
            BooleanSupplier isConnected) {
        this(
                header,
                client,
                principal,
                executor,
                background,
                allowance,
                isConnected,
                () -> isConnected.getAsBoolean() ? 0 : RequestCancellation.GONE,
                ClientSoftware.UNGREETED,
                false,
                0);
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

    /**
     * For the last moment before a change takes its place in order. A client that has gone may have repeated the request
     * elsewhere and gone on, and the change would undo what it has done since.
     */
    public void requireClient() {
        if (cancellation.isGone()) {
            throw Errors.REQUEST_TIMED_OUT.exception();
        }
    }

    /** For a step that could undo something. It begins when a hang-up that is on its way would have shown. */
    public <T> CompletableFuture<T> onceSettled(Supplier<CompletableFuture<T>> step) {
        return cancellation instanceof LateRequestCheck lateCheck && !lateCheck.isSettled()
                ? lateCheck.settle().thenComposeAsync(_ -> step.get(), executor)
                : step.get();
    }

    /** For a step that can undo nothing, and so needn't wait. */
    public RequestCancellation presenceSoFar() {
        return cancellation instanceof LateRequestCheck lateCheck ? lateCheck.socket() : cancellation;
    }
}
