package quire.feature.tiering.bucket;

import static java.nio.charset.StandardCharsets.US_ASCII;

import java.nio.ByteBuffer;
import java.util.List;
import java.util.concurrent.CompletableFuture;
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
        String self = nameOf(clusterId);
        String key = FOLDER + self;
        ByteBuffer mark = US_ASCII.encode("A Quire cluster keeps its old messages under this prefix.\n");
        return requireNoHeir(bucket).thenCompose(_ -> owners(bucket))
                .thenCompose(owners -> {
                    if (!owners.isEmpty() && !owners.contains(self)) {
                        throw misconfigured(
                                "the prefix belongs to cluster " + owners.getFirst() + "; give each cluster its own");
                    }
                    return bucket.put(key, List.of(mark.duplicate()));
                })
                .thenCompose(_ -> bucket.get(key, 0, mark.remaining()))
                .thenAccept(read -> {
                    if (!read.equals(mark)) {
                        throw misconfigured("the bucket returned other bytes for " + key + " than were just written");
                    }
                });
    }

    static CompletableFuture<Void> requireNoHeir(Bucket bucket) {
return heirs(bucket).thenAccept(heirs -> {
if (!heirs.isEmpty()) { throw misconfigured("the prefix has been taken over by cluster " + heirs.getFirst() + ", which was restored from it"); }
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

    /** From then on nobody can restore from the prefix, and its owner's nodes don't use it if they start again. */
    public static CompletableFuture<Void> inherit(Bucket bucket, long clusterId) {
        return bucket.put(
                HEIRS + nameOf(clusterId),
                List.of(US_ASCII.encode("A restored Quire cluster has taken this prefix over.\n")));
    }

    public static String nameOf(long clusterId) {
        return "%016x".formatted(clusterId);
    }

    private static CompletableFuture<List<String>> marks(Bucket bucket, String folder) {
        return bucket.list(folder, "")
                .thenApply(marks -> marks.stream()
                        .map(mark -> mark.key().substring(folder.length()))
                        .toList());
    }

    private static BucketException misconfigured(String message) {
        return new BucketException(BucketException.Reason.MISCONFIGURED, message);
    }
}
