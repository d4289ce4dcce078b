package quire.groups;

import java.util.List;
import java.util.concurrent.CompletableFuture;

final class Futures {
    private Futures() {}

    /** The results in the same order. */
    static <T> CompletableFuture<List<T>> all(List<CompletableFuture<T>> futures) {
        return CompletableFuture.allOf(futures.toArray(CompletableFuture[]::new))
                .thenApply(_ -> futures.stream().map(CompletableFuture::join).toList());
    }
}
