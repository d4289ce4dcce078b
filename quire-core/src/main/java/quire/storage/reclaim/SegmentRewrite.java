package quire.storage.reclaim;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import quire.storage.index.IndexCursor;
import quire.storage.index.IndexEntry;
import quire.storage.index.MergedCursor;
import quire.storage.log.DataFile;
import quire.storage.log.LogRecord;
import quire.storage.log.RecordReader;
import quire.storage.log.TablesOfContents;

/**
 * Copies the live batches of some data files into new ones, sorted by partition, a step at a time.
 *
 * <p>Nobody sees the new files until {@link #publish}, and no restart sees them until a checkpoint names them, in place
 * of the old ones. So a crash at any point leaves either the old files or the new.
 */
public final class SegmentRewrite {
    public interface Factory {
        SegmentRewrite begin(List<FileUsage> inputs) throws IOException;
    }

    private final List<FileUsage> inputs;
    private final RecordReader records;
    private final RewriteOutput output;
    private final int stepBytes;
    private final IndexCursor survivors;

    private @Nullable IndexEntry lastCopied;

    public SegmentRewrite(
            List<FileUsage> inputs,
            TablesOfContents contents,
            Predicate<IndexEntry> isLive,
            RecordReader records,
            RewriteOutput output,
            int stepBytes)
            throws IOException {
        this.inputs = inputs;
        this.records = records;
        this.output = output;
        this.stepBytes = stepBytes;
        List<IndexCursor> tables = new ArrayList<>();
        for (FileUsage input : inputs) {
            tables.add(contents.open(input.file).filter(isLive));
        }
        this.survivors = new MergedCursor(tables);
    }

    List<FileUsage> inputs() {
        return inputs;
    }

    /** Returns how many bytes it read, or 0 once all are copied. */
    long step() throws IOException {
        List<IndexEntry> entries = survivors.take(stepBytes);
        List<@Nullable LogRecord> found = records.read(entries);
        long bytes = 0;
        for (int i = 0; i < entries.size(); i++) {
            IndexEntry entry = entries.get(i);
            LogRecord record = found.get(i);
            bytes += entry.recordBytes();
            if (record != null && !MergedCursor.overrides(lastCopied, entry)) {
                output.add(entry, record);
                lastCopied = entry;
            }
        }
        // A little at a time, or the log's next flush would queue behind a whole file.
        output.sync();
        return bytes;
    }

    /** Puts the new files into use, and returns them. The caller retires the inputs in the same task. */
    List<DataFile> publish() throws IOException {
        return output.publish();
    }

    void abandon() throws IOException {
        output.abandon();
    }
}
