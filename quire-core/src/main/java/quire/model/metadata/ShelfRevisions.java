package quire.model.metadata;

import java.util.concurrent.atomic.AtomicLongArray;

/** Counts the changes to the rows on each shelf of a {@link CatalogImage}, routes apart. One thread writes; any may read. */
final class ShelfRevisions {
    static final int SHELVES = 256;

    private final AtomicLongArray byShelf = new AtomicLongArray(SHELVES);

    static int shelfOf(Topic topic) {
        return Math.floorMod(topic.number(), SHELVES);
    }

    /** For a tenant's or a group's. */
    static int shelfOf(String name) {
        return Math.floorMod(name.hashCode(), SHELVES);
    }

    void raise(Topic changed) {
        byShelf.incrementAndGet(shelfOf(changed));
    }

    void raise(String changedName) {
        byShelf.incrementAndGet(shelfOf(changedName));
    }

    long of(int shelf) {
        return byShelf.get(shelf);
    }
}
