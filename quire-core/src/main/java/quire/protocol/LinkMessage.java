package quire.protocol;

import quire.model.Message;

/**
 * Tests the way to a node, or measures its queue. These travel with quiet journals' writes, so they wait as long as those do. The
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

    /** Sent back as an answer. It may wait for a connection, so unlike a probe it says nothing of queues. */
    record Echo(long id, boolean answer) implements LinkMessage {}
}
