package quire.storage.checkpoint;

import java.io.IOException;
import java.util.List;
import java.util.NavigableMap;
import org.jspecify.annotations.Nullable;
import quire.storage.disk.Disk;
import quire.storage.log.DataFile;
import quire.storage.log.DataFiles;
import quire.storage.log.LogRecord;
import quire.storage.log.LogRecordScanner;

/** Gives a {@link LogReplay} the records after a checkpoint, segment by segment, as far as the log is whole. */
final class LogScan {
    /** Flushed records can follow an END only if the device lost the write that replaced it. */
    private static final int BYTES_SEARCHED_PAST_END = 32 << 10;

    /**
     * @param provenFlushedAddress the disk shows that the log was flushed this far, so a replay that stops short of it has met damage
     * @param unusedAddress beyond every segment on the disk
     */
    record Reach(long replayedTo, long provenFlushedAddress, long unusedAddress) {}

    private final Disk disk;
    private final NavigableMap<Long, DataFile> onDisk;
    private final DataFiles files;
    private final Checkpoint checkpoint;
    private final LogReplay replay;
    private final UnreadableFiles unreadable;
    private final List<String> losses;
    private long replayedTo;
    private long provenFlushedAddress;
    private long unusedAddress;

    /**
     * @param files is given the segments that were replayed
     * @param losses is told why flushed data may have been lost
     */
    LogScan(
            Disk disk,
            NavigableMap<Long, DataFile> onDisk,
            DataFiles files,
            Checkpoint checkpoint,
            LogReplay replay,
            UnreadableFiles unreadable,
            List<String> losses) {
        this.disk = disk;
        this.onDisk = onDisk;
        this.files = files;
        this.checkpoint = checkpoint;
        this.replay = replay;
        this.unreadable = unreadable;
        this.losses = losses;
    }

    Reach run() throws IOException {
        replayedTo = checkpoint.logAddress();
        provenFlushedAddress = replayedTo;
        unusedAddress = replayedTo;
        for (DataFile segment : onDisk.headMap(DataFile.FIRST_SORTED_ADDRESS).values()) {
            unusedAddress = Math.max(unusedAddress, segment.end() + 1);
            // A segment is created only after all before it were flushed.
            provenFlushedAddress = Math.max(provenFlushedAddress, segment.address());
            boolean isBeforeCheckpoint = segment.address() < checkpoint.logAddress();
            if (!isBeforeCheckpoint
                    || files.holding(checkpoint.logAddress() - 1) instanceof DataFile last
                            && last.address() == segment.address()) {
                replaySegment(segment);
            }
        }
        if (provenFlushedAddress > replayedTo) {
            losses.add("the log is damaged at address " + Long.toHexString(replayedTo) + ", which had been flushed");
        }
        return new Reach(replayedTo, provenFlushedAddress, unusedAddress);
    }

    private void replaySegment(DataFile segment) throws IOException {
        long before = replayedTo;
        long from = Math.max(segment.address(), checkpoint.logAddress());
        // After an earlier crash, the next segment took over the addresses of this one's torn end.
        Long next = onDisk.higherKey(segment.address());
        long to = next == null ? segment.end() : Math.min(segment.end(), next);
        LogRecordScanner scanner = new LogRecordScanner(disk, segment, from, to);
        scanner.expectAfterGaps(replay::hasReplica);
        boolean hasEnded = false;
        while (next(scanner, segment, hasEnded) instanceof LogRecord record) {
            provenFlushedAddress = Math.max(provenFlushedAddress, record.provenFlushedAddress());
            if (record.kind() == LogRecord.Kind.END) {
                hasEnded |= record.address() == replayedTo;
                scanner.searchOnly(BYTES_SEARCHED_PAST_END);
            } else if (record.address() == replayedTo && record.kind() != LogRecord.Kind.ERASED) {
                // Only a replay without its checkpoint meets an erased entry, and it can't go past one.
                replay.apply(record);
                replayedTo = record.end();
            }
        }
        if (replayedTo > before) {
            files.add(new DataFile(segment.address(), segment.salt(), replayedTo - segment.address()));
        }
    }

    private @Nullable LogRecord next(LogRecordScanner scanner, DataFile segment, boolean hasEnded) throws IOException {
        try {
            return scanner.next();
        } catch (IOException e) {
            // If only a bare header fits in the rest of the log, that is its END.
            boolean mayGoOn = segment.end() - replayedTo > LogRecord.HEADER_BYTES
                    || provenFlushedAddress > replayedTo
                    || hasLaterSegment(segment);
            if (!hasEnded && mayGoOn) {
                unreadable.note(segment, e, scanner::next);
                losses.add("part of " + segment + " can't be read");
            }
            return null;
        }
    }

    private boolean hasLaterSegment(DataFile segment) {
        return !onDisk.subMap(segment.address() + 1, DataFile.FIRST_SORTED_ADDRESS)
                .isEmpty();
    }
}
