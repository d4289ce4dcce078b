package quire.broker.admission;

import java.util.function.Consumer;
import quire.broker.AppendResult;
import quire.broker.Outcome;
import quire.broker.status.Telemetry;
import quire.model.Route;
import quire.model.Topic;

/** A client's batch on its way through the engine. */
public record ProducedBatch(
        Topic topic, Route route, byte[] batch, long expectedOffset, Consumer<AppendResult> done, long arrivedNanos) {
    public long pieceId() {
        return route.pieceId();
    }

    public ProducedBatch routedBy(Route latest) {
        return latest.equals(route)
                ? this
                : new ProducedBatch(topic, latest, batch, expectedOffset, done, arrivedNanos);
    }

    /** The same, but that its result tells of a search. */
    ProducedBatch afterSearching(long bytes) {
        return new ProducedBatch(
                topic, route, batch, expectedOffset, result -> done.accept(result.afterSearching(bytes)), arrivedNanos);
    }

    public void refuse(Outcome outcome, Telemetry telemetry) {
        telemetry.refusals++;
        done.accept(AppendResult.refused(outcome));
    }

    public int cost() {
        return InFlightWindow.costOf(batch);
    }
}
