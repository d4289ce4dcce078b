package quire.model.entry;

import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.NavigableSet;
import java.util.TreeSet;

/** The aborted transactions that have batches in some range of a partition. Immutable. */
public final class Aborts {
    public static final Aborts NONE = new Aborts(List.of());

    /** How long a reader waits if markers must be read to find them. */
    public enum Patience {
        /** About a second, since a reply's other partitions wait too. The next search of that range goes on from there. */
        BRIEF,
        /** Until they are found, or a read fails. */
        UNLIMITED
    }

    private final NavigableSet<Abort> all =
            new TreeSet<>(Comparator.comparingLong(Abort::producerId).thenComparingLong(Abort::markerOffset));

    /** Of several with the same marker, the first counts. */
    public Aborts(List<Abort> found) {
        all.addAll(found);
    }

    public Collection<Abort> all() {
        return Collections.unmodifiableSet(all);
    }

    /** Whether a batch in that range holds aborted messages. */
    public boolean cover(BatchBytes batch) {
        return batch.isTransactional()
                && !batch.isMarker()
                && all.ceiling(new Abort(batch.producerId(), 0, batch.baseOffset())) instanceof Abort next
                && next.producerId() == batch.producerId()
                && next.firstOffset() < batch.endOffset();
    }
}
