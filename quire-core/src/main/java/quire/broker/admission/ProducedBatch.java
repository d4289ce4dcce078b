package quire.broker.admission;

import java.util.function.Consumer;
import quire.broker.AppendResult;
import quire.model.Topic;

/** A client's batch on its way through the engine. */
public record ProducedBatch(
        Topic topic, int partition, byte[] batch, long expectedOffset, Consumer<AppendResult> done, long arrivedNanos) {
    public long partitionId() {
        return topic.partitionId(partition);
    }

    public int cost() {
        return InFlightWindow.costOf(batch);
    }
}
