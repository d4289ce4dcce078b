package quire.storage.checkpoint;

import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import quire.storage.disk.Disk;
import quire.storage.log.DataFile;
import quire.storage.log.DataFiles;
import quire.storage.log.LogRecord;
import quire.storage.log.LogRecordScanner;

/**
 * Takes back a sound stretch of the log that release 0.2.0 gave up as damaged, because it began with a batch of over 4 MiB.
 *
 * <p>Such a stretch lies past the end of a segment's records, and may go on in segments that were set aside. The log skipped its
 * addresses. Only a replica that has stood still since then gets its records: one that others have mended needs none.
 */
final class AbandonedLog {
    private static final int LONGEST_BATCH_IT_READ = 4 << 20;

    private final Disk disk;
    private final SortedMap<String, Long> listing;
    private final DataFiles files;
    private final LogReplay replay;
    private final List<DataFile> regained = new ArrayList<>();
    private final List<DataFile> stillSetAside = new ArrayList<>();

    /** @param logAddress of the checkpoint, after which all is replayed already */
    AbandonedLog(Disk disk, SortedMap<String, Long> listing, DataFiles files, LogReplay replay, long logAddress)
            throws IOException {
        this.disk = disk;
        this.listing = listing;
        this.files = files;
        this.replay = replay;
        long nextInUse = logAddress;
        for (DataFile segment : List.copyOf(files.segmentsFrom(0)).reversed()) {
            if (endOnDisk(segment) - segment.end() > LONGEST_BATCH_IT_READ
                    && nextInUse - segment.end() > LONGEST_BATCH_IT_READ
                    && isFollowedByALongBatch(segment, nextInUse)) {
                takeBack(segment, nextInUse);
            }
            nextInUse = Math.min(logAddress, segment.address());
        }
    }

    private long endOnDisk(DataFile segment) {
        return segment.address() + listing.getOrDefault(segment.name(), 0L);
    }

    private LogRecordScanner scannerPast(DataFile segment, long limit) {
        var scanner = new LogRecordScanner(disk, segment, segment.end(), Math.min(limit, endOnDisk(segment)));
        scanner.searchOnly(1);
        return scanner;
    }

    private boolean isFollowedByALongBatch(DataFile segment, long limit) {
        try {
            return scannerPast(segment, limit).next() instanceof LogRecord first
                    && first.holdsBatch()
                    && first.length() > LONGEST_BATCH_IT_READ;
        } catch (IOException _) {
            // A bad sector in the unwritten rest of a reused file must not keep the store shut.
            return false;
        }
    }

    private void takeBack(DataFile first, long limit) throws IOException {
        Map<Integer, Boolean> hasStoodStill = new HashMap<>();
        DataFile last = replayRestOf(first, limit, hasStoodStill);
        for (String name : listing.keySet()) {
            boolean isSetAside = name.startsWith(OrphanFiles.SET_ASIDE);
            DataFile next = DataFile.named(name.substring(isSetAside ? OrphanFiles.SET_ASIDE.length() : 0), 0);
            if (next != null && next.address() == last.end() && next.address() < limit) {
                if (isSetAside) {
                    stillSetAside.add(next);
                } else {
                    last = replayRestOf(next, limit, hasStoodStill);
                }
            }
        }
        long end = last.end();
        hasStoodStill.forEach((key, isTaken) -> {
            if (!isTaken) {
                replay.disown(key, first.end(), end);
            }
        });
    }

    /** Returns the segment with its new end. */
    private DataFile replayRestOf(DataFile segment, long limit, Map<Integer, Boolean> hasStoodStill)
            throws IOException {
        long end = segment.end();
        LogRecordScanner scanner = scannerPast(segment, limit);
        while (scanner.next() instanceof LogRecord record && record.kind() != LogRecord.Kind.END) {
            if (hasStoodStill.computeIfAbsent(record.replica(), _ -> replay.isNextEntry(record))) {
                replay.apply(record);
            }
            end = record.end();
            scanner.searchOnly(1);
        }
        var whole = new DataFile(segment.address(), segment.salt(), end - segment.address());
        if (end > segment.end()) {
            files.add(whole);
            regained.add(whole);
        }
        return whole;
    }

    /** The segments that are longer than the checkpoint says, or that it doesn't name. */
    List<DataFile> regained() {
        return regained;
    }

    /** Returns whether there was a segment to rename, in which case recovery must begin again. */
    boolean bringBackSetAside() throws IOException {
        for (DataFile segment : stillSetAside) {
            disk.rename(OrphanFiles.SET_ASIDE + segment.name(), segment.name());
            disk.syncDirectory();
        }
        return !stillSetAside.isEmpty();
    }
}
