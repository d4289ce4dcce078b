package quire.feature.usage;

import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongFunction;
import quire.model.Message;
import quire.model.PeerReply;
import quire.model.Ticks;
import quire.spi.NodeContext;
import quire.spi.PeerCalls.Patience;

/** Asks whoever leads a journal, for as long as it takes. */
record LeaderCalls(NodeContext node) {
    private static final Patience UNTIL_ANSWERED = new Patience(Patience.NEVER, Ticks.ofMillis(500));

    <R extends PeerReply> CompletableFuture<R> ask(int journal, LongFunction<Message> request, Class<R> replyType) {
        return node.calls()
                .ask(() -> leaderOf(journal), request, replyType, UNTIL_ANSWERED)
                .thenApply(Optional::orElseThrow);
    }

    int leaderOf(int journal) {
        return node.cluster().topology().leaderOf(journal);
    }
}
