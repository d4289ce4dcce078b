package quire.storage;

import java.util.Collection;
import java.util.Map;
import java.util.concurrent.ConcurrentSkipListMap;
import org.jspecify.annotations.Nullable;

/** The data files in use, by address. Any thread may call it. */
final class DataFiles {
    private final ConcurrentSkipListMap<Long, DataFile> byAddress = new ConcurrentSkipListMap<>();

    void add(DataFile file) {
        byAddress.put(file.address(), file);
    }

    void remove(DataFile file) {
        byAddress.remove(file.address());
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
