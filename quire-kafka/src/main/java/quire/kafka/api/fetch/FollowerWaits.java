package quire.kafka.api.fetch;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import quire.broker.ReadableJournal;
import quire.model.WatchedFuture;

/** The cursors of one fetch that can't be looked at until this node, which only follows their journals, is known to be current. */
final class FollowerWaits {
    private record Wait(FetchCursor cursor, CompletableFuture<Boolean> isCurrent) {}

    private final Map<ReadableJournal, CompletableFuture<Boolean>> questions = new HashMap<>(2);
    private final List<Wait> waits = new ArrayList<>(1);

    void add(FetchCursor cursor, ReadableJournal journal) {
        waits.add(new Wait(cursor, questions.computeIfAbsent(journal, ReadableJournal::confirm)));
    }

    CompletableFuture<FollowerWaits> whenAnswered() {
        return WatchedFuture.allOf(questions.values().toArray(CompletableFuture[]::new))
                .thenApply(_ -> this);
    }

    /** Once answered. Gives each cursor, in their order, with whether it may be served. */
    void forEach(BiConsumer<FetchCursor, Boolean> outcome) {
        waits.forEach(wait -> outcome.accept(wait.cursor(), wait.isCurrent().join()));
    }
}
