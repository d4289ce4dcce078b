package quire.storage;

import java.io.IOException;
import java.util.Iterator;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Index entries in {@link IndexEntry#ORDER}. */
interface Cursor {
    /** Null at the end. */
    @Nullable
    IndexEntry next() throws IOException;

    static Cursor over(Iterator<IndexEntry> entries) {
        return () -> entries.hasNext() ? entries.next() : null;
    }

    default Cursor filter(Predicate<IndexEntry> keep) {
        return () -> {
            IndexEntry entry = next();
            while (entry != null && !keep.test(entry)) {
                entry = next();
            }
            return entry;
        };
    }
}
