package quire.feature.retention;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import quire.model.WatchedFuture;
import quire.model.metadata.Catalog;
import quire.model.metadata.Topic;
import quire.spi.ReadBarrier;

/**
 * The last step before anything expires. This node's catalog may lack a longer retention that has been confirmed, and
 * no ping shows that it doesn't, since the ping may have waited out a pause. So a controller is asked after the
 * decision, and the decision is then held against the limits again.
 *
 * <p>Each question costs the controllers a round of their quorum, so all of a node's journals share one, and it rests
 * between them.
 */
final class LimitCheck {
    private static final int REST_TICKS = 4;

    /** A trim of a piece or of its history, and the limits that called for it. */
    record Due<T>(long pieceId, RetentionLimits limits, T trim) {}

    private final Catalog catalog;
    private final ReadBarrier barrier;
    /** The answer to a question that is yet to be asked. */
    private @Nullable CompletableFuture<Boolean> nextAnswer;

    private int restTicks;

    LimitCheck(Catalog catalog, ReadBarrier barrier) {
        this.catalog = catalog;
        this.barrier = barrier;
    }

    /** A decision that was made now would only grow old while it waited. */
    boolean isResting() {
        return restTicks > 0;
    }

    void tick() {
        if (isResting()) {
            restTicks--;
        } else if (nextAnswer instanceof CompletableFuture<Boolean> answer) {
            nextAnswer = null;
            restTicks = REST_TICKS;
            barrier.sync().whenComplete((isCurrent, failure) -> answer.complete(failure == null && isCurrent));
        }
    }

    /** Gives none if no controller answers. Their partitions stay due. */
    <T> CompletableFuture<List<Due<T>>> stillDue(List<Due<T>> decided) {
        if (decided.isEmpty()) {
            return WatchedFuture.completedFuture(List.of());
        }
        if (nextAnswer == null) {
            nextAnswer = new WatchedFuture<>();
        }
        return nextAnswer.thenApply(isCurrent ->
                decided.stream().filter(due -> isCurrent && isAllowed(due)).toList());
    }

    private boolean isAllowed(Due<?> due) {
        return catalog.topicOfPartition(due.pieceId()) instanceof Topic topic
                && !RetentionLimits.of(topic, catalog).keepsMoreThan(due.limits());
    }
}
