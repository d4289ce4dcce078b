package quire.kafka.api.produce.unsequenced;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import quire.broker.AppendResult;
import quire.broker.RetryContext;
import quire.kafka.cluster.PartitionLocator;
import quire.kafka.net.InFlightRequest;
import quire.kafka.net.WriteDeadlines;
import quire.model.metadata.Topic;

/**
 * Keeps one connection's batches without sequence numbers in order, and stored once, through changes of leader and debts, as far as
 * that can be done. A write meets the methods in the order in which they stand here. For the connection's loop only.
 */
public interface UnsequencedWrites extends WriteDeadlines {
    /** One node's. Any thread may call it. */
    interface Factory {
        /** @param overlaps whether the connection's client has been seen to send without waiting for an answer */
        UnsequencedWrites forConnection(PartitionLocator locator, BooleanSupplier overlaps);

        /** Completes once the clients whose order depends on it have been answered all that they had sent by now, or fails at the limit. */
        CompletableFuture<?> whenAnswered(long limitMillis);
    }

    /** From now on the node follows its changes of leader, and answers other nodes about such writes. */
    static Factory start(PartitionLocator locator) {
        return new NodeWrites(locator);
    }

    /** Null unless the writes must wait, so as not to overtake what their client sent to other nodes. It completes on the loop. */
    @Nullable
    CompletableFuture<Void> awaitOldLeaders(List<UnsequencedWrite> writes, InFlightRequest request);

    /** Whether {@link #produce} has something better than a refusal for a write whose partition this node doesn't lead. */
    boolean takesMisdirected(Topic topic, UnsequencedWrite write, InFlightRequest request);

    /** Whether it must be refused, since it may have overtaken one that the partition's old leader refused. */
    boolean mayHaveOvertaken(Topic topic, UnsequencedWrite write, InFlightRequest request);

    /** As {@link quire.broker.Broker#produce}, but the batch may end up with another node. */
    void produce(
            Topic topic,
            UnsequencedWrite write,
            RetryContext retry,
            Consumer<AppendResult> done,
            InFlightRequest request);

    void close();
}
