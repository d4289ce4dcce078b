package quire.feature.tiering.bucket;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static quire.model.WatchedFuture.completedFuture;
import static quire.model.WatchedFuture.failedFuture;

import java.nio.ByteBuffer;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import quire.model.metadata.Restoration;
import quire.spi.Bucket;
import quire.spi.BucketException;

/**
 * Marks a prefix as one cluster's, so that a setting copied from another cluster is noticed at once. Two clusters that start
 * together may both succeed. That harms neither, since every other key begins with its cluster's id.
 */
public final class PrefixOwner {
    private static final String FOLDER = "owner/";
    private static final String HEIRS = "heir/";

    private PrefixOwner() {}

    /** Lists, writes and reads, so it also shows that the login may do those. */
    public static CompletableFuture<Void> claim(Bucket bucket, long clusterId) {
        String key = keyOf(clusterId);
        ByteBuffer mark = US_ASCII.encode("A Quire cluster keeps its old messages under this prefix.\n");
        return requireNoHeir(bucket)
                .thenCompose(_ -> isClaimedBy(bucket, clusterId))
                .thenCompose(_ -> bucket.put(key, List.of(mark.duplicate())))
                .thenCompose(_ -> bucket.get(key, 0, mark.remaining()))
                .thenAccept(read -> {
                    if (!read.equals(mark)) {
                        throw misconfigured("the bucket returned other bytes for " + key + " than were just written");
                    }
                });
    }

    /** It fails if the prefix is another cluster's. */
    static CompletableFuture<Boolean> isClaimedBy(Bucket bucket, long clusterId) {
        return owners(bucket)
                .thenCompose(owners -> isAmong(owners, bucket, clusterId).thenApply(isMarked -> {
                    if (!isMarked && !owners.isEmpty()) {
                        throw misconfigured(
                                "the prefix belongs to cluster " + owners.getFirst() + "; give each cluster its own");
                    }
                    return isMarked;
                }));
    }

    public static CompletableFuture<Boolean> isMarkedBy(Bucket bucket, long clusterId) {
        return owners(bucket).thenCompose(owners -> isAmong(owners, bucket, clusterId));
    }

    /** A listing may leave the mark out, so it is then asked for by name. */
    private static CompletableFuture<Boolean> isAmong(List<String> owners, Bucket bucket, long clusterId) {
        return owners.contains(nameOf(clusterId))
                ? completedFuture(true)
                : bucket.get(keyOf(clusterId), 0, 1)
                        .thenApply(_ -> true)
                        .exceptionallyCompose(failure ->
                                Failures.confirmsAbsence(failure) ? completedFuture(false) : failedFuture(failure));
    }

    static String keyOf(long clusterId) {
        return FOLDER + nameOf(clusterId);
    }

    static CompletableFuture<Void> requireNoHeir(Bucket bucket) {
        return heirs(bucket).thenAccept(heirs -> {
            if (!heirs.isEmpty()) {
                throw misconfigured("the prefix has been taken over by cluster " + heirs.getFirst()
                        + ", which was restored from it");
            }
        });
    }

    /** The clusters that have claimed it, by their ids in hexadecimal. */
    public static CompletableFuture<List<String>> owners(Bucket bucket) {
        return marks(bucket, FOLDER);
    }

    /** The restored clusters that have taken it over. */
    public static CompletableFuture<List<String>> heirs(Bucket bucket) {
        return marks(bucket, HEIRS);
    }

    /** The same, without a cluster and those from which it descends. */
    public static CompletableFuture<List<String>> heirsBesides(Bucket bucket, long clusterId, Restoration descent) {
        return heirs(bucket)
                .thenApply(heirs -> heirs.stream()
                        .filter(heir -> !heir.equals(nameOf(clusterId))
                                && descent.sources().stream()
                                        .noneMatch(source -> heir.equals(nameOf(source.clusterId()))))
                        .toList());
    }

    /** From then on nobody can restore from the prefix, and its owner's nodes don't use it if they start again. */
    public static CompletableFuture<Void> inherit(Bucket bucket, long clusterId) {
        return bucket.put(
                HEIRS + nameOf(clusterId),
                List.of(US_ASCII.encode("A restored Quire cluster has taken this prefix over.\n")));
    }

    public static String nameOf(long clusterId) {
        return "%016x".formatted(clusterId);
    }

    static CompletableFuture<List<String>> marks(Bucket bucket, String folder) {
        return bucket.list(folder, "")
                .thenApply(marks -> marks.stream()
                        .map(mark -> mark.key().substring(folder.length()))
                        .toList());
    }

    static BucketException misconfigured(String message) {
        return new BucketException(BucketException.Reason.MISCONFIGURED, message);
    }
}
