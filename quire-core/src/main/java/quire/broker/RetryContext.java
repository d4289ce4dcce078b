package quire.broker;

import org.jspecify.annotations.Nullable;
import quire.model.RetryStyle;

/**
 * What the front end knows of how a batch's client waits and retries.
 *
 * @param wentBackInEpoch as the {@link Resends} of its connection has it, or {@link Broker#CANNOT_GO_BACK}
 * @param timeoutMillis for which it waits on a slow journal instead of being refused. Any batch waits for a few seconds.
 * @param connection null for a node's own writes
 * @param wantsAnswer false if the client never retries, and had no reason to stay connected
 * @param transaction null unless the request has a transactional id
 * @param mayOverdraw see {@link quire.spi.Partitions#append}
 */
public record RetryContext(
        int wentBackInEpoch,
        RetryStyle style,
        int timeoutMillis,
        @Nullable ProducerConnection connection,
        boolean wantsAnswer,
        @Nullable Transaction transaction,
        boolean mayOverdraw) {
    /**
     * @param id in full, and one that the client may write under
     * @param addsPartitions whether a batch adds its partition to the transaction by itself, as under KIP-890
     */
    public record Transaction(String id, boolean addsPartitions) {}

    /** For a node's own writes. */
    public static final RetryContext NONE = new RetryContext(Broker.NO_EPOCH, RetryStyle.SAME_BYTES, 0, null, true);

    public static RetryContext ofNode(RetryStyle style, boolean mayOverdraw) {
        return new RetryContext(Broker.NO_EPOCH, style, 0, null, true, null, mayOverdraw);
    }

    public RetryContext(
            int wentBackInEpoch,
            RetryStyle style,
            int timeoutMillis,
            @Nullable ProducerConnection connection,
            boolean wantsAnswer) {
        this(wentBackInEpoch, style, timeoutMillis, connection, wantsAnswer, null, false);
    }

    /** Null if no client reads the answer. */
    public @Nullable ProducerConnection answeredOn() {
        return wantsAnswer ? connection : null;
    }
}
