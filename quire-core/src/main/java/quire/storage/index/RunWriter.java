package quire.storage.index;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import quire.storage.disk.Disk;
import quire.storage.disk.DiskFullException;

/** Writes a {@link IndexRun} from entries that come in order, holding only one unfinished block for each level. */
public final class RunWriter {
    private static final int WRITE_BYTES = 256 << 10;

    private final Disk disk;
    private final String name;
    private final List<List<IndexEntry>> levels = new ArrayList<>();
    private ByteBuffer buffer = ByteBuffer.allocate(2 * IndexBlock.MAX_BYTES);
    private long writtenBytes;

    public RunWriter(Disk disk, String name) throws IOException {
        this.disk = disk;
        this.name = name;
        levels.add(new ArrayList<>());
        disk.create(name);
    }

    public static IndexRun write(Disk disk, String name, IndexCursor entries) throws IOException {
        RunWriter writer = new RunWriter(disk, name);
        try {
            for (IndexEntry entry = entries.next(); entry != null; entry = entries.next()) {
                writer.add(entry);
            }
            return writer.finish();
        } catch (DiskFullException | DamagedRunException e) {
            writer.abandon();
            throw e;
        }
    }

    void abandon() throws IOException {
        disk.delete(name);
    }

    public void add(IndexEntry entry) throws IOException {
        add(0, entry);
    }

    private void add(int level, IndexEntry entry) throws IOException {
        if (level == levels.size()) {
            levels.add(new ArrayList<>());
        }
        if (levels.get(level).size() == IndexBlock.MAX_ENTRIES) {
            closeBlock(level);
        }
        levels.get(level).add(entry);
    }

    private void closeBlock(int level) throws IOException {
        List<IndexEntry> entries = levels.get(level);
        long position = writtenBytes + buffer.position();
        int length = putBlock(level, 0);
        long maxTimestamp = Long.MIN_VALUE;
        for (IndexEntry entry : entries) {
            maxTimestamp = Math.max(maxTimestamp, entry.maxTimestamp());
        }
        IndexEntry pointer = entries.getLast().pointingTo(position, length, maxTimestamp);
        entries.clear();
        add(level + 1, pointer);
    }

    private int putBlock(int level, int flags) throws IOException {
        if (buffer.remaining() < IndexBlock.MAX_BYTES + Integer.BYTES) {
            drain();
            buffer = buffer.capacity() < WRITE_BYTES ? ByteBuffer.allocate(WRITE_BYTES) : buffer;
        }
        int start = buffer.position();
        IndexBlock.write(
                levels.get(level), flags | (level == 0 ? IndexBlock.LEAF : 0), name, writtenBytes + start, buffer);
        return buffer.position() - start;
    }

    private void drain() throws IOException {
        disk.write(name, writtenBytes, buffer.flip());
        writtenBytes += buffer.limit();
        buffer.clear();
    }

    /** The caller syncs the file, if it must last. */
    public IndexRun finish() throws IOException {
        for (int level = 0; level < levels.size() - 1; level++) {
            closeBlock(level);
        }
        int rootLength = putBlock(levels.size() - 1, IndexBlock.ROOT);
        buffer.putInt(rootLength);
        drain();
        return new IndexRun(name, writtenBytes);
    }
}
