package quire.storage.index;

import java.io.IOException;
import java.util.List;
import java.util.PriorityQueue;
import org.jspecify.annotations.Nullable;

/** Merges cursors. Entries for the same batch all come out, those of earlier cursors first. */
public final class MergedCursor implements IndexCursor {
    private record Head(IndexEntry entry, int rank, IndexCursor rest) implements Comparable<Head> {
        @Override
        public int compareTo(Head other) {
            int order = IndexEntry.ORDER.compare(entry, other.entry);
            return order != 0 ? order : Integer.compare(rank, other.rank);
        }
    }

    private final PriorityQueue<Head> heads = new PriorityQueue<>();

    public MergedCursor(List<IndexCursor> newestFirst) throws IOException {
        for (int rank = 0; rank < newestFirst.size(); rank++) {
            advance(newestFirst.get(rank), rank);
        }
    }

    @Override
    public @Nullable IndexEntry next() throws IOException {
        Head head = heads.poll();
        if (head == null) {
            return null;
        }
        advance(head.rest, head.rank);
        return head.entry;
    }

    private void advance(IndexCursor cursor, int rank) throws IOException {
        IndexEntry entry = cursor.next();
        if (entry != null) {
            heads.add(new Head(entry, rank, cursor));
        }
    }

    /**
     * Whether an entry makes the one that follows it redundant. A transfer's copy doesn't displace others, because the
     * transfer may yet be abandoned. Nor does another batch with its offsets: while a transfer is open, those of a deleted
     * partition may be live beside those of the one that has taken its id.
     */
    public static boolean overrides(@Nullable IndexEntry newer, IndexEntry older) {
        return newer != null
                && IndexEntry.ORDER.compare(newer, older) == 0
                && newer.timeMillis() == older.timeMillis()
                && (!newer.isFromTransfer() || newer.origin() == older.origin());
    }
}
