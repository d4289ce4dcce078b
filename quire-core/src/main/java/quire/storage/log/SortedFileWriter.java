package quire.storage.log;

import java.io.IOException;
import java.nio.ByteBuffer;
import quire.storage.StoreConfig;
import quire.storage.disk.Disk;
import quire.storage.index.IndexEntry;
import quire.storage.index.IndexRun;
import quire.storage.index.RunWriter;

/** Writes a sorted data file and its table of contents. */
public final class SortedFileWriter {
    private static final int BUFFER_BYTES = 256 << 10;

    private final Disk disk;
    private final DataFile file;
    private final RunWriter table;
    private final ByteBuffer buffer;
    private long writtenBytes;

    public SortedFileWriter(Disk disk, DataFile file, StoreIdentity identity, StoreConfig config) throws IOException {
        this.disk = disk;
        this.file = file;
        this.buffer = ByteBuffer.allocate(Math.min(BUFFER_BYTES, config.segmentBytes()));
        disk.create(file.name());
        this.table = new RunWriter(disk, TablesOfContents.nameFor(file));
        byte[] body = identity.encode();
        LogRecord.startHeader(buffer, LogRecord.Kind.IDENTITY, 0);
        LogRecord.finishHeader(buffer, body, file.seal(file.address()), 0);
        file.endAt(file.address() + buffer.put(body).position());
    }

    public DataFile file() {
        return file;
    }

    /** The record's checksum is only sealed anew, not computed anew, so it goes on vouching for the original bytes. */
    public void add(IndexEntry entry, LogRecord record, DataFile source) throws IOException {
        long address = file.end();
        ByteBuffer bytes = record.bytes();
        bytes.putInt(0, bytes.getInt(0) ^ source.seal(record.address()) ^ file.seal(address));
        if (buffer.remaining() < record.length()) {
            drain();
        }
        if (buffer.remaining() < record.length()) {
            write(bytes);
        } else {
            buffer.put(bytes.duplicate());
        }
        file.endAt(address + record.length());
        table.add(entry.pointingTo(address, entry.sizeBytes(), entry.maxTimestamp()));
    }

    public void sync() throws IOException {
        drain();
        disk.sync(file.name());
    }

    /** Returns the table of contents. */
    public IndexRun finish() throws IOException {
        sync();
        IndexRun finished = table.finish();
        // Until then its descriptor could not be closed.
        disk.sync(finished.name());
        return finished;
    }

    private void drain() throws IOException {
        write(buffer.flip());
        buffer.clear();
    }

    private void write(ByteBuffer bytes) throws IOException {
        disk.write(file.name(), writtenBytes, bytes);
        writtenBytes += bytes.remaining();
    }
}
