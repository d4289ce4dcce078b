package quire.storage;

import java.util.Collection;
import java.util.Map;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/** The data files in use, by address. Any thread may call it. */
final class DataFiles {
    private static final long SORTED_ADDRESS_SPACING = 1L << 31;

    private final ConcurrentSkipListMap<Long, DataFile> byAddress = new ConcurrentSkipListMap<>();
    private final AtomicLong version = new AtomicLong();

    private volatile long nextSortedAddress;

    DataFiles(long nextSortedAddress) {
        this.nextSortedAddress = nextSortedAddress;
    }

    /** Checkpoints keep it, because the index may still mention sorted files that are long gone. */
    long nextSortedAddress() {
        return nextSortedAddress;
    }

    /** An empty file that isn't in use yet. For the background thread. */
    DataFile newSortedFile(int salt) {
        DataFile file = new DataFile(nextSortedAddress, salt, 0);
        nextSortedAddress = file.address() + SORTED_ADDRESS_SPACING;
        return file;
    }

    /** Rises whenever a file goes. */
    long version() {
        return version.get();
    }

    void add(DataFile file) {
        byAddress.put(file.address(), file);
    }

    void remove(DataFile file) {
        // Before and after, so that a reader who overlaps with it in any way sees a change.
        version.incrementAndGet();
        byAddress.remove(file.address());
        version.incrementAndGet();
    }

    @Nullable
    DataFile holding(long address) {
        Map.Entry<Long, DataFile> floor = byAddress.floorEntry(address);
        return floor != null && address < floor.getValue().end() ? floor.getValue() : null;
    }

    /** A live view: segments, then sorted files, each oldest first. */
    Collection<DataFile> all() {
        return byAddress.values();
    }

    /** A live view, oldest first. */
    Collection<DataFile> segments() {
        return byAddress.headMap(DataFile.FIRST_SORTED_ADDRESS).values();
    }

    long bytes() {
        return all().stream().mapToLong(DataFile::length).sum();
    }
}
