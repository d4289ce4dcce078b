package quire.feature.tiering.backup;

import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntFunction;
import java.util.function.ObjIntConsumer;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;
import quire.model.StepFailedException;
import quire.model.metadata.AdminResult;
import quire.model.metadata.RestoreStep;

/** What runs an operator's long command, away from the engine thread. A step that fails ends the command with an exception. */
public interface OperatorErrand {
    <T> T await(CompletableFuture<T> step);

    AdminResult administer(RestoreStep command);

    void pause(Duration time);

    default void order(RestoreStep command) {
        AdminResult result = administer(command);
        require(result.isOk(), result.message());
    }

    default void require(boolean condition, String otherwise) {
        if (!condition) {
            throw new StepFailedException(otherwise);
        }
    }

    /** A few journals at a time. */
    default <T> void forEachJournal(int journals, IntFunction<CompletableFuture<T>> step, ObjIntConsumer<T> onResult) {
        IntStream.range(0, journals).boxed().gather(Gatherers.windowFixed(16)).forEachOrdered(ids -> {
            List<CompletableFuture<T>> begun = ids.stream().map(step::apply).toList();
            ids.forEach(id -> onResult.accept(await(begun.get(id - ids.getFirst())), id));
        });
    }
}
