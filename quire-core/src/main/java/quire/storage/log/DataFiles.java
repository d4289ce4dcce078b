package quire.storage.log;

import it.unimi.dsi.fastutil.HashCommon;
import java.io.IOException;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;
import quire.storage.disk.BadSectors;
import quire.storage.disk.Disk;

/** The data files in use, by address. Any thread may call it. */
public final class DataFiles {
    private static final long SORTED_ADDRESS_SPACING = 1L << 31;
    private static final int TRIAL_BYTES = 64;

    private final ConcurrentSkipListMap<Long, DataFile> byAddress = new ConcurrentSkipListMap<>();
    private final AtomicLong version = new AtomicLong();

    private final AtomicLong bytes = new AtomicLong();
    private final Queue<DataFile> newlySorted = new ConcurrentLinkedQueue<>();
    private final Queue<DataFile> newlyRemoved = new ConcurrentLinkedQueue<>();
    private volatile long nextSortedAddress;

    /** The sorted files that came and stayed, and the files of either kind that went. */
    public record Changes(List<DataFile> sorted, List<DataFile> removed) {}

    public DataFiles(long nextSortedAddress) {
        this.nextSortedAddress = nextSortedAddress;
    }

    /** Checkpoints keep it, because the index may still mention sorted files that are long gone. */
    public long nextSortedAddress() {
        return nextSortedAddress;
    }

    /** An empty file that isn't in use yet. For the background thread. */
    public DataFile newSortedFile(int salt) {
        DataFile file = new DataFile(nextSortedAddress, salt, 0);
        nextSortedAddress = file.address() + SORTED_ADDRESS_SPACING;
        return file;
    }

    /** Rises whenever a file goes. */
    public long version() {
        return version.get();
    }

    public void add(DataFile file) {
        DataFile replaced = byAddress.put(file.address(), file);
        bytes.addAndGet(file.length() - (replaced == null ? 0 : replaced.length()));
        if (file.isSorted()) {
            newlySorted.add(file);
        }
    }

    /** For the segment that is being written. */
    void extend(DataFile segment, long endAddress) {
        bytes.addAndGet(endAddress - segment.end());
        segment.endAt(endAddress);
    }

    public void remove(DataFile file) {
        newlyRemoved.add(file);
        newlySorted.remove(file);
        // Before and after, so that a reader who overlaps with it in any way sees a change.
        version.incrementAndGet();
        if (byAddress.remove(file.address()) != null) {
            bytes.addAndGet(-file.length());
        }
        version.incrementAndGet();
    }

    /** Since the last call. For the background thread. */
    public Changes takeChanges() {
        var changes = new Changes(List.copyOf(newlySorted), List.copyOf(newlyRemoved));
        newlySorted.clear();
        newlyRemoved.clear();
        return changes;
    }

    /** The files that have gone since the last {@link #takeChanges}. */
    public List<DataFile> newlyRemoved() {
        return List.copyOf(newlyRemoved);
    }

    /** Whether any of these addresses is in a file that is in use, or was at the last {@link #takeChanges}. */
    public boolean heldAnyOf(long fromAddress, long toAddress) {
        Map.Entry<Long, DataFile> last = byAddress.lowerEntry(toAddress);
        return last != null && last.getValue().end() > fromAddress
                || newlyRemoved.stream().anyMatch(file -> file.address() < toAddress && file.end() > fromAddress);
    }

    public @Nullable DataFile holding(long address) {
        Map.Entry<Long, DataFile> floor = byAddress.floorEntry(address);
        return floor != null && address < floor.getValue().end() ? floor.getValue() : null;
    }

    /** Whether the disk gives a few bytes of some file. One that has just gone, or isn't written yet, passes. */
    public boolean readsSomeBlock(Disk disk, long number) {
        long choice = HashCommon.murmurHash3(number) >>> 1;
        long kind = (choice & 1) == 0 ? 0 : DataFile.FIRST_SORTED_ADDRESS;
        var first = byAddress.ceilingEntry(kind);
        var last = byAddress.floorEntry(kind + (DataFile.FIRST_SORTED_ADDRESS - 1));
        var chosen = first == null || last == null || first.getKey() >= last.getKey()
                ? byAddress.firstEntry()
                : byAddress.floorEntry(first.getKey() + choice % (last.getKey() - first.getKey()));
        try {
            if (chosen != null) {
                disk.read(
                        chosen.getValue().name(),
                        choice % Math.max(1, chosen.getValue().length()),
                        TRIAL_BYTES);
            }
            return true;
        } catch (IOException e) {
            return !BadSectors.mayExplain(e);
        }
    }

    /** A live view: segments, then sorted files, each oldest first. */
    public Collection<DataFile> all() {
        return byAddress.values();
    }

    /** A live view, oldest first. */
    public Collection<DataFile> segmentsFrom(long address) {
        return byAddress.subMap(address, DataFile.FIRST_SORTED_ADDRESS).values();
    }

    public int count() {
        return byAddress.size();
    }

    public long bytes() {
        return bytes.get();
    }
}
