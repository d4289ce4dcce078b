package quire.cli.recovery;

import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.ByteBuffer;
import java.nio.file.FileVisitOption;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.BiConsumer;
import java.util.stream.Stream;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.RecordBatch;
import quire.cli.support.CommandFailure;
import quire.feature.tiering.object.Extent;
import quire.feature.tiering.object.ObjectName;
import quire.feature.tiering.object.ObjectReader;
import quire.feature.tiering.object.ObjectWriter;
import quire.model.PieceIds;
import quire.model.WatchedFuture;
import quire.model.codec.MalformedException;
import quire.model.entry.CommittedBatch;

/**
 * One partition's batches in objects that an operator has copied out of the bucket. It goes by the objects' own directories, since a
 * loss may have taken every map and backup that named them.
 */
final class BucketCopy {
    /** An object's key is its cluster, its journal and its own name. */
    private static final int NAMES_IN_KEY = 3;

    /** A rewritten object repeats its originals' batches, but two histories can have different ones at an offset. */
    private record Identity(int epoch, long checksum) {}

    private final long partitionId;
    private final Map<String, Path> files = new HashMap<>();
    private final ObjectReader reader = new ObjectReader(this::read);
    private final List<Extent> extents = new ArrayList<>();
    private final SortedSet<ObjectName> unreadable = new TreeSet<>(Comparator.comparing(ObjectName::key));

    private BucketCopy(long partitionId) {
        this.partitionId = partitionId;
    }

    static BucketCopy of(Path folder, long partitionId) throws IOException {
        if (!Files.isDirectory(folder)) {
            throw new CommandFailure(folder + " is not a folder; --partition-id is for a copy of the bucket");
        }
        var copy = new BucketCopy(partitionId);
        try (Stream<Path> all = Files.walk(folder.toAbsolutePath().normalize(), FileVisitOption.FOLLOW_LINKS)) {
            all.filter(Files::isRegularFile).forEach(file -> nameOf(file).ifPresent(name -> copy.add(name, file)));
        }
        if (copy.files.isEmpty()) {
            throw new CommandFailure(
                    folder + " holds no objects; each must lie in folders CLUSTER/JOURNAL, as it does in the bucket");
        }
        if (copy.extents.isEmpty() && copy.unreadable.isEmpty()) {
            throw new CommandFailure("no object in " + folder + " has messages of partition " + partitionId);
        }
        copy.extents.sort(Comparator.comparingLong(extent -> extent.span().baseOffset()));
        return copy;
    }

    private static Optional<ObjectName> nameOf(Path file) {
        int names = file.getNameCount();
        return ObjectName.parse(
                file.subpath(Math.max(0, names - NAMES_IN_KEY), names).toString());
    }

    private void add(ObjectName name, Path file) {
        files.put(name.key(), file);
        try {
            reader.directory(name, Files.size(file)).join().stream()
                    .filter(extent -> isWanted(extent.piece().pieceId()))
                    .forEach(extents::add);
        } catch (IOException | CompletionException | MalformedException _) {
            unreadable.add(name);
        }
    }

    private boolean isWanted(long pieceId) {
        return !PieceIds.isArchive(pieceId) && PieceIds.partitionOf(pieceId) == partitionId;
    }

    /** Each comes once. It fails at the end if any object couldn't be read. */
    void forEachBatch(BiConsumer<String, RecordBatch> action) {
        NavigableMap<Long, Set<Identity>> seen = new TreeMap<>();
        for (Extent extent : extents) {
            seen.headMap(extent.span().baseOffset()).clear();
            for (Extent block : blocksOf(extent)) {
                for (RecordBatch batch : batchesOf(block)) {
                    if (seen.computeIfAbsent(batch.baseOffset(), _ -> new HashSet<>())
                            .add(new Identity(batch.partitionLeaderEpoch(), batch.checksum()))) {
                        action.accept(Long.toString(partitionId), batch);
                    }
                }
            }
        }
        if (!unreadable.isEmpty()) {
            throw new CommandFailure("messages may be missing, since %d of the objects can't be read, such as %s"
                    .formatted(unreadable.size(), files.get(unreadable.first().key())));
        }
    }

    private List<Extent> blocksOf(Extent extent) {
        return unlessDamaged(extent, reader.blocks(extent));
    }

    private List<RecordBatch> batchesOf(Extent block) {
        List<CommittedBatch> batches =
                unlessDamaged(block, reader.read(block, block.span().baseOffset(), ObjectWriter.BLOCK_BYTES));
        return batches.stream()
                .<RecordBatch>map(batch -> MemoryRecords.readableRecords(
                                ByteBuffer.wrap(batch.bytes().array()))
                        .firstBatch())
                .toList();
    }

    private <T> List<T> unlessDamaged(Extent extent, CompletableFuture<List<T>> read) {
        try {
            return read.join();
        } catch (CompletionException _) {
            unreadable.add(extent.place().object());
            return List.of();
        }
    }

    private CompletableFuture<ByteBuffer> read(String key, long position, int length) {
        try (var file = new RandomAccessFile(String.valueOf(files.get(key)), "r")) {
            byte[] bytes = new byte[length];
            file.seek(position);
            file.readFully(bytes);
            return WatchedFuture.completedFuture(ByteBuffer.wrap(bytes));
        } catch (IOException e) {
            return WatchedFuture.failedFuture(e);
        }
    }
}
