package quire.feature.tiering.backup;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongUnaryOperator;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import quire.feature.tiering.backup.Manifest.CopyObject;
import quire.feature.tiering.backup.PieceListing.Listed;
import quire.feature.tiering.object.Extent;
import quire.feature.tiering.object.PieceKey;
import quire.feature.tiering.object.Span;
import quire.feature.tiering.state.DroppedPieces;
import quire.feature.tiering.state.TierEntry;
import quire.feature.tiering.state.Tiers;
import quire.model.OffsetRange;
import quire.model.PieceIds;
import quire.model.WatchedFuture;
import quire.model.entry.SavedPiece;
import quire.model.entry.Section;
import quire.model.metadata.Topic;
import quire.partition.JournalState;
import quire.partition.Partition;
import quire.spi.BucketSettings;
import quire.spi.JournalContext;

/**
 * A journal's pieces at one position, and what must be copied before that is a backup.
 *
 * <p>A tiered piece is cut where its uploads end. A groups' shard or a compacted piece is saved whole instead, since its early batches
 * are trimmed on the strength of later ones. What earlier backups have copied of those is used again. A piece is left out
 * while it lists a cleaned copy that its own journal has yet to save: see {@link ForeignCopies}.
 */
final class ManifestDraft {
    private final PieceListing listing;
    private final int journal;
    private final long nowMillis;
    private final long knownFromMillis;
    private final long lackedSinceMillis;
    private final BackupTimes times;
    private final List<SavedPiece> pieces = new ArrayList<>();

    /** The offsets that only copies can hold. */
    private final SortedMap<PieceKey, OffsetRange> untiered = new TreeMap<>();

    private final Manifest.Legacy previous;
    private final List<CopyObject> kept = new ArrayList<>();
    private final Manifest manifest;
    private final Map<Long, Removals.Removal> removals = new TreeMap<>();
    private final List<Removals.Unsaved> unsaved = new ArrayList<>();
    private long tidyAtMillis = Long.MAX_VALUE;

    record Missing(PieceKey piece, long from, long to) {}

    /**
     * All that is missing of one partition, in the order of its pieces and offsets.
     *
     * @param generation changes with each cleaning
     */
    record Uncopied(long partitionId, long generation, long bytes, List<Missing> ranges) {}

    /**
     * A journal at one position, for another thread to read.
     *
     * @param leftOut the births of the pieces that must wait, by id
     */
    record Snapshot(
            int journal,
            long nowMillis,
            PieceListing listing,
            Map<Long, Long> leftOut,
            TierEntry.Restored tiers,
            List<List<Extent>> recent,
            List<Section> entries,
            long doubtMillis,
            Removals removals,
            DroppedPieces.Listed dropped) {
        /** For the engine thread, right after the listing's last step. */
        static Snapshot of(
                JournalContext journal,
                PieceListing listing,
                List<Partition> leftOut,
                long doubtMillis,
                Removals removals) {
            JournalState state = journal.replica().state();
            Tiers tiers = state.machine(Tiers.TYPE);
            return new Snapshot(
                    journal.id(),
                    journal.nowMillis(),
                    listing,
                    leftOut.stream().collect(Collectors.toMap(Partition::id, Partition::bornMillis)),
                    tiers.forBackup(),
                    tiers.map().recent(),
                    state.entriesForBackup(),
                    doubtMillis,
                    removals,
                    tiers.dropped().forBackup());
        }

        /** The journal time of the oldest batch that the backup will lack, or {@code Long.MAX_VALUE}. */
        long lackedSinceMillis() {
            return listing.pieces().stream()
                    .mapToLong(Listed::untieredSinceMillis)
                    .reduce(leftOut.values().stream().reduce(Long.MAX_VALUE, Math::min), Math::min);
        }
    }

    /**
     * It visits every piece, so it isn't for the engine thread.
     *
     * @param completeMillis gives the wall time before which a backup is complete, from {@link Snapshot#lackedSinceMillis}
     */
    ManifestDraft(
            Snapshot snapshot, BucketSettings settings, LongUnaryOperator completeMillis, Manifest.Legacy previous) {
        this.previous = previous;
        this.listing = snapshot.listing;
        this.journal = snapshot.journal;
        this.nowMillis = snapshot.nowMillis;
        this.knownFromMillis = snapshot.removals.knownFromMillis();
        this.lackedSinceMillis = snapshot.lackedSinceMillis();
        this.times = BackupTimes.of(settings);
        snapshot.removals.latest().forEach(removal -> removals.put(removal.topicNumber(), removal));
        listing.pieces().stream()
                .filter(piece -> !snapshot.leftOut.containsKey(piece.whole().id()))
                .forEach(this::add);
        previous.copies().forEach(object -> keepIfWorthIt(object, settings.objectBytes()));
        this.manifest = new Manifest(
                completeMillis.applyAsLong(lackedSinceMillis),
                0,
                snapshot.tiers,
                snapshot.recent,
                pieces,
                kept,
                snapshot.entries,
                snapshot.doubtMillis,
                snapshot.removals.equals(Removals.UNKNOWN)
                        ? Removals.UNKNOWN
                        : new Removals(snapshot.removals.knownFromMillis(), List.copyOf(removals.values()), unsaved),
                snapshot.dropped);
    }

    private void add(Listed listed) {
        SavedPiece piece = listed.whole();
        long number = Topic.numberOf(piece.id());
        if (!(listed.topic() instanceof Topic topic)) {
            // The metadata may have yet to tell of it.
            tidyAtMillis = nowMillis;
            if (listing.isDeleted(number)) {
                removals.put(number, new Removals.Removal(number, nowMillis, true, 0));
            }
            return;
        }
        PieceKey key = listed.key();
        SavedPiece saved = listed.upToTieredEnd(journal);
        long end = saved.extent().endOffset();
        // Its topic has stopped being compacted, and its uploads have yet to catch up.
        boolean wouldShrink =
                previous.of(key) instanceof SavedPiece before && before.extent().endOffset() > end;
        if (wouldShrink
                || topic.name().equals(Topic.GROUPS)
                || topic.cleanup().compacts()
                || PieceIds.isCopy(piece.id())) {
            saved = listed.upToEnd(journal);
            untiered.put(key, new OffsetRange(piece.id(), end, saved.extent().endOffset()));
        }
        if (topic.retentionBytes() >= 0) {
            // Its size must be known even if it was trimmed before this leader began to keep track.
            removals.putIfAbsent(number, new Removals.Removal(number, knownFromMillis, false, 0));
        }
        long unsavedBytes = piece.bytesEver() - saved.bytesEver();
        if (topic.retentionBytes() >= 0 && unsavedBytes > 0) {
            unsaved.add(new Removals.Unsaved(piece.id(), unsavedBytes));
        }
        removals.computeIfPresent(
                number,
                (_, last) -> new Removals.Removal(
                        number, last.timeMillis(), last.isTopicDeleted(), Math.max(unsavedBytes, last.unsavedBytes())));
        pieces.add(saved);
    }

    /** One that is small or partly dead is copied afresh in time, which keeps the list short and erases what was deleted. */
    private void keepIfWorthIt(CopyObject object, int objectBytes) {
        long liveBytes = 0;
        boolean hasDead = false;
        boolean overlapsTier = false;
        for (Extent extent : object.extents()) {
            Span span = extent.span();
            OffsetRange wanted = untiered.get(extent.piece());
            liveBytes += wanted != null && span.endOffset() > wanted.from() ? span.sizeBytes() : 0;
            Listed piece = listing.find(extent.piece());
            // By bytes, since a piece may start within a batch, which no fresh copy would cure.
            hasDead |= wanted == null || piece == null || span.bytesBefore() < piece.bytesBeforeStart();
            // Its topic has stopped being compacted, and a piece's extents must never overlap.
            overlapsTier |= piece != null && span.baseOffset() < piece.tiered().offset();
        }
        long dueMillis = object.madeMillis() + times.recopyMillis();
        boolean isDue = nowMillis >= dueMillis && (hasDead || liveBytes < objectBytes / 8);
        if (!overlapsTier && !object.isExcerpt() && liveBytes > 0 && !isDue) {
            kept.add(object);
            tidyAtMillis = hasDead ? Math.min(tidyAtMillis, dueMillis) : tidyAtMillis;
        }
    }

    /** See {@link Snapshot#lackedSinceMillis}. */
    long lackedSinceMillis() {
        return lackedSinceMillis;
    }

    /** When another backup is due even if the journal stays as it is, to let go of what this one keeps for a while. */
    long tidyAtMillis() {
        return tidyAtMillis;
    }

    /** The smallest first, so that a large table holds up no other. */
    List<Uncopied> missing() {
        Map<PieceKey, List<Extent>> copied = kept.stream()
                .flatMap(object -> object.extents().stream())
                .sorted(Extent.ORDER)
                .collect(Collectors.groupingBy(Extent::piece));
        Map<Long, Uncopied> byPartition = new TreeMap<>();
        Map<Long, Long> generations = untiered.keySet().stream()
                .collect(Collectors.toMap(
                        piece -> PieceIds.partitionOf(piece.pieceId()), PieceKey::bornMillis, Math::max));
        untiered.forEach((piece, wanted) -> {
            Listed listed = Objects.requireNonNull(listing.find(piece));
            List<Missing> ranges = new ArrayList<>();
            long bytes =
                    listed.whole().extent().retainedBytes() - listed.tiered().liveBytes();
            long from = wanted.from();
            for (Extent extent : copied.getOrDefault(piece, List.of())) {
                ranges.add(new Missing(piece, from, extent.span().baseOffset()));
                bytes -= extent.span().endOffset() > from ? extent.span().sizeBytes() : 0;
                from = Math.max(from, extent.span().endOffset());
            }
            ranges.add(new Missing(piece, from, wanted.to()));
            ranges.removeIf(range -> range.from() >= range.to());
            if (!ranges.isEmpty()) {
                long id = PieceIds.partitionOf(piece.pieceId());
                byPartition.merge(
                        id,
                        new Uncopied(id, generations.getOrDefault(id, 0L), bytes, ranges),
                        (first, next) -> new Uncopied(
                                id,
                                first.generation,
                                first.bytes + next.bytes,
                                Stream.concat(first.ranges.stream(), next.ranges.stream())
                                        .toList()));
            }
        });
        return byPartition.values().stream()
                .sorted(Comparator.comparingLong(Uncopied::bytes))
                .toList();
    }

    List<CopyObject> copiesWith(List<CopyObject> added) {
        return Stream.concat(kept.stream(), added.stream()).toList();
    }

    /**
     * @param late the ids of the partitions that the added copies don't complete
     * @param readPrevious gets the previous backup's whole manifest
     */
    CompletableFuture<Manifest> completedBy(
            List<CopyObject> added,
            long nextSequence,
            Set<Long> late,
            Supplier<CompletableFuture<Manifest>> readPrevious,
            SavedObjects objects) {
        Manifest whole = manifest.withCopies(copiesWith(added), nextSequence);
        if (late.isEmpty()) {
            return WatchedFuture.completedFuture(whole);
        }
        Set<Long> fromMap = previous.mappedAmong(late);
        CompletableFuture<PartialManifest.Mapped> mapped = fromMap.isEmpty()
                ? WatchedFuture.completedFuture(PartialManifest.Mapped.NONE)
                : readPrevious
                        .get()
                        .thenCompose(earlier -> PartialManifest.Mapped.find(earlier, whole, fromMap, objects));
        return mapped.thenApply(found -> new PartialManifest(journal, listing, previous, late, found).applyTo(whole));
    }
}
