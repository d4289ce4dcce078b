package quire.storage.reclaim;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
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
 *
 * <p>It is all or nothing. A live batch that can't be read, here or from another copy, is reported for mending, and the old
 * files stay: the error may pass, and no other replica may have the batch.
 */
public final class SegmentRewrite {
    public interface Factory {
        SegmentRewrite begin(List<FileUsage> inputs) throws IOException;
    }

    public interface ServedRecords {
        /** The record that a read of this batch gives now. If there is none, the batch is reported for mending. */
        @Nullable
        LogRecord of(IndexEntry batch) throws IOException;
    }

    private final List<FileUsage> inputs;
    private final ServedRecords served;
    private final Predicate<IndexEntry> isRetained;
    /** The inputs that must stay, each with its first batch that could not be read. */
    private final Map<FileUsage, IndexEntry> obstacles = new HashMap<>();

    private final Set<FileUsage> partlyKnown = new HashSet<>();
    private final RecordReader records;
    private final RewriteOutput output;
    private final int stepBytes;
    private final ByteBuffer scratch;
    private final IndexCursor survivors;

    private @Nullable IndexEntry lastCopied;

    public SegmentRewrite(
            List<FileUsage> inputs,
            TablesOfContents contents,
            Predicate<IndexEntry> isRetained,
            RecordReader records,
            ServedRecords served,
            RewriteOutput output,
            int stepBytes)
            throws IOException {
        this.inputs = inputs;
        this.served = served;
        this.isRetained = isRetained;
        this.records = records;
        this.output = output;
        this.stepBytes = stepBytes;
        this.scratch = ByteBuffer.allocate(stepBytes / 16);
        List<IndexCursor> tables = new ArrayList<>();
        for (FileUsage input : inputs) {
            tables.add(contents.open(input.file).filter(isRetained));
            if (contents.mayHideBatches(input.file)) {
                partlyKnown.add(input);
            }
        }
        this.survivors = new MergedCursor(tables);
    }

    long writtenBytes() {
        return output.bytes();
    }

    List<FileUsage> inputs() {
        return inputs;
    }

    /** Returns how many bytes it read, or 0 once all are copied. */
    long step() throws IOException {
        List<IndexEntry> entries = survivors.take(stepBytes);
        records.visit(entries, scratch, (entry, record) -> {
            if (!MergedCursor.overrides(lastCopied, entry)) {
                save(entry, record);
            }
            return true;
        });
        // A little at a time, or the log's next flush would queue behind a whole file.
        output.sync();
        return entries.stream().mapToLong(IndexEntry::recordBytes).sum();
    }

    private void save(IndexEntry entry, @Nullable LogRecord record) throws IOException {
        FileUsage input = Objects.requireNonNull(inputHolding(entry.address()));
        LogRecord other = record == null || input.file.isDamaged() ? served.of(entry) : null;
        if (other != null) {
            if (inputHolding(other.address()) != null) {
                copy(other.indexEntry(), other);
            }
        } else if (record != null) {
            copy(entry, record);
        } else if (isRetained.test(entry)) {
            obstacles.putIfAbsent(input, entry);
        }
    }

    /** Once it can't succeed, it reads on only to report all that needs mending. */
    private void copy(IndexEntry entry, LogRecord record) throws IOException {
        if (isComplete()) {
            output.add(entry, record);
        }
        lastCopied = entry;
    }

    private @Nullable FileUsage inputHolding(long address) {
        for (FileUsage input : inputs) {
            if (address >= input.file.address() && address < input.file.end()) {
                return input;
            }
        }
        return null;
    }

    /** Whether nothing so far would be lost with the inputs. */
    boolean isComplete() {
        return obstacles.isEmpty() && partlyKnown.isEmpty();
    }

    boolean mustKeep(FileUsage input) {
        return obstacles.containsKey(input) || partlyKnown.contains(input);
    }

    @Nullable
    IndexEntry obstacleIn(FileUsage input) {
        return obstacles.get(input);
    }

    /** Puts the new files into use, and returns them. The caller retires the inputs in the same task. */
    List<DataFile> publish() throws IOException {
        return output.publish();
    }

    void abandon() throws IOException {
        output.abandon();
    }
}
