package quire.groups.coordinator;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.apache.kafka.common.protocol.Errors;
import quire.kafka.RequestContext;
import quire.model.WatchedFuture;

public final class Futures {
    private static final int ITEMS_AT_A_TIME = 256;

    private Futures() {}

    public static <T> CompletableFuture<T> refuse(Errors error) {
        return WatchedFuture.failedFuture(error.exception());
    }

    /**
     * The answers in the same order, on the request's executor. It asks about a few items at a time, so that a long
     * request has little under way, and stops if the client goes.
     */
    public static <I, T> CompletableFuture<List<T>> each(
            RequestContext context, List<I> items, Function<I, CompletableFuture<T>> question) {
        CompletableFuture<List<T>> answers = WatchedFuture.completedFuture(new ArrayList<>());
        for (int from = 0; from < items.size(); from += ITEMS_AT_A_TIME) {
            List<I> some = items.subList(from, Math.min(from + ITEMS_AT_A_TIME, items.size()));
            boolean first = from == 0;
            answers = answers.thenCompose(earlier ->
                    !first && !context.isConnected().getAsBoolean()
                            ? refuse(Errors.REQUEST_TIMED_OUT)
                            : all(some.stream().map(question).toList())
                                    .thenApplyAsync(
                                            more -> {
                                                earlier.addAll(more);
                                                return earlier;
                                            },
                                            context.executor()));
        }
        return answers;
    }

    /** The results in the same order. */
    public static <T> CompletableFuture<List<T>> all(List<CompletableFuture<T>> futures) {
        return WatchedFuture.allOf(futures.toArray(CompletableFuture[]::new))
                .thenApply(_ -> futures.stream().map(CompletableFuture::join).toList());
    }
}
