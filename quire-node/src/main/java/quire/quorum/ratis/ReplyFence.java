package quire.quorum.ratis;

import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import org.apache.ratis.protocol.Message;
import quire.model.WatchedFuture;

/**
 * Keeps Ratis from ending a term in the middle of its reply to an applied command. Ratis takes no lock for that reply. If it closes
 * the term's count of pending requests meanwhile, the reply throws, and the command is never answered.
 */
final class ReplyFence {
    /** What to return for an applied command. Ratis replies in the callback that it gives this future. */
    CompletableFuture<Message> applied() {
        var outcome = new WatchedFuture<Message>() {
            @Override
            public CompletableFuture<Message> whenComplete(BiConsumer<? super Message, ? super Throwable> reply) {
                synchronized (ReplyFence.this) {
                    return super.whenComplete(reply);
                }
            }
        };
        outcome.complete(Message.EMPTY);
        return outcome;
    }

    /**
     * For the step that stops the feeds. By then Ratis has hidden the term from later replies, but has closed nothing of it. The caller
     * may hold Ratis's lock, which no reply takes.
     */
    synchronized void betweenReplies(Runnable step) {
        step.run();
    }
}
