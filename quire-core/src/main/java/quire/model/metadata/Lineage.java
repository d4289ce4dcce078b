package quire.model.metadata;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import quire.model.codec.ByteReader;
import quire.model.codec.ByteWriter;
import quire.model.codec.Since;

/**
 * Which history the metadata belongs to: who made each of its versions, and when loss was last accepted. Immutable.
 *
 * @param tenures the latest ones, oldest first
 * @param skipped the topic numbers that tenures have left out since the era began
 * @param givenUp those that they had left out before, which only forgotten topics can have
 */
public record Lineage(Era era, List<Tenure> tenures, List<Skip> skipped, List<Skip> givenUp) {
    static final Lineage EMPTY =
            new Lineage(new Era(0, 0, List.of(), MetadataPosition.NONE, 0), List.of(), List.of(), List.of());
    private static final int TENURES_KEPT = 256;

    /**
     * The time since an operator last accepted the loss of metadata.
     *
     * @param number 0 if none ever has. Otherwise it is above every earlier era and epoch, and epochs go on from it.
     * @param term the quorum's when it began, or the one that it was then to skip to
     * @param forkedJournals those that had already gone on without the nodes that knew the lost history
     * @param recalled the latest state of the lost history whose revoked logins and longer retentions have been kept
     * @param previous the era of the metadata that was kept
     */
    public record Era(
            int number,
            long term,
            List<Integer> forkedJournals,
            MetadataPosition recalled,
            @Since(2) int previous) {
        void write(ByteWriter out) {
            out.int32(number)
                    .int64(term)
                    .list(forkedJournals, (journal, o) -> o.int32(journal))
                    .struct(recalled, MetadataPosition::write)
                    .int32(previous);
        }

        static Era read(ByteReader in) {
            return new Era(
                    in.int32(), in.int64(), in.list(ByteReader::int32), in.struct(MetadataPosition::read), in.int32());
        }
    }

    /**
     * One controller's time as the active one.
     *
     * @param id random, because a quorum that has gone back uses its terms again
     */
    public record Tenure(long id, long firstVersion) {
        private static final Tenure NONE = new Tenure(0, 0);

        void write(ByteWriter out) {
            out.int64(id).int64(firstVersion);
        }

        static Tenure read(ByteReader in) {
            return new Tenure(in.int64(), in.int64());
        }
    }

    /** The end is exclusive. */
    public record Skip(long from, long to) {
        public void write(ByteWriter out) {
            out.int64(from).int64(to);
        }

        public static Skip read(ByteReader in) {
            return new Skip(in.int64(), in.int64());
        }
    }

    /** Whether only a history whose loss nobody has accepted can have given a topic this number. */
    public boolean hasSkipped(long topicNumber) {
        return skipped.stream().anyMatch(skip -> skip.from() <= topicNumber && topicNumber < skip.to());
    }

    public Tenure latest() {
        return tenures.isEmpty() ? Tenure.NONE : tenures.getLast();
    }

    /** Whether this history, which has reached a version, passed through the bookmarked state. */
    boolean includes(MetadataPosition position, long version) {
        if (position.version() > version) {
            return false;
        }
        for (Tenure tenure : tenures.reversed()) {
            if (tenure.firstVersion() <= position.version()) {
                return tenure.id() == position.tenure();
            }
        }
        return position.version() == 0 || position.era() == era.number();
    }

    Lineage with(Tenure next) {
        int forgotten = tenures.size() < TENURES_KEPT ? 0 : 1;
        return new Lineage(
                era,
                Stream.concat(tenures.stream().skip(forgotten), Stream.of(next)).toList(),
                skipped,
                givenUp);
    }

    /** Skips with no topic between them become one. */
    Lineage with(Skip next) {
        if (next.to() <= next.from()) {
            return this;
        }
        List<Skip> all = new ArrayList<>(skipped);
        boolean adjoins = !all.isEmpty() && all.getLast().to() == next.from();
        all.add(new Skip(adjoins ? all.removeLast().from() : next.from(), next.to()));
        return new Lineage(era, tenures, List.copyOf(all), givenUp);
    }

    Lineage with(Era next) {
        return new Lineage(next, tenures, List.of(), everSkipped());
    }

    Lineage withRecalled(MetadataPosition upTo) {
        return new Lineage(
                new Era(era.number(), era.term(), era.forkedJournals(), upTo, era.previous()),
                tenures,
                skipped,
                givenUp);
    }

    public List<Skip> everSkipped() {
        return Stream.concat(givenUp.stream(), skipped.stream()).toList();
    }

    void write(ByteWriter out) {
        out.struct(era, Era::write)
                .structs(tenures, Tenure::write)
                .structs(skipped, Skip::write)
                .structs(givenUp, Skip::write);
    }

    static Lineage read(ByteReader in) {
        return new Lineage(
                in.struct(Era::read), in.structs(Tenure::read), in.structs(Skip::read), in.structs(Skip::read));
    }
}
