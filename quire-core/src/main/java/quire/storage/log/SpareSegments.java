package quire.storage.log;

import java.io.IOException;
import java.nio.file.NoSuchFileException;
import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.SortedMap;
import org.jspecify.annotations.Nullable;
import quire.storage.StoreConfig;
import quire.storage.disk.Disk;

/**
 * The files of retired segments, kept for the log to write over. Freeing a file's blocks and allocating others holds up
 * every flush on the disk, and overwriting does neither. Nothing of a file's earlier life passes for a record, because
 * its address and salt are new.
 *
 * <p>The newest is used first, so that the log goes round as few blocks as it can, which suits every cache beneath it.
 * Yet expired data doesn't linger: now and then the oldest has a turn, no file is reused for more than half an hour,
 * and all go once the log is quiet. The
 * background thread adds and deletes them, and the flusher takes them. Neither holds the lock while it waits for the
 * disk.
 */
public final class SpareSegments {
    private static final String PREFIX = "spare-";

    /** As many as one rewrite retires. A fast log needs them all before the next. */
    private static final int MAX_SPARES = 32;

    private static final int TAKES_PER_OLDEST = 32;
    /** The log is busy until it takes longer than this to write an eighth of a segment. */
    private static final long LULL_MILLIS = 8_000;

    /** A file's longest life leaves an end that no later one writes over, so only deleting it is sure. */
    private static final long REUSE_MILLIS = 30 * 60_000;

    /** @param firstRetired the store's uptime at the end of the file's first life */
    private record Spare(String name, long length, long firstRetired) {}

    private final Disk disk;
    private final DataFiles files;
    private final int segmentBytes;
    private final Deque<Spare> spares = new ArrayDeque<>();
    /** The lengths on disk of segments that have yet to fill the file that they were given, or never will. */
    private final Map<DataFile, Long> unfilled = new HashMap<>();

    /** For the segments that were made from spares. */
    private final Map<DataFile, Long> firstRetired = new HashMap<>();

    private OptionalLong startMillis = OptionalLong.empty();
    private long uptimeMillis;
    private long reusableFromAddress;
    private long takes;
    private long allowedBytes;
    /** At first far enough back for the log to count as busy: a restarted node is about to catch up. */
    private long busyAddress = Long.MIN_VALUE / 2;

    private long busyUntilMillis;

    public SpareSegments(Disk disk, DataFiles files, StoreConfig config, SortedMap<String, Long> listing) {
        this.disk = disk;
        this.files = files;
        this.segmentBytes = config.segmentBytes();
        listing.forEach((name, length) -> {
            if (name.startsWith(PREFIX)) {
                spares.add(new Spare(name, length, 0));
            }
        });
        for (DataFile file : files.all()) {
            unfilled.put(file, listing.getOrDefault(file.name(), 0L));
        }
    }

    /** Keeps or deletes a file that no durable checkpoint names. */
    void dispose(DataFile retired) throws IOException {
        Spare spare = spareFrom(retired);
        boolean isWorthKeeping = !isOverdue(spare)
                && retired.address() >= reusableFromAddress
                && !retired.isSorted()
                && !retired.isDamaged()
                && retired.length() >= segmentBytes / 2;
        if (!isWorthKeeping || spareBytes() + retired.length() > allowedBytes) {
            disk.delete(retired.name());
            return;
        }
        if (rename(retired.name(), spare.name)) {
            synchronized (this) {
                spares.add(spare);
            }
        }
    }

    private synchronized Spare spareFrom(DataFile retired) {
        Long since = firstRetired.remove(retired);
        return new Spare(
                PREFIX + Long.toHexString(retired.address()), retired.length(), since == null ? uptimeMillis : since);
    }

    private boolean isOverdue(Spare spare) {
        return uptimeMillis - spare.firstRetired >= REUSE_MILLIS;
    }

    /** Makes the segment's file, from a spare if there is one. Returns the file's length. */
    long create(DataFile segment) throws IOException {
        Spare spare = take();
        if (spare == null || !rename(spare.name, segment.name())) {
            disk.create(segment.name());
            return 0;
        }
        synchronized (this) {
            unfilled.put(segment, spare.length);
            firstRetired.put(segment, spare.firstRetired);
        }
        return spare.length;
    }

    /** Returns false if the file is gone. A rename may need room in the directory, so if it fails the file goes. */
    private boolean rename(String from, String to) throws IOException {
        try {
            disk.rename(from, to);
            return true;
        } catch (IOException e) {
            disk.delete(from);
            return false;
        }
    }

    /**
     * Deletes the spares that are no longer allowed. While the log is busy it keeps even those that it won't need soon,
     * since deleting them is the very stall that they are there to avoid.
     *
     * @param roomBytes how much more the store may use before space is low; negative if it is
     */
    public void tick(StoreSnapshot snapshot, long roomBytes) throws IOException {
        startMillis = OptionalLong.of(startMillis.orElse(snapshot.nowMillis()));
        uptimeMillis = snapshot.nowMillis() - startMillis.getAsLong();
        if (takeOverdue() instanceof Spare overdue) {
            disk.delete(overdue.name);
        }
        if (snapshot.flushedAddress() - busyAddress >= segmentBytes / 8) {
            busyAddress = snapshot.flushedAddress();
            busyUntilMillis = snapshot.nowMillis() + LULL_MILLIS;
        }
        long mostBytes = snapshot.nowMillis() < busyUntilMillis ? (long) MAX_SPARES * segmentBytes : 0;
        allowedBytes = Math.min(mostBytes, (spareBytes() + roomBytes) / 2);
        while (spareBytes() > allowedBytes && take() instanceof Spare surplus) {
            disk.delete(surplus.name);
            // On a quiet node nothing else would make the deletion durable.
            disk.syncDirectory();
        }
    }

    /**
     * A quiet log may never fill the reused file that it has, and expired data would stay in the rest. Cuts that off the
     * closed segments, and returns the open one if it should be closed for the same.
     */
    public @Nullable DataFile shedEarlierLives(StoreSnapshot snapshot) throws IOException {
        DataFile open = null;
        for (DataFile segment : snapshot.nowMillis() < busyUntilMillis ? List.<DataFile>of() : mostlyUnfilled()) {
            if (!snapshot.isClosed(segment)) {
                open = segment;
                continue;
            }
            cutOffEarlierLife(segment);
        }
        return open;
    }

    /** Drops whatever a closed segment's file holds beyond its records. */
    public void cutOffEarlierLife(DataFile segment) throws IOException {
        try {
            disk.truncate(segment.name(), segment.length() + LogRecord.HEADER_BYTES);
            disk.sync(segment.name());
        } catch (NoSuchFileException lost) {
            // The scrubber reports that.
        }
        synchronized (this) {
            unfilled.remove(segment);
        }
    }

    /** Deletes every spare, and from now on makes none of a segment before this address. */
    public void reuseOnlyFrom(long address) throws IOException {
        reusableFromAddress = address;
        while (take() instanceof Spare spare) {
            disk.delete(spare.name);
        }
    }

    private synchronized List<DataFile> mostlyUnfilled() {
        return unfilled.entrySet().stream()
                .filter(entry -> entry.getValue() - entry.getKey().length() > segmentBytes / 8)
                .map(Map.Entry::getKey)
                .filter(segment -> !segment.isDamaged() && files.holding(segment.address()) == segment)
                .sorted(Comparator.comparingLong(DataFile::address))
                .toList();
    }

    private synchronized @Nullable Spare take() {
        return ++takes % TAKES_PER_OLDEST == 0 ? spares.pollFirst() : spares.pollLast();
    }

    private synchronized @Nullable Spare takeOverdue() {
        Spare overdue = spares.stream().filter(this::isOverdue).findFirst().orElse(null);
        spares.remove(overdue);
        return overdue;
    }

    private synchronized long spareBytes() {
        long bytes = 0;
        for (Spare spare : spares) {
            bytes += spare.length;
        }
        return bytes;
    }

    /** What the spares take on the disk, and what segments take beyond their records. */
    public synchronized long bytes() {
        long bytes = spareBytes();
        for (var entries = unfilled.entrySet().iterator(); entries.hasNext(); ) {
            var entry = entries.next();
            DataFile segment = entry.getKey();
            long excess = entry.getValue() - segment.length();
            if (excess <= segmentBytes / 32 || files.holding(segment.address()) != segment) {
                entries.remove();
            } else {
                bytes += excess;
            }
        }
        return bytes;
    }
}
