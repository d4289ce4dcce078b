package quire.feature.producers;

import java.util.ArrayList;
import java.util.List;

/** Keeps a partition's list of {@link ProducerArchiveRange}es short. It is in the order in which they were written. */
final class ProducerArchiveRanges {
    static final int MAX_PER_ARCHIVE = 8;

    /** So many rows take one read, so nothing is gained by telling them apart. */
    private static final int FEW_ROWS = 256;

    /** So many are quick to search, so they are worth searching for a retry that no default allows. */
    private static final int SHORT_ROWS = 4096;

    private ProducerArchiveRanges() {}

    static List<ProducerArchiveRange> with(List<ProducerArchiveRange> before, ProducerArchiveRange added) {
        List<ProducerArchiveRange> ranges = new ArrayList<>(before);
        ranges.add(added);
        int last = ranges.size() - 1;
        int first = last;
        while (first > 0 && ranges.get(first - 1).archive().equals(added.archive())) {
            first--;
        }
        if (first < last && rowsOfPair(ranges, last - 1) <= FEW_ROWS) {
            join(ranges, last - 1);
        } else if (last - first >= MAX_PER_ARCHIVE) {
            join(ranges, cheapestPair(ranges, first));
        }
        return List.copyOf(ranges);
    }

    /** The shortest for its age. Most searches need only the latest stretches, and the oldest must stop growing to expire. */
    private static int cheapestPair(List<ProducerArchiveRange> ranges, int first) {
        int cheapest = first;
        for (int i = first + 1; i < ranges.size() - 2; i++) {
            if (costOfPair(ranges, i) < costOfPair(ranges, cheapest)) {
                cheapest = i;
            }
        }
        return cheapest;
    }

    private static double costOfPair(List<ProducerArchiveRange> ranges, int first) {
        long rowsSince = ranges.getLast().endOffset() - ranges.get(first + 1).endOffset();
        return (double) rowsOfPair(ranges, first) / rowsSince;
    }

    private static long rowsOfPair(List<ProducerArchiveRange> ranges, int first) {
        return ranges.get(first + 1).endOffset() - ranges.get(first).startOffset();
    }

    private static void join(List<ProducerArchiveRange> ranges, int first) {
        ProducerArchiveRange next = ranges.remove(first + 1);
        ranges.set(first, ranges.get(first).joinedTo(next));
    }

    /** How many of the first are so old that only a very late retry is worth a search. Producers come back after a long silence all the time. */
    static int countOld(List<ProducerArchiveRange> ranges, long nowMillis) {
        int count = ranges.size();
        while (count > 0 && !isOld(ranges.get(count - 1), nowMillis)) {
            count--;
        }
        return count;
    }

    private static boolean isOld(ProducerArchiveRange range, long nowMillis) {
        return nowMillis - range.producers().timeMillis()
                >= (range.rows() > SHORT_ROWS ? ProducerEviction.RETRY_MILLIS : ProducerEviction.LIFETIME_MILLIS);
    }
}
