package quire.feature.tiering.backup;

import static quire.model.WatchedFuture.completedFuture;
import static quire.model.WatchedFuture.failedFuture;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.function.Function;
import quire.feature.tiering.bucket.BucketService;
import quire.feature.tiering.bucket.DeletionGuard;
import quire.feature.tiering.bucket.Failures;
import quire.feature.tiering.bucket.HiddenKeys;
import quire.model.WatchedFuture;
import quire.model.codec.ByteReader;
import quire.model.codec.ByteWriter;
import quire.spi.Bucket;

/** The backups of one journal, or of the catalog, of one cluster. Any thread may use it, and its futures complete on any. */
public final class BackupFolder {
    /** A restore passes over this many that are damaged. If more are, the cause is another, such as the wrong key. */
    private static final int MAX_PASSED_OVER = 3;

    public record Found<T>(BackupName name, T contents) {}

    private final BucketService service;
    private final Bucket bucket;
    private final String folder;
    private final byte[] secret;

    private BackupFolder(BucketService service, Bucket bucket, long clusterId, String subject, byte[] secret) {
        this.service = service;
        this.bucket = bucket;
        this.folder = ofCluster(clusterId) + subject + "/";
        this.secret = secret;
    }

    /** What the keys of all its backups start with. */
    static String ofCluster(long clusterId) {
        return "backup/%016x/".formatted(clusterId);
    }

    static BackupFolder ofJournal(BucketService service, Bucket bucket, long clusterId, int journal) {
        return new BackupFolder(service, bucket, clusterId, Integer.toString(journal), BackupCipher.NO_SECRET);
    }

    public static BackupFolder ofCatalog(BucketService service, Bucket bucket, long clusterId) {
        return new BackupFolder(service, bucket, clusterId, "catalog", service.catalogSecret());
    }

    /** The newest first. */
    public CompletableFuture<List<BackupName>> list() {
        return listAll(bucket, folder).thenApply(this::namesAmong);
    }

    /** It takes one request. */
    CompletableFuture<Optional<BackupName>> newest() {
        return bucket.list(folder, "")
                .thenApply(page -> namesAmong(page).stream().findFirst());
    }

    private List<BackupName> namesAmong(List<Bucket.Listed> keys) {
        return keys.stream()
                .flatMap(each -> BackupName.parse(each.key().substring(folder.length()), each.sizeBytes()).stream())
                .toList();
    }

    @Override
    public String toString() {
        return folder;
    }

    static CompletableFuture<List<Bucket.Listed>> listAll(Bucket bucket, String folder) {
        return listOn(bucket, folder, new ArrayList<>());
    }

    private static CompletableFuture<List<Bucket.Listed>> listOn(
            Bucket bucket, String folder, List<Bucket.Listed> soFar) {
        return bucket.list(folder, soFar.isEmpty() ? "" : soFar.getLast().key())
                .thenCompose(page -> soFar.addAll(page) ? listOn(bucket, folder, soFar) : completedFuture(soFar));
    }

    /** Completes once it has been read back. */
    CompletableFuture<BackupName> write(BackupName name, Consumer<ByteWriter> contents) {
        return write(name, contents, (key, plain) -> BackupCipher.seal(key, plain, secret));
    }

    /** The same for a manifest, from cluster version 3. */
    CompletableFuture<BackupName> writeDeflated(BackupName name, Consumer<ByteWriter> contents) {
        return write(name, contents, BackupCipher::sealDeflated);
    }

    private CompletableFuture<BackupName> write(
            BackupName name, Consumer<ByteWriter> contents, BiFunction<String, byte[], ByteBuffer> seal) {
        String key = folder + name.text();
        return WatchedFuture.supplyAsync(
                        () -> seal.apply(
                                key,
                                new ByteWriter()
                                        .struct(contents, Consumer::accept)
                                        .toArray()),
                        service.worker())
                .thenCompose(bytes -> {
                    BackupName written = name.withSize(bytes.remaining());
                    return bucket.put(key, List.of(bytes)).thenCompose(_ -> read(written, _ -> written));
                });
    }

    public <T> CompletableFuture<T> read(BackupName name, Function<ByteReader, T> reader) {
        String key = folder + name.text();
        return service.checked(() -> bucket.get(key, 0, name.sizeBytes())
                .thenApply(bytes -> new ByteReader(BackupCipher.open(key, bytes, secret)).struct(reader)));
    }

    /** The first of these that is intact, or empty if there are no names. */
    public <T> CompletableFuture<Optional<Found<T>>> readFirst(List<BackupName> names, Function<ByteReader, T> reader) {
        if (names.isEmpty()) {
            return completedFuture(Optional.empty());
        }
        List<BackupName> others = names.stream().skip(1).limit(MAX_PASSED_OVER).toList();
        return read(names.getFirst(), reader)
                .thenApply(contents -> Optional.of(new Found<>(names.getFirst(), contents)))
                .exceptionallyCompose(failure -> Failures.isLoss(failure) && !others.isEmpty()
                        ? readFirst(others, reader)
                        : failedFuture(failure));
    }

    /** The same, but empty if none is intact. */
    <T> CompletableFuture<Optional<Found<T>>> readAny(List<BackupName> names, Function<ByteReader, T> reader) {
        return readFirst(names, reader)
                .exceptionallyCompose(failure ->
                        Failures.isLoss(failure) ? completedFuture(Optional.empty()) : failedFuture(failure));
    }

    /** Of names that are in order: the one that was the newest at that time, and those before it. Only the first is still needed. */
    static List<BackupName> madeBy(Collection<BackupName> names, long steadyMillis) {
        return names.stream()
                .dropWhile(name -> name.steadyMillis() > steadyMillis)
                .toList();
    }

    /** Erases the versions that the bucket still keeps of this cluster's backups from before that one. */
    CompletableFuture<Void> eraseHiddenBefore(BackupName oldestKept, DeletionGuard guard) {
        return HiddenKeys.sweep(
                bucket,
                folder,
                keys -> guard.delete(
                        keys.stream()
                                .flatMap(key -> BackupName.parse(key.substring(folder.length()), 0).stream())
                                .filter(name -> BackupName.NEWEST_FIRST.compare(name, oldestKept) > 0)
                                .toList(),
                        this::delete));
    }

    /** Of this cluster's own, as many as one request takes. */
    CompletableFuture<Void> delete(List<BackupName> names) {
        return service.deleteWhatCanBe(names.reversed().stream()
                .limit(Bucket.MAX_KEYS)
                .map(name -> folder + name.text())
                .toList());
    }
}
