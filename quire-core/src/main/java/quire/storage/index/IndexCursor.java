package quire.storage.index;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Index entries in {@link IndexEntry#ORDER}. */
public interface IndexCursor {
    /** Null at the end. */
    @Nullable
    IndexEntry next() throws IOException;

    static IndexCursor over(Iterator<IndexEntry> entries) {
        return () -> entries.hasNext() ? entries.next() : null;
    }

    default IndexCursor filter(Predicate<IndexEntry> keep) {
        return () -> {
            IndexEntry entry = next();
            while (entry != null && !keep.test(entry)) {
                entry = next();
            }
            return entry;
        };
    }

    /** The next entries, until their records add up to this many bytes. */
    default List<IndexEntry> take(long bytes) throws IOException {
        List<IndexEntry> taken = new ArrayList<>();
        for (long left = bytes; left > 0 && next() instanceof IndexEntry entry; left -= entry.recordBytes()) {
            taken.add(entry);
        }
        return taken;
    }
}
