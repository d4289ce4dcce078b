package quire.protocol;

import quire.model.Message;

/**
 * Measures the queue on the way to a node. These travel with quiet journals' writes, so they wait as long as those do. The
 * links answer them, and the engine never sees one.
 */
public sealed interface LinkMessage extends Message {
    @Override
    default Lane lane() {
        return Lane.DATA;
    }

    /** @param sentNanos by the sender's clock */
    record DelayProbe(long sentNanos) implements LinkMessage {}

    /** @param arrivedNanos by the receiver's clock, so only changes in the difference mean anything */
    record DelayReport(long sentNanos, long arrivedNanos) implements LinkMessage {}
}
