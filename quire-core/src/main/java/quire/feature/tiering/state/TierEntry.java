package quire.feature.tiering.state;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import quire.feature.tiering.object.Extent;
import quire.feature.tiering.object.ObjectName;
import quire.model.codec.ByteReader;
import quire.model.codec.ByteWriter;
import quire.model.codec.Kinds;
import quire.model.codec.Since;
import quire.model.entry.FeaturePayload;

/** The entries of {@link Tiers}. Evictions are the core's, since the store acts on them. */
public sealed interface TierEntry extends FeaturePayload {
    /**
     * An object has been uploaded. It counts whole or not at all.
     *
     * @param directory its extents, encoded
     * @param isUnproven whether it has yet to be read back: see {@link Proofs}
     */
    @SuppressWarnings("ArrayRecordComponent")
    record Tiered(byte[] directory, @Since(3) boolean isUnproven) implements TierEntry {
        public static Tiered of(List<Extent> extents) {
            return new Tiered(Extent.encode(extents).array(), false);
        }

        public static Tiered unproven(List<Extent> extents) {
            return new Tiered(Extent.encode(extents).array(), true);
        }

        public List<Extent> extents() {
            return Extent.decode(ByteBuffer.wrap(directory));
        }

        @Override
        public int fieldBytes() {
            return directory.length + 1;
        }

        @Override
        public boolean equals(Object other) {
            return other instanceof Tiered that
                    && Arrays.equals(directory, that.directory)
                    && isUnproven == that.isUnproven;
        }

        @Override
        public int hashCode() {
            return Arrays.hashCode(directory);
        }

        void write(ByteWriter out) {
            out.bytes(directory).bool(isUnproven);
        }

        static Tiered read(ByteReader in) {
            return new Tiered(in.bytes(), in.bool());
        }
    }

    /** The bucket has given back all that this object's directory lists, and the directory itself. */
    @Since(3)
    record Proven(ObjectName object) implements TierEntry {
        @Override
        public int fieldBytes() {
            return 36;
        }
    }

    /**
     * New runs take the place of the newest runs and the oldest recent uploads. They cover the same retained offsets, but may name
     * other objects for them. This is the only way in which an object is replaced or retired.
     *
     * @param follows the version of the map from which they were made. It counts only if that is still the version.
     * @param keptRuns how many of the oldest stay
     * @param addedBytes how much larger the extents are in all, or less than 0
     * @param retiredEnd how many objects have ever been {@linkplain Retirements retired}, with those that the new runs add
     * @param retiredUnproven those of them that were waiting for their proofs
     */
    record MapChanged(
            long follows,
            int keptRuns,
            int writtenUploads,
            List<Run> addedRuns,
            long addedBytes,
            long retiredEnd,
            PassMarks marks,
            @Since(3) List<ObjectName> retiredUnproven)
            implements TierEntry {
        @Override
        public int fieldBytes() {
            return 76 + 68 * addedRuns.size() + 36 * retiredUnproven.size();
        }

        void write(ByteWriter out) {
            out.int64(follows)
                    .int32(keptRuns)
                    .int32(writtenUploads)
                    .structs(addedRuns, Run::write)
                    .int64(addedBytes)
                    .int64(retiredEnd)
                    .struct(marks, PassMarks::write)
                    .structs(retiredUnproven, ObjectName::write);
        }

        static MapChanged read(ByteReader in) {
            return new MapChanged(
                    in.int64(),
                    in.int32(),
                    in.int32(),
                    in.structs(Run::read),
                    in.int64(),
                    in.int64(),
                    in.struct(PassMarks::read),
                    in.structs(ObjectName::read));
        }
    }

    /** The first so many retired objects are gone from the bucket. */
    record ObjectsDeleted(long end) implements TierEntry {
        @Override
        public int fieldBytes() {
            return 8;
        }
    }

    /**
     * These runs are the whole map from now on, and no object is retired any more. Each piece's batches in the bucket end at its local
     * start, unless it is listed.
     */
    record MapRebuilt(List<Run> runs, long storedBytes, List<PieceEnd> ends) implements TierEntry {
        @Override
        public int fieldBytes() {
            return 16 + 68 * runs.size() + 28 * ends.size();
        }
    }

    record PieceEnd(long pieceId, long offset, long bytesBefore) {
        void write(ByteWriter out) {
            out.int64(pieceId).int64(offset).int64(bytesBefore);
        }

        static PieceEnd read(ByteReader in) {
            return new PieceEnd(in.int64(), in.int64(), in.int64());
        }
    }

    /**
     * Gives a journal that is being restored some extents that are in no run.
     *
     * @param index it counts only as the next of them
     * @param areCopies whether they are of untiered pieces, and so not in the old journal's stored bytes
     */
    record RestoredExtents(int index, boolean areCopies, Tiered extents) implements TierEntry {
        @Override
        public int fieldBytes() {
            return 5 + extents.fieldBytes();
        }
    }

    /** Completes a restored map, which then has its first version. Neither of the two counts after that. */
    record Restored(List<Run> runs, long storedBytes, long retiredEnd, PassMarks marks) implements TierEntry {
        @Override
        public int fieldBytes() {
            return 64 + 68 * runs.size();
        }

        public void write(ByteWriter out) {
            out.structs(runs, Run::write).int64(storedBytes).int64(retiredEnd).struct(marks, PassMarks::write);
        }

        public static Restored read(ByteReader in) {
            return new Restored(in.structs(Run::read), in.int64(), in.int64(), in.struct(PassMarks::read));
        }
    }

    /** Describes the batches that the next entry evicts. */
    @Since(2)
    record Evicting(List<PieceSpan> spans) implements TierEntry {
        @Override
        public int fieldBytes() {
            return 4 + 44 * spans.size();
        }
    }

    @Since(2)
    record PieceSpan(long pieceId, EvictedSpan span) {
        void write(ByteWriter out) {
            out.int64(pieceId).struct(span, EvictedSpan::write);
        }

        static PieceSpan read(ByteReader in) {
            return new PieceSpan(in.int64(), in.struct(EvictedSpan::read));
        }
    }

    /** The next entry drops these sealed pieces. See {@link DroppedPieces}. */
    @Since(4)
    record Dropping(List<Long> pieceIds) implements TierEntry {
        @Override
        public int fieldBytes() {
            return 4 + 8 * pieceIds.size();
        }
    }

    Kinds<FeaturePayload> KINDS = new Kinds<FeaturePayload>("journal entry")
            .add(96, Tiered.class, Tiered::write, Tiered::read)
            .add(97, MapChanged.class, MapChanged::write, MapChanged::read)
            .add(98, ObjectsDeleted.class, (m, out) -> out.int64(m.end()), in -> new ObjectsDeleted(in.int64()))
            .add(
                    99,
                    MapRebuilt.class,
                    (m, out) -> out.structs(m.runs(), Run::write)
                            .int64(m.storedBytes())
                            .structs(m.ends(), PieceEnd::write),
                    in -> new MapRebuilt(in.structs(Run::read), in.int64(), in.structs(PieceEnd::read)))
            .add(
                    104,
                    RestoredExtents.class,
                    (m, out) -> out.int32(m.index()).bool(m.areCopies()).struct(m.extents(), Tiered::write),
                    in -> new RestoredExtents(in.int32(), in.bool(), in.struct(Tiered::read)))
            .add(105, Restored.class, Restored::write, Restored::read)
            .add(
                    106,
                    Evicting.class,
                    (m, out) -> out.structs(m.spans(), PieceSpan::write),
                    in -> new Evicting(in.structs(PieceSpan::read)))
            .add(
                    107,
                    Proven.class,
                    (m, out) -> out.struct(m.object(), ObjectName::write),
                    in -> new Proven(in.struct(ObjectName::read)))
            .add(
                    108,
                    Dropping.class,
                    (m, out) -> out.list(m.pieceIds(), (id, o) -> o.int64(id)),
                    in -> new Dropping(in.list(ByteReader::int64)));
}
