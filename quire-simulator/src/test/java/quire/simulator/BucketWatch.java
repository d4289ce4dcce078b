package quire.simulator;

import static java.util.concurrent.CompletableFuture.completedFuture;

import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.BiConsumer;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import quire.feature.tiering.bucket.Failures;
import quire.feature.tiering.object.Extent;
import quire.feature.tiering.object.ObjectName;
import quire.feature.tiering.object.ObjectReader;
import quire.feature.tiering.object.Span;
import quire.feature.tiering.state.Retirements;
import quire.feature.tiering.state.Run;
import quire.feature.tiering.state.TierEntry;
import quire.feature.tiering.state.TierMap;
import quire.feature.tiering.state.Tiers;
import quire.model.PieceIds;
import quire.model.codec.MalformedException;
import quire.model.entry.CommittedBatch;
import quire.model.entry.Entry;
import quire.model.entry.Payload;
import quire.partition.JournalState;
import quire.partition.Partition;
import quire.spi.BucketException;
import quire.spi.PieceView;

/**
 * Sees the bucket as it really is, whatever it tells the nodes. It checks that all that was evicted can be read from there, as it was
 * committed, and that no object goes while a map names it.
 */
public final class BucketWatch {
    private final SimulatedCluster cluster;
    private final World world;
    private final Map<Run, List<Extent>> runs = new HashMap<>();
    private final Set<Extent> verified = new HashSet<>();

    /** The directory of each upload that was committed before its proof. */
    private final Map<ObjectName, List<Extent>> provenLater = new HashMap<>();

    /** By journal, the keys that its committed map names. */
    private final Map<Integer, Set<String>> named = new HashMap<>();

    /** By key, what each held before. */
    private final Map<String, byte[]> spoiled = new HashMap<>();

    /** Those with a bit that has flipped since their proofs. */
    private final Set<ObjectName> decayed = new HashSet<>();

    private final Map<Integer, Long> rebuildingUntil = new HashMap<>();
    private final Set<Integer> withSpoiledRun = new HashSet<>();
    private long readsExcusedUntil;
    private BiConsumer<SimulatedNode, Payload> listener = (_, _) -> {};

    BucketWatch(SimulatedCluster cluster) {
        this.cluster = cluster;
        this.world = cluster.world;
        cluster.bucket().beforeDeleting(this::checkDeletion);
        cluster.bucket().onFault(this::excuseReads);
    }

    private void excuseReads() {
        readsExcusedUntil = world.now() + World.SECOND / 2;
    }

    /** Whether the bucket has done anything, since just before a read began, that explains its failure. It may have joined a download that a pause held up. */
    boolean explains(@Nullable Throwable failure, SimulatedNode reader, int journal, long began) {
        Throwable cause = failure == null ? null : Failures.cause(failure);
        long heardAt = reader.process() instanceof NodeProcess process
                ? process.heardBy(readsExcusedUntil)
                : readsExcusedUntil;
        return (cause instanceof BucketException || cause instanceof MalformedException)
                && (began < heardAt + World.SECOND / 2
                        || (withSpoiledRun.contains(journal) && namesSpoiledObject(cause)));
    }

    private boolean namesSpoiledObject(Throwable failure) {
        return spoiled.keySet().stream().anyMatch(String.valueOf(failure.getMessage())::contains);
    }

    /** It hears of each entry of tiering, once that has committed and been checked. */
    public void listen(BiConsumer<SimulatedNode, Payload> onCommitted) {
        listener = listener.andThen(onCommitted);
    }

    /** The bucket loses all but an object's beginning, or somebody deletes it. Its old version must then stay while a map names it. */
    public void spoil(String key, boolean keepsBeginning) {
        world.note(() -> "FAULT the bucket spoils " + key);
        spoiled.putIfAbsent(key, cluster.bucket().objects().getOrDefault(key, new byte[0]));
        runs.keySet().stream()
                .map(Run::object)
                .filter(run -> run.key().equals(key))
                .forEach(run -> withSpoiledRun.add(run.journal()));
        if (keepsBeginning) {
            cluster.bucket().objects().computeIfPresent(key, (_, bytes) -> Arrays.copyOf(bytes, 80));
        } else {
            cluster.bucket().hide(key);
        }
    }

    /** One bit of an upload's first extent is stored wrongly, which only a whole read shows. */
    public void flipBitOf(List<Extent> directory) {
        String key = keyOf(directory.getFirst());
        world.note(() -> "FAULT the bucket flips a bit of " + key);
        if (cluster.bucket().objects().get(key) instanceof byte[] bytes && spoiled.putIfAbsent(key, bytes) == null) {
            byte[] flipped = bytes.clone();
            flipped[directory.getFirst().place().position() + 1] ^= 1;
            cluster.bucket().objects().put(key, flipped);
        }
    }

    /** The same once it has been read back. Returns false, and does nothing, while its journal may evict for a rebuild. */
    boolean flipBitOfProven(ObjectName object) {
        if (!(provenLater.get(object) instanceof List<Extent> directory)
                || spoiled.containsKey(object.key())
                || world.now() < rebuildingUntil.getOrDefault(object.journal(), 0L)) {
            return false;
        }
        flipBitOf(directory);
        decayed.add(object);
        return true;
    }

    /** An eviction for a rebuild trusts the proofs, which the promises allow. So the bits that have flipped since those flip back. */
    void onRebuilding(int journal) {
        rebuildingUntil.put(journal, world.now() + 2 * World.SECOND);
        decayed.stream()
                .filter(object -> object.journal() == journal)
                .forEach(object ->
                        cluster.bucket().objects().computeIfPresent(object.key(), (key, _) -> spoiled.get(key)));
        decayed.removeIf(object -> object.journal() == journal);
    }

    boolean hasSpoiledAny() {
        return !spoiled.isEmpty();
    }

    /** An upload that timed out, and was repeated, may arrive later still and put the object back. */
    boolean isSpoiled(String key) {
        return spoiled.containsKey(key)
                && !Arrays.equals(cluster.bucket().objects().get(key), spoiled.get(key));
    }

    void onCommit(SimulatedNode leader, int journal, JournalState state, Entry entry) {
        switch (entry.payload()) {
            case TierEntry.Tiered tiered -> {
                List<Extent> extents = tiered.extents();
                if (state.machine(Tiers.TYPE).map().recent().contains(extents)) {
                    if (tiered.isUnproven()) {
                        provenLater.put(Extent.objectOf(extents), extents);
                    } else {
                        extents.forEach(extent -> verify(leader, extent));
                    }
                    named.computeIfAbsent(journal, _ -> new HashSet<>()).add(keyOf(extents.getFirst()));
                }
            }
            case TierEntry.Proven(var object) ->
                provenLater.getOrDefault(object, List.of()).stream()
                        .filter(extent -> named.getOrDefault(journal, Set.of()).contains(object.key())
                                && !spoiled.containsKey(object.key()))
                        .forEach(extent -> verify(leader, extent));
            case TierEntry.MapChanged _, TierEntry.MapRebuilt _, Payload.Evictions _ ->
                named.put(journal, check(leader, journal, state));
            case TierEntry.ObjectsDeleted _ -> {}
            default -> {
                return;
            }
        }
        if (entry.payload() instanceof TierEntry.MapRebuilt && withSpoiledRun.remove(journal)) {
            excuseReads();
        }
        listener.accept(leader, entry.payload());
    }

    /** Returns the keys that the state's map names. */
    Set<String> check(SimulatedNode leader, int journal, JournalState state) {
        Tiers tiers = state.machine(Tiers.TYPE);
        Set<String> keys = tiers.map().runs().stream()
                .map(run -> run.object().key())
                .collect(Collectors.toCollection(HashSet::new));
        Map<Long, Long> reached = new HashMap<>();
        Set<ObjectName> unproven = tiers.proofs().unprovenObjects().collect(Collectors.toSet());
        long storedBytes = 0;
        for (Extent extent : extentsOf(tiers.map())) {
            Span span = extent.span();
            keys.add(keyOf(extent));
            storedBytes += span.sizeBytes();
            if (extent.piece().in(state) instanceof PieceView piece && span.endOffset() > piece.startOffset()) {
                Long before = reached.put(piece.id(), span.endOffset());
                if (before == null ? span.baseOffset() > piece.startOffset() : span.baseOffset() != before) {
                    throw world.violation("journal %d's map has a gap or an overlap before %s", journal, extent);
                }
                boolean isEvicted = Math.max(span.baseOffset(), piece.startOffset()) < piece.localStart();
                boolean isUnproven = unproven.contains(extent.place().object());
                if (isEvicted && isUnproven && !cluster.invariants.journal(journal).forfeited) {
                    throw world.violation("journal %d has evicted the unproven %s", journal, extent);
                }
                if (isEvicted || !(isUnproven || spoiled.containsKey(keyOf(extent)))) {
                    verify(leader, extent);
                }
            }
        }
        for (Partition piece : state.partitions()) {
            if (reached.getOrDefault(piece.id(), piece.startOffset())
                    < Math.max(piece.localStart(), tiers.tieredOffset(piece.id()))) {
                throw world.violation(
                        "journal %d's map lacks tiered or evicted offsets of %s",
                        journal, cluster.partition(PieceIds.ownerOf(piece.id())));
            }
        }
        if (storedBytes != tiers.storedBytes()) {
            throw world.violation(
                    "journal %d counts %d bytes in the bucket, and its map %d",
                    journal, tiers.storedBytes(), storedBytes);
        }
        return keys;
    }

    /** In the order in which a look-up meets them, without the rows of retired objects. */
    public List<Extent> extentsOf(TierMap map) {
        return Stream.concat(
                        map.runs().stream()
                                .map(run -> runs.computeIfAbsent(
                                        run,
                                        _ -> read(
                                                run,
                                                () -> run.tree()
                                                        .scan(
                                                                this::get,
                                                                Retirements.PIECE,
                                                                Long.MAX_VALUE,
                                                                Integer.MAX_VALUE)))),
                        map.recent().stream())
                .flatMap(List::stream)
                .toList();
    }

    private void verify(SimulatedNode leader, Extent extent) {
        if (verified.add(extent)
                || spoiled.containsKey(keyOf(extent))
                || !cluster.bucket().objects().containsKey(keyOf(extent))) {
            long offset = extent.span().baseOffset();
            List<CommittedBatch> batches =
                    read(extent, () -> new ObjectReader(this::get).read(extent, offset, Integer.MAX_VALUE));
            SimulatedPartition partition = cluster.partition(extent.piece().pieceId());
            if (partition.keepsPromises()) {
                partition.history.checkRead(
                        leader,
                        offset,
                        batches.stream().map(batch -> batch.bytes().array()).toList());
            }
        }
    }

    private <T> T read(Object what, Supplier<CompletableFuture<T>> read) {
        try {
            return read.get().join();
        } catch (CompletionException e) {
            throw world.violation("a journal counts on %s, but %s", what, Failures.describe(e));
        }
    }

    private CompletableFuture<ByteBuffer> get(String key, long position, int length) {
        return cluster.bucket().objects().get(key) instanceof byte[] bytes && position + length <= bytes.length
                ? completedFuture(ByteBuffer.wrap(bytes, (int) position, length))
                : CompletableFuture.failedFuture(
                        new BucketException(BucketException.Reason.NO_SUCH_OBJECT, "the bucket doesn't have it"));
    }

    private void checkDeletion(String key) {
        ObjectName.parse(key)
                .map(ObjectName::journal)
                .filter(named::containsKey)
                .filter(journal -> !cluster.invariants.journal(journal).forfeited)
                .ifPresent(journal -> {
                    if (named.getOrDefault(journal, Set.of()).contains(key)) {
                        throw world.violation("%s is deleted while its journal's map names it", key);
                    }
                });
    }

    /** As that node has applied it. */
    public JournalState stateAt(SimulatedNode node, int journal) {
        return Objects.requireNonNull(node.process()).store.replica(journal).state();
    }

    /** The keys of the objects and hidden versions that have this text anywhere, whether they count or not. */
    public List<String> objectsHolding(String text) {
        return Stream.of(cluster.bucket().objects(), cluster.bucket().hidden())
                .flatMap(objects -> objects.entrySet().stream())
                .filter(object -> new String(object.getValue(), StandardCharsets.ISO_8859_1).contains(text))
                .map(Map.Entry::getKey)
                .toList();
    }

    private static String keyOf(Extent extent) {
        return extent.place().object().key();
    }
}
