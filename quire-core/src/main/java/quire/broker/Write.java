package quire.broker;

import java.util.function.Consumer;
import quire.model.Topic;

/** A client's batch on its way through the engine. */
record Write(
        Topic topic, int partition, byte[] batch, long expectedOffset, Consumer<AppendResult> done, long arrivedNanos) {
    long partitionId() {
        return topic.partitionId(partition);
    }

    int cost() {
        return Window.costOf(batch);
    }
}
