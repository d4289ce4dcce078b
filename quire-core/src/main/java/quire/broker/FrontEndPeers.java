package quire.broker;

import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import quire.model.WatchedFuture;
import quire.model.codec.ByteReader;

/** Carries questions between nodes' front ends. One role of the {@link Broker}. */
public interface FrontEndPeers extends ClusterView {
    /**
     * Puts a question to another node's front end, whose metadata is no older than this node's when it answers. Empty,
     * within a few seconds, if it gives no answer. The caller bounds how many are outstanding.
     */
    default CompletableFuture<Optional<byte[]>> askFrontEnd(int node, byte[] question) {
        return askFrontEnd(node, question, 0);
    }

    /** The same, but it waits so long while the question crosses a full link, or is being worked on.  */
    default CompletableFuture<Optional<byte[]>> askFrontEnd(int node, byte[] question, int timeoutMillis) {
        return WatchedFuture.completedFuture(Optional.empty());
    }

    /**
     * Sets what answers {@link #askFrontEnd} here. It is called on the engine thread, and declines by failing its result.
     *
     * @param kind the int32 with which its questions begin. It is given the rest.
     */
    default void answerWith(int kind, Function<ByteReader, CompletableFuture<byte[]>> frontEnd) {}
}
