package quire.broker.write;

import java.util.HashSet;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import quire.broker.AppendResult;
import quire.broker.ProducerConnection;
import quire.broker.RetryContext;
import quire.broker.replica.LeaderLog;
import quire.broker.status.Telemetry;
import quire.flow.InFlightWindow;
import quire.model.Outcome;
import quire.model.Ticks;
import quire.model.entry.BatchBytes;
import quire.model.metadata.Route;
import quire.model.metadata.Topic;
import quire.model.metadata.TopicWriters;

/** A client's batch on its way through the engine. */
public record ProducedBatch(
        Topic topic,
        Route route,
        BatchBytes batch,
        long expectedOffset,
        RetryContext retry,
        Consumer<AppendResult> done,
        long arrivedNanos) {
    private static final long LEAST_TIMEOUT_MILLIS = (long) LeaderLog.STUCK_TICKS * Ticks.MILLIS;

    public long pieceId() {
        return route.pieceId();
    }

    public TopicWriters writer() {
        return batch.producerId() < 0 || retry.style().isFragile() ? TopicWriters.FRAGILE : TopicWriters.IDEMPOTENT;
    }

    /** Its writes keep their order, and take turns with those of its tenant's other senders. */
    Object sender() {
        return retry.connection() == null ? topic.tenant() : retry.connection();
    }

    /** Whether its client would rather wait for a journal that is stuck. */
    public boolean isPatient() {
        return retry.timeoutMillis() > LEAST_TIMEOUT_MILLIS;
    }

    public boolean hasTimedOut(long nowNanos) {
        return nowNanos - arrivedNanos > Math.max(LEAST_TIMEOUT_MILLIS, retry.timeoutMillis()) * 1_000_000;
    }

    /**
     * For one pass over writes in their order. With each unwanted one it picks its connection's later ones to the same
     * partition, so that none is stored ahead of its retry.
     */
    public static Predicate<ProducedBatch> andThoseBehind(Predicate<ProducedBatch> isUnwanted) {
        record Lane(@Nullable ProducerConnection connection, long partitionId) {}
        Set<Lane> broken = new HashSet<>();
        return write -> {
            var lane = new Lane(write.retry.answeredOn(), write.route.partitionId());
            if (isUnwanted.test(write)) {
                broken.add(lane);
            }
            return !broken.isEmpty() && broken.contains(lane);
        };
    }

    /** Whether its client will send it again, if at all, on another connection. */
    public boolean isAbandoned() {
        return retry.answeredOn() instanceof ProducerConnection connection && connection.isOver();
    }

    /** See {@link ProducerConnection#admits}. */
    boolean isInOrder() {
        return !(retry.answeredOn() instanceof ProducerConnection connection)
                || connection.admits(route.partitionId(), batch, retry.style());
    }

    public ProducedBatch routedBy(Route latest) {
        return latest.equals(route)
                ? this
                : new ProducedBatch(topic, latest, batch, expectedOffset, retry, done, arrivedNanos);
    }

    /** The same, but that its result tells of a search. */
    ProducedBatch afterSearching(long bytes) {
        return answeredTo(result -> done.accept(result.afterSearching(bytes)));
    }

    ProducedBatch beforeAnswer(Runnable action) {
        return answeredTo(result -> {
            action.run();
            done.accept(result);
        });
    }

    ProducedBatch answeredTo(Consumer<AppendResult> other) {
        return new ProducedBatch(topic, route, batch, expectedOffset, retry, other, arrivedNanos);
    }

    public void refuse(Outcome outcome, Telemetry telemetry) {
        refuse(AppendResult.refused(outcome), telemetry);
    }

    void refuse(AppendResult refusal, Telemetry telemetry) {
        telemetry.refusals++;
        if (refusal.outcome().isRetriedHere() && retry.answeredOn() instanceof ProducerConnection connection) {
            connection.onRefused(route.partitionId(), batch, retry.style());
        }
        done.accept(refusal);
    }

    public int cost() {
        return InFlightWindow.costOf(batch);
    }
}
