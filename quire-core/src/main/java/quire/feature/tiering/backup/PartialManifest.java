package quire.feature.tiering.backup;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import quire.feature.tiering.backup.Manifest.CopyObject;
import quire.feature.tiering.backup.PieceListing.Listed;
import quire.feature.tiering.object.Extent;
import quire.feature.tiering.object.ObjectName;
import quire.feature.tiering.object.PieceKey;
import quire.feature.tiering.object.Span;
import quire.model.PieceIds;
import quire.model.entry.SavedPiece;
import quire.model.metadata.Topic;

/**
 * Lets a backup go ahead though some partitions' copies aren't finished. Those stay as the previous backup has them, and the backup
 * vouches for no later time than that one did.
 *
 * @param late the ids of those partitions
 */
record PartialManifest(int journal, PieceListing listing, Manifest.Legacy previous, Set<Long> late, Mapped mapped) {
    /**
     * The late partitions that the previous backup had from the map. A cleaning may have freed those messages, but the map lists them until the next pass.
     *
     * @param pieces as that backup has them
     * @param extents theirs in today's map
     */
    record Mapped(Map<PieceKey, SavedPiece> pieces, List<Extent> extents) {
        static final Mapped NONE = new Mapped(Map.of(), List.of());

        static CompletableFuture<Mapped> find(
                Manifest previous, Manifest draft, Set<Long> partitions, SavedObjects objects) {
            var found = new Mapped(
                    Manifest.byKey(previous.pieces().stream()
                            .filter(saved -> partitions.contains(PieceIds.partitionOf(saved.id())))
                            .toList()),
                    new ArrayList<>());
            return objects.forEachExtent(draft.withCopies(List.of(), 0), extent -> {
                        if (found.pieces.containsKey(extent.piece())) {
                            found.extents.add(extent);
                        }
                    })
                    .thenApply(_ -> found);
        }
    }

    Manifest applyTo(Manifest draft) {
        Map<Long, SavedPiece> pieces = new LinkedHashMap<>();
        draft.pieces().stream()
                .flatMap(saved -> isLate(saved) ? withoutCopies(saved).stream() : Stream.of(saved))
                .forEachOrdered(saved -> pieces.put(saved.id(), saved));

        Map<PieceKey, SavedPiece> carried = Manifest.byKey(
                previous.whole().values().stream().filter(this::isLate).toList());
        mapped.pieces.forEach((key, saved) -> {
            // A cleaning may have taken its beginning, for a copy that this backup lacks. A rebuilt map lacks its end.
            if (!(pieces.get(saved.id()) instanceof SavedPiece now)
                    || now.extent().startOffset() > saved.extent().startOffset()
                    || now.extent().endOffset() < saved.extent().endOffset()) {
                carried.put(key, saved);
            }
        });
        Map<PieceKey, List<Extent>> theirExtents = Stream.concat(
                        mapped.extents.stream(), previous.saved().stream().flatMap(copy -> copy.extents().stream()))
                .filter(extent -> carried.containsKey(extent.piece()))
                .sorted(Extent.ORDER)
                .collect(Collectors.groupingBy(Extent::piece));
        carried.forEach((key, saved) -> {
            Listed now = mapped.pieces.containsKey(key) ? null : listing.find(key);
            require(isCovered(saved, now, theirExtents.getOrDefault(key, List.of())), saved);
        });
        List<CopyObject> theirCopies = excerpts(previous.saved(), carried::containsKey);

        carried.values().forEach(saved -> pieces.put(saved.id(), saved));

        // A piece's extents must never overlap, so a carried one has only those that it had.
        Map<ObjectName, CopyObject> copies = new LinkedHashMap<>();
        Stream.concat(theirCopies.stream(), excerpts(draft.copies(), key -> !carried.containsKey(key)).stream())
                .forEachOrdered(copy -> copies.merge(
                        copy.name(),
                        copy,
                        (one, other) -> new CopyObject(
                                0,
                                Stream.concat(one.extents().stream(), other.extents().stream())
                                        .sorted(Extent.ORDER)
                                        .toList())));
        long nextSequence = draft.nextSequence();
        for (CopyObject usable : draft.copies()) {
            if (!(copies.get(usable.name()) instanceof CopyObject listed)) {
                // A later backup will use it, so it mustn't pass for one that this has dropped.
                nextSequence = Math.min(nextSequence, usable.name().sequence());
            } else if (listed.extents().size() == usable.extents().size()) {
                copies.put(usable.name(), usable);
            }
        }
        return draft.withPieces(
                        List.copyOf(pieces.values()), Math.min(draft.completeMillis(), previous.completeMillis()))
                .withCopies(List.copyOf(copies.values()), nextSequence);
    }

    private boolean isLate(SavedPiece saved) {
        return late.contains(PieceIds.partitionOf(saved.id()));
    }

    private static List<CopyObject> excerpts(List<CopyObject> copies, Predicate<PieceKey> isWanted) {
        return copies.stream().flatMap(copy -> copy.excerpt(isWanted).stream()).toList();
    }

    /** A piece that the previous backup had no copies of is cut where its uploads end, or left out if it has been cleaned. */
    private Optional<SavedPiece> withoutCopies(SavedPiece saved) {
        Listed now = Objects.requireNonNull(listing.find(new PieceKey(saved.id(), saved.bornMillis())));
        boolean isRewritten = saved.piece().lastCopy() != null
                || PieceIds.isCopy(saved.id())
                || Objects.requireNonNull(now.topic()).name().equals(Topic.GROUPS);
        return isRewritten || previous.of(now.key()) != null
                ? Optional.empty()
                : Optional.of(now.upToTieredEnd(journal));
    }

    /**
     * Whether those extents have each of its offsets just once.
     *
     * @param now tells how far today's map has them too, unless its extents are among those
     */
    static boolean isCovered(SavedPiece saved, @Nullable Listed now, List<Extent> copied) {
        long start = saved.extent().startOffset();
        long tiered = now == null ? 0 : now.tiered().offset();
        if (now != null && tiered > start && now.whole().extent().startOffset() > start) {
            return false;
        }
        long reached = Math.max(start, tiered);
        long previousEnd = start;
        for (Extent extent : copied) {
            Span span = extent.span();
            // An upload that was under way when the topic became compacted may have tiered what had been copied.
            if (previousEnd > start && span.baseOffset() < previousEnd) {
                return false;
            }
            previousEnd = span.endOffset();
            if (span.endOffset() > start && span.endOffset() <= saved.extent().endOffset()) {
                if (span.baseOffset() > reached || span.baseOffset() < tiered) {
                    return false;
                }
                reached = span.endOffset();
            }
        }
        return reached == saved.extent().endOffset();
    }

    /** It fails if the previous backup had the piece's messages from the map, which a pass has since rid of them. The next try copies on. */
    private static void require(boolean canStayAsItWas, SavedPiece saved) {
        if (!canStayAsItWas) {
            throw new CancellationException("piece " + saved.id() + " is still being copied");
        }
    }
}
