package quire.feature.tiering.backup;

import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import quire.feature.tiering.object.Extent;
import quire.feature.tiering.object.ObjectName;
import quire.feature.tiering.object.PieceKey;
import quire.feature.tiering.state.DroppedPieces;
import quire.feature.tiering.state.TierEntry;
import quire.model.PieceIds;
import quire.model.codec.ByteReader;
import quire.model.codec.ByteWriter;
import quire.model.codec.MalformedException;
import quire.model.codec.Since;
import quire.model.entry.SavedPiece;
import quire.model.entry.Section;
import quire.spi.PieceView;

/**
 * One journal's backup. It names messages in the bucket, and holds none.
 *
 * @param completeMillis the wall time before which it has every message that was to be saved
 * @param nextSequence the copies of its epoch that have lower numbers were made before it
 * @param tiers the journal's map, which names the tiered batches
 * @param copies the objects with the batches of pieces that aren't tiered
 * @param entries what the features keep for the journal as a whole
 * @param doubtMillis by how much the wall time in its name may be too late
 */
record Manifest(
        long completeMillis,
        long nextSequence,
        TierEntry.Restored tiers,
        List<List<Extent>> recent,
        List<SavedPiece> pieces,
        List<CopyObject> copies,
        List<Section> entries,
        @Since(2) long doubtMillis,
        @Since(2) Removals removals,
        @Since(4) DroppedPieces.Listed dropped) {
    /** @param extents all that it has, whether or not they are still wanted, unless it {@link #isExcerpt} */
    record CopyObject(long madeMillis, List<Extent> extents) {
        /** Empty if none of its extents is wanted. */
        Optional<CopyObject> excerpt(Predicate<PieceKey> isWanted) {
            List<Extent> wanted = extents.stream()
                    .filter(extent -> isWanted.test(extent.piece()))
                    .toList();
            return wanted.isEmpty()
                    ? Optional.empty()
                    : Optional.of(wanted.size() == extents.size() ? this : new CopyObject(0, wanted));
        }

        /** What else it holds is unknown, so it is copied afresh. */
        boolean isExcerpt() {
            return madeMillis == 0;
        }

        ObjectName name() {
            return extents.getFirst().place().object();
        }

        void write(ByteWriter out) {
            out.int64(madeMillis).bytes(Extent.encode(extents).array());
        }

        static CopyObject read(ByteReader in) {
            var object = new CopyObject(in.int64(), Extent.decode(in.view()));
            if (object.extents.isEmpty()) {
                throw new MalformedException("a backup lists a copy without extents");
            }
            return object;
        }
    }

    /**
     * What a leader needs of its journal's latest backup.
     *
     * @param whole by id, the pieces that were saved to their ends, or that list cleaned copies
     * @param mappedPartitions the ids of the partitions that have any message in the map
     * @param saved the copies as that backup lists them
     * @param copies those that the next may use, with any that have been made since
     */
    record Legacy(
            long completeMillis,
            Map<Long, SavedPiece> whole,
            LongSet mappedPartitions,
            List<CopyObject> saved,
            List<CopyObject> copies) {
        static final Legacy NONE = new Legacy(0, Map.of(), LongSet.of(), List.of(), List.of());

        Legacy withCopies(List<CopyObject> usable) {
            return new Legacy(completeMillis, whole, mappedPartitions, saved, usable);
        }

        Legacy without(Set<ObjectName> lost) {
            Predicate<CopyObject> isLeft = copy -> !lost.contains(copy.name());
            return new Legacy(
                    completeMillis,
                    whole,
                    mappedPartitions,
                    saved.stream().filter(isLeft).toList(),
                    copies.stream().filter(isLeft).toList());
        }

        Set<Long> mappedAmong(Set<Long> partitionIds) {
            return partitionIds.stream()
                    .filter(id -> mappedPartitions.contains(id.longValue()))
                    .collect(Collectors.toSet());
        }

        Set<ObjectName> namesInUse() {
            return Stream.concat(saved.stream(), copies.stream())
                    .map(CopyObject::name)
                    .collect(Collectors.toCollection(LinkedHashSet::new));
        }

        @Nullable
        SavedPiece of(PieceView piece) {
            return of(PieceKey.of(piece));
        }

        @Nullable
        SavedPiece of(PieceKey piece) {
            return whole.get(piece.pieceId()) instanceof SavedPiece saved && saved.bornMillis() == piece.bornMillis()
                    ? saved
                    : null;
        }
    }

    /** Cluster version 1 took a backup's times from its node's clock alone. */
    boolean isOfFirstVersion() {
        return removals.equals(Removals.UNKNOWN);
    }

    Legacy legacy() {
        Map<PieceKey, Long> copiedEnds = copies.stream()
                .flatMap(object -> object.extents().stream())
                .collect(Collectors.toMap(Extent::piece, extent -> extent.span().endOffset(), Math::max));
        Map<PieceKey, Long> copiedStarts = copies.stream()
                .flatMap(object -> object.extents().stream())
                .collect(Collectors.toMap(Extent::piece, extent -> extent.span().baseOffset(), Math::min));
        Map<Long, SavedPiece> whole = pieces.stream()
                .filter(saved -> PieceIds.isCopy(saved.id())
                        || saved.piece().lastCopy() != null
                        || copiedEnds.getOrDefault(new PieceKey(saved.id(), saved.bornMillis()), -1L)
                                == saved.extent().endOffset())
                .collect(Collectors.toMap(SavedPiece::id, saved -> saved, (first, _) -> first));
        LongSet mapped = LongOpenHashSet.toSet(pieces.stream()
                .filter(saved -> !saved.extent().isEmpty()
                        && copiedStarts.getOrDefault(new PieceKey(saved.id(), saved.bornMillis()), Long.MAX_VALUE)
                                > saved.extent().startOffset())
                .mapToLong(saved -> PieceIds.partitionOf(saved.id())));
        return new Legacy(completeMillis, whole, mapped, copies, copies);
    }

    Manifest withCopies(List<CopyObject> objects, long sequence) {
        return new Manifest(
                completeMillis, sequence, tiers, recent, pieces, objects, entries, doubtMillis, removals, dropped);
    }

    Manifest withPieces(List<SavedPiece> saved, long completeBeforeMillis) {
        return new Manifest(
                completeBeforeMillis,
                nextSequence,
                tiers,
                recent,
                saved,
                copies,
                entries,
                doubtMillis,
                removals,
                dropped);
    }

    static Map<PieceKey, SavedPiece> byKey(List<SavedPiece> pieces) {
        Map<PieceKey, SavedPiece> byKey = new TreeMap<>();
        pieces.forEach(piece -> byKey.put(new PieceKey(piece.id(), piece.bornMillis()), piece));
        return byKey;
    }

    void write(ByteWriter out) {
        out.int64(completeMillis)
                .int64(nextSequence)
                .struct(tiers, TierEntry.Restored::write)
                .list(recent, (directory, o) -> o.bytes(Extent.encode(directory).array()))
                .structs(pieces, SavedPiece::write)
                .structs(copies, CopyObject::write)
                .structs(entries, Section::write)
                .int64(doubtMillis)
                .struct(removals, Removals::write)
                .struct(dropped, DroppedPieces.Listed::write);
    }

    static Manifest read(ByteReader in) {
        return new Manifest(
                in.int64(),
                in.int64(),
                in.struct(TierEntry.Restored::read),
                in.list(i -> Extent.decode(i.view())),
                in.structs(SavedPiece::read),
                in.structs(CopyObject::read),
                in.structs(Section::read),
                in.int64(),
                in.struct(Removals::read),
                in.struct(DroppedPieces.Listed::read));
    }
}
