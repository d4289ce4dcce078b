package quire.kafka.batch;

import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import org.apache.kafka.common.record.internal.RecordBatch;
import org.apache.kafka.common.utils.internals.ByteUtils;
import quire.model.entry.BatchBytes;

/**
 * Streams a stored record's fields, and keeps none of them. Call {@link #nextField} for the key and for the value, then
 * {@link #headerCount}, and then {@link #nextField} for each header's name and value. The stream ends where the present field does,
 * and whatever isn't read is skipped. It belongs to its {@link StoredRecords}, so closing it does nothing.
 */
public final class RecordFields extends InputStream {
    private final InputStream records;

    /** Among the batch's uncompressed records. */
    private long position;

    private long fieldEnd;

    RecordFields(BatchBytes batch) {
        records = Decompressors.of(BatchRewriter.codecOf(batch))
                .wrapForInput(
                        ByteBuffer.wrap(batch.array()).position(BatchBytes.HEADER_BYTES),
                        RecordBatch.MAGIC_VALUE_V2,
                        RecordScanner.BUFFERS.get());
    }

    /** Returns its length, which is -1 for null. */
    public int nextField() throws IOException {
        int length = nextNumber();
        fieldEnd += Math.max(0, length);
        return length;
    }

    public int headerCount() throws IOException {
        return nextNumber();
    }

    private int nextNumber() throws IOException {
        select(fieldEnd, Integer.MAX_VALUE);
        int number = ByteUtils.readVarint(this);
        fieldEnd = position;
        return number;
    }

    /** Makes any bytes that lie ahead the present field. */
    RecordFields select(long from, int length) throws IOException {
        if (from < position) {
            throw new IllegalStateException("a record's fields can be read only once");
        }
        records.skipNBytes(from - position);
        position = from;
        fieldEnd = from + length;
        return this;
    }

    @Override
    public int read() throws IOException {
        if (position == fieldEnd) {
            return -1;
        }
        position++;
        return present(records.read());
    }

    @Override
    public int read(byte[] into, int at, int most) throws IOException {
        if (most == 0 || position == fieldEnd) {
            return most == 0 ? 0 : -1;
        }
        int read = present(records.read(into, at, (int) Math.min(most, fieldEnd - position)));
        position += read;
        return read;
    }

    private static int present(int read) throws EOFException {
        if (read < 0) {
            throw new EOFException("the batch ends in the middle of a record");
        }
        return read;
    }

    void release() throws IOException {
        records.close();
    }
}
