package quire.storage.reclaim;

import java.io.IOException;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import quire.storage.index.IndexEntry;
import quire.storage.log.DamageMarks;
import quire.storage.log.RecordReader;
import quire.storage.log.TablesOfContents;

/**
 * Damaged files that can be neither deleted nor rewritten yet, because they may hold the only copy here of a live batch. Each
 * waits until that batch has been mended, has died or can be read after all. The background thread's.
 */
public final class KeptFiles {
    private static final Logger LOG = LoggerFactory.getLogger(KeptFiles.class);
    private static final long CHECK_MILLIS = 1_000;
    /** Only reading the whole file shows whether its gaps have closed, so that is done for one file at a time, and seldom. */
    private static final long RESCAN_MILLIS = 10_000;

    /** @param obstacle null if it is kept for its gaps */
    private record Wait(@Nullable IndexEntry obstacle, long checkAtMillis) {}

    private final TablesOfContents contents;
    private final DamageMarks marks;
    private final Predicate<IndexEntry> isLive;
    private final RecordReader records;
    private final SegmentRewrite.ServedRecords served;
    /** The next to be checked first. */
    private final SequencedMap<FileUsage, Wait> waits = new LinkedHashMap<>();

    private long rescanAtMillis;

    public KeptFiles(
            TablesOfContents contents,
            DamageMarks marks,
            Predicate<IndexEntry> isLive,
            RecordReader records,
            SegmentRewrite.ServedRecords served) {
        this.contents = contents;
        this.marks = marks;
        this.isLive = isLive;
        this.records = records;
        this.served = served;
    }

    void keep(FileUsage usage, @Nullable IndexEntry obstacle, long nowMillis) throws IOException {
        if (!usage.wasKept) {
            usage.wasKept = true;
            LOG.warn(
                    "Part of {} can't be read. It is kept until other replicas have mended that. Check the disk.",
                    usage.file);
        }
        marks.mark(usage.file);
        waits.putLast(usage, new Wait(obstacle, nowMillis + CHECK_MILLIS));
    }

    boolean contains(FileUsage usage) {
        return waits.containsKey(usage);
    }

    /** Checks the next file that is due, if any, and returns it if it is worth another attempt. */
    @Nullable
    FileUsage release(long nowMillis) throws IOException {
        Map.Entry<FileUsage, Wait> first = waits.firstEntry();
        if (first == null || nowMillis < first.getValue().checkAtMillis) {
            return null;
        }
        FileUsage usage = first.getKey();
        IndexEntry obstacle = first.getValue().obstacle;
        keep(usage, obstacle, nowMillis);
        if (obstacle == null ? hasHarmlessGaps(usage, nowMillis) : isGone(obstacle)) {
            waits.remove(usage);
            return usage;
        }
        return null;
    }

    private boolean hasHarmlessGaps(FileUsage usage, long nowMillis) throws IOException {
        if (contents.mayHideBatches(usage.file) && nowMillis >= rescanAtMillis) {
            rescanAtMillis = nowMillis + RESCAN_MILLIS;
            contents.read(usage.file, entries -> entries.filter(_ -> false).next() == null);
        }
        return !contents.mayHideBatches(usage.file);
    }

    private boolean isGone(IndexEntry obstacle) throws IOException {
        return !isLive.test(obstacle)
                || records.read(List.of(obstacle)).getFirst() != null
                || served.of(obstacle) != null;
    }
}
