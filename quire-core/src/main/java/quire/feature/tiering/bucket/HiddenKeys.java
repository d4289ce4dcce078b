package quire.feature.tiering.bucket;

import static quire.model.WatchedFuture.completedFuture;
import static quire.model.WatchedFuture.failedFuture;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import quire.spi.Bucket;
import quire.spi.BucketException;

/**
 * Finds what a bucket with versions still keeps of deleted objects: after a crash or a refusal in the middle of a deletion, or from a
 * release that only added delete markers.
 *
 * <p>That a key is hidden is no reason to erase it. Somebody else may have deleted a live object, whose old version is then its only copy.
 * So each folder's owner erases only those that it would delete anyway.
 */
public final class HiddenKeys {
    private HiddenKeys() {}

    /** A failure of the bucket ends the sweep, but not the work that it is a part of. The bucket's traffic reports it. */
    public static CompletableFuture<Void> sweep(
            Bucket bucket, String folder, Function<List<String>, CompletableFuture<Void>> eraseNeedless) {
        return sweep(bucket, folder, UnaryOperator.identity(), eraseNeedless);
    }

    /** @param skip is given the key at which a page has ended, and gives the one after which to go on */
    public static CompletableFuture<Void> sweep(
            Bucket bucket,
            String folder,
            UnaryOperator<String> skip,
            Function<List<String>, CompletableFuture<Void>> eraseNeedless) {
        return sweepAfter("", bucket, folder, skip, eraseNeedless)
                .exceptionallyCompose(failure -> Failures.cause(failure) instanceof BucketException
                        ? completedFuture(null)
                        : failedFuture(failure));
    }

    private static CompletableFuture<Void> sweepAfter(
            String after,
            Bucket bucket,
            String folder,
            UnaryOperator<String> skip,
            Function<List<String>, CompletableFuture<Void>> eraseNeedless) {
        return bucket.listHidden(folder, after).thenCompose(page -> {
            CompletableFuture<Void> erased =
                    page.keys().isEmpty() ? completedFuture(null) : eraseNeedless.apply(page.keys());
            return page.last().isEmpty()
                    ? erased
                    : erased.thenCompose(_ -> sweepAfter(skip.apply(page.last()), bucket, folder, skip, eraseNeedless));
        });
    }
}
