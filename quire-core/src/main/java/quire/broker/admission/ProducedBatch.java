package quire.broker.admission;

import java.util.function.Consumer;
import quire.broker.AppendResult;
import quire.broker.Outcome;
import quire.broker.status.Telemetry;
import quire.model.Topic;

/** A client's batch on its way through the engine. */
public record ProducedBatch(
        Topic topic, int partition, byte[] batch, long expectedOffset, Consumer<AppendResult> done, long arrivedNanos) {
    public long partitionId() {
        return topic.partitionId(partition);
    }

    public void refuse(Outcome outcome, Telemetry telemetry) {
        telemetry.refusals++;
        done.accept(AppendResult.refused(outcome));
    }

    public int cost() {
        return InFlightWindow.costOf(batch);
    }
}
