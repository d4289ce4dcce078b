package quire.feature.tiering.backup;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import quire.feature.tiering.backup.Manifest.CopyObject;
import quire.feature.tiering.object.Extent;
import quire.feature.tiering.object.PieceKey;
import quire.feature.tiering.object.Span;
import quire.feature.tiering.state.Tiers;
import quire.model.OffsetRange;
import quire.model.PieceIds;
import quire.model.entry.SavedPiece;
import quire.model.entry.SealedPiece;
import quire.model.entry.Section;
import quire.model.metadata.Catalog;
import quire.model.metadata.Topic;
import quire.partition.JournalState;
import quire.partition.Partition;
import quire.spi.BucketSettings;
import quire.spi.JournalContext;
import quire.spi.PieceView;

/**
 * A journal's pieces at one position, and what must be copied before that is a backup.
 *
 * <p>A tiered piece is cut where its uploads end. A groups' shard or a compacted piece is saved whole instead, since its early batches
 * are trimmed on the strength of later ones. What earlier backups have copied of those is used again. A piece is left out
 * while it lists a cleaned copy that its own journal has yet to save: see {@link ForeignCopies}.
 */
final class ManifestDraft {
    private final JournalState state;
    private final Catalog catalog;
    private final int journal;
    private final long nowMillis;
    private final BackupTimes times;
    private final List<SavedPiece> pieces = new ArrayList<>();

    /** The offsets that only copies can hold. */
    private final SortedMap<PieceKey, OffsetRange> untiered = new TreeMap<>();

    private final Manifest.Legacy previous;
    private final List<CopyObject> kept = new ArrayList<>();
    private final Manifest manifest;
    private final Map<Long, Removals.Removal> removals = new TreeMap<>();
    private long tidyAtMillis = Long.MAX_VALUE;

    record Missing(PieceKey piece, long from, long to) {}

    /**
     * For the engine thread.
     *
     * @param leftOut the ids of pieces
     */
    ManifestDraft(
            JournalContext context,
            Catalog catalog,
            BucketSettings settings,
            long completeMillis,
            Set<Long> leftOut,
            Manifest.Legacy previous,
            long doubtMillis,
            Removals logged) {
        logged.latest().forEach(removal -> removals.put(removal.topicNumber(), removal));
        this.previous = previous;
        this.state = context.replica().state();
        this.catalog = catalog;
        this.journal = context.id();
        this.nowMillis = context.nowMillis();
        this.times = BackupTimes.of(settings);
        List<Partition> held = state.partitions().stream()
                .filter(piece -> !leftOut.contains(piece.id()))
                .filter(piece -> !PieceIds.isAnnex(piece.id())
                        || (PieceIds.isCopy(piece.id()) && piece.piece().sealed()))
                .toList();
        Map<Long, List<Section>> sections =
                state.sectionsForBackup(held.stream().map(Partition::id).collect(Collectors.toSet()), nowMillis);
        held.forEach(piece -> add(piece, sections.getOrDefault(piece.id(), List.of())));

        previous.copies().forEach(object -> keepIfWorthIt(object, settings.objectBytes()));
        Tiers tiers = state.machine(Tiers.TYPE);
        this.manifest = new Manifest(
                completeMillis,
                0,
                tiers.forBackup(),
                tiers.map().recent(),
                pieces,
                kept,
                state.entriesForBackup(),
                doubtMillis,
                logged.equals(Removals.UNKNOWN)
                        ? logged
                        : new Removals(logged.knownFromMillis(), List.copyOf(removals.values())));
    }

    private void add(Partition piece, List<Section> sections) {
        long number = Topic.numberOf(piece.id());
        if (!(catalog.topicOfPartition(PieceIds.partitionOf(piece.id())) instanceof Topic topic)) {
            // The metadata may have yet to tell of it.
            tidyAtMillis = nowMillis;
            if (RemovalLog.isDeleted(number, catalog)) {
                removals.put(number, new Removals.Removal(number, nowMillis, true, 0));
            }
            return;
        }
        Tiers.TieredEnd tiered = state.machine(Tiers.TYPE).endOf(piece.id());
        long bytesBeforeStart = piece.bytesEver() - piece.retainedBytes();
        long end = Math.max(piece.startOffset(), tiered.offset());
        long bytesEver = end == piece.startOffset() ? bytesBeforeStart : tiered.bytesBefore();
        // Its topic has stopped being compacted, and its uploads have yet to catch up.
        boolean wouldShrink =
                previous.of(piece) instanceof SavedPiece saved && saved.extent().endOffset() > end;
        if (wouldShrink
                || topic.name().equals(Topic.GROUPS)
                || topic.cleanup().compacts()
                || PieceIds.isCopy(piece.id())) {
            untiered.put(PieceKey.of(piece), new OffsetRange(piece.id(), end, piece.nextOffset()));
            end = piece.nextOffset();
            bytesEver = piece.bytesEver();
        }
        long unsavedBytes = piece.bytesEver() - bytesEver;
        removals.computeIfPresent(
                number,
                (_, last) -> new Removals.Removal(
                        number, last.timeMillis(), last.isTopicDeleted(), Math.max(unsavedBytes, last.unsavedBytes())));
        var extent = new SealedPiece(
                piece.piece().number(),
                journal,
                piece.startOffset(),
                end,
                bytesEver - bytesBeforeStart,
                piece.oldestMillis(),
                piece.maxTimestamp(),
                piece.startEpoch(),
                piece.lastEpoch());
        pieces.add(new SavedPiece(piece.id(), piece.bornMillis(), piece.piece(), extent, bytesEver, sections));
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
            // By bytes, since a piece may start within a batch, which no fresh copy would cure.
            hasDead |= wanted == null
                    || !(extent.piece().in(state) instanceof PieceView piece)
                    || span.bytesBefore() < piece.bytesBeforeStart();
            // Its topic has stopped being compacted, and a piece's extents must never overlap.
            overlapsTier |= extent.piece().in(state) != null
                    && span.baseOffset()
                            < state.machine(Tiers.TYPE)
                                    .tieredOffset(extent.piece().pieceId());
        }
        long dueMillis = object.madeMillis() + times.recopyMillis();
        boolean isDue = nowMillis >= dueMillis && (hasDead || liveBytes < objectBytes / 8);
        if (!overlapsTier && liveBytes > 0 && !isDue) {
            kept.add(object);
            tidyAtMillis = hasDead ? Math.min(tidyAtMillis, dueMillis) : tidyAtMillis;
        }
    }

    /** When another backup is due even if the journal stays as it is, to let go of what this one keeps for a while. */
    long tidyAtMillis() {
        return tidyAtMillis;
    }

    /** In the order of the pieces and offsets. */
    List<Missing> missing() {
        Map<PieceKey, List<Extent>> copied = kept.stream()
                .flatMap(object -> object.extents().stream())
                .sorted(Extent.ORDER)
                .collect(Collectors.groupingBy(Extent::piece));
        List<Missing> missing = new ArrayList<>();
        untiered.forEach((piece, wanted) -> {
            long from = wanted.from();
            for (Extent extent : copied.getOrDefault(piece, List.of())) {
                missing.add(new Missing(piece, from, extent.span().baseOffset()));
                from = Math.max(from, extent.span().endOffset());
            }
            missing.add(new Missing(piece, from, wanted.to()));
        });
        missing.removeIf(range -> range.from() >= range.to());
        return missing;
    }

    Manifest completedBy(List<CopyObject> added, long nextSequence) {
        return manifest.withCopies(Stream.concat(kept.stream(), added.stream()).toList(), nextSequence);
    }
}
