package quire.groups.log;

import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import quire.broker.LedJournal;

/** Asks a journal to confirm its leader, one question at a time, so that no number of requests can fill the engine's queue. */
final class SharedConfirmation {
    private final LedJournal journal;
    private boolean asking;
    private @Nullable CompletableFuture<Boolean> next;

    SharedConfirmation(LedJournal journal) {
        this.journal = journal;
    }

    /** The answer to a question that is put after this call. Any thread. */
    CompletableFuture<Boolean> next() {
        CompletableFuture<Boolean> answer;
        synchronized (this) {
            answer = next == null ? new CompletableFuture<>() : next;
            next = answer;
            if (asking) {
                return answer;
            }
            asking = true;
        }
        ask();
        return answer;
    }

    private void ask() {
        CompletableFuture<Boolean> answer;
        synchronized (this) {
            answer = next;
            next = null;
            asking = answer != null;
        }
        if (answer != null) {
            journal.confirm().thenAccept(led -> {
                ask();
                answer.complete(led);
            });
        }
    }
}
