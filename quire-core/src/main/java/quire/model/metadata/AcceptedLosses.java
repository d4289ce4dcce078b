package quire.model.metadata;

import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import quire.model.codec.ByteReader;
import quire.model.codec.ByteWriter;

/**
 * Which partitions may have lost offsets that were given out, and so must jump before they are written again. It names no
 * partition: a route that is older than its journal's loss is affected, and the jump gives it a newer one. Immutable.
 *
 * @param offsetFloor above every offset that was given out before the latest loss; 0 if there has been none
 * @param latest in order, the last loss of each journal, and of {@link #METADATA} and {@link AdminCommand.AcceptLoss#OF_PIECES}
 * @param holdsDeletions whether nothing may be deleted from the bucket, as from each loss until an operator says otherwise
 */
public record AcceptedLosses(long offsetFloor, List<Loss> latest, boolean holdsDeletions) {
    public static final AcceptedLosses NONE = new AcceptedLosses(0, List.of(), false);

    /** In place of a journal. Nobody knows which partitions had moved in lost metadata, so it affects them all. */
    public static final int METADATA = -2;

    private static final Comparator<Loss> BY_JOURNAL = Comparator.comparingInt(Loss::journal);

    /**
     * @param version of the metadata that accepted it
     * @param topicsBelow topics from this number on were made afterwards
     */
    public record Loss(int journal, long version, long topicsBelow) {
        /** A partition that is added to an older topic after lost metadata may take the place of one that was forgotten. */
        boolean follows(Route route, Topic topic) {
            long number = journal == METADATA ? topic.number() : Topic.numberOf(route.partitionId());
            return route.version() <= version && number < topicsBelow;
        }

        void write(ByteWriter out) {
            out.int32(journal).int64(version).int64(topicsBelow);
        }

        static Loss read(ByteReader in) {
            return new Loss(in.int32(), in.int64(), in.int64());
        }
    }

    /** Whether the route's piece may have held messages that are lost. */
    boolean affect(Route route, Topic topic) {
        return follows(route.journal(), route, topic) || follows(METADATA, route, topic);
    }

    /** Whether the topic is older than some loss. */
    public boolean anyCameAfter(Topic topic) {
        return latest.stream().anyMatch(loss -> topic.number() < loss.topicsBelow());
    }

    /** Of the metadata that accepted the journal's last loss, or 0. */
    public long versionOf(int journal) {
        return lastOf(journal) instanceof Loss loss ? loss.version() : 0;
    }

    private boolean follows(int journal, Route route, Topic topic) {
        return lastOf(journal) instanceof Loss loss && loss.follows(route, topic);
    }

    private @Nullable Loss lastOf(int journal) {
        int at = Collections.binarySearch(latest, new Loss(journal, 0, 0), BY_JOURNAL);
        return at < 0 ? null : latest.get(at);
    }

    /**
     * Where the route's piece begins if it is continued now, or 0 for where the piece before ends. If that one's journal has had a
     * loss during the move, its end may be lower than was given out. An affected piece jumps anyway, once it is written.
     */
    public long floorForContinuing(Route route, Topic topic) {
        boolean isEndInDoubt =
                follows(route.from(), route, topic) || follows(AdminCommand.AcceptLoss.OF_PIECES, route, topic);
        return isEndInDoubt && !affect(route, topic) ? offsetFloor : route.offsetFloor();
    }

    AcceptedLosses with(Loss loss, long floor) {
        var others = latest.stream().filter(earlier -> earlier.journal() != loss.journal());
        return new AcceptedLosses(
                Math.max(offsetFloor, floor),
                Stream.concat(others, Stream.of(loss)).sorted(BY_JOURNAL).toList(),
                true);
    }

    AcceptedLosses withDeletionsResumed() {
        return new AcceptedLosses(offsetFloor, latest, false);
    }

    void write(ByteWriter out) {
        out.int64(offsetFloor).structs(latest, Loss::write).bool(holdsDeletions);
    }

    static AcceptedLosses read(ByteReader in) {
        return new AcceptedLosses(in.int64(), in.structs(Loss::read), in.bool());
    }
}
