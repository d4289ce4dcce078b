package quire.model.codec;

import java.nio.ByteBuffer;
import java.nio.LongBuffer;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.zip.CRC32C;

/** Builds our own big-endian formats in an array that grows as needed. {@link ByteReader} reads them back. */
public final class ByteWriter {
    /** Bytes whose checksum was known before they were written. */
    private record Summed(int start, int length, int checksum) {}

    private ByteBuffer buffer;
    private List<Summed> summed = List.of();

    /** While it only measures, the bytes that it has let go of. Otherwise -1. */
    private int droppedBytes = -1;

    public ByteWriter() {
        this(128);
    }

    public ByteWriter(int expectedBytes) {
        buffer = ByteBuffer.allocate(expectedBytes);
    }

    /** Writes from the start of the caller's buffer, and moves to an array of its own if that is too small. */
    public ByteWriter(ByteBuffer target) {
        buffer = target;
    }

    /** Runs the body twice, and takes no more memory than the result. An array that grows and is then copied takes three times that. */
    public static byte[] large(Consumer<ByteWriter> body) {
        var measuring = new ByteWriter();
        measuring.droppedBytes = 0;
        body.accept(measuring);
        var out = new ByteWriter(measuring.droppedBytes + measuring.size());
        body.accept(out);
        return out.buffer.hasRemaining() ? out.toArray() : out.buffer.array();
    }

    public ByteWriter int8(int value) {
        room(1).put((byte) value);
        return this;
    }

    public ByteWriter bool(boolean value) {
        return int8(value ? 1 : 0);
    }

    public ByteWriter int32(int value) {
        room(4).putInt(value);
        return this;
    }

    public ByteWriter int64(long value) {
        room(8).putLong(value);
        return this;
    }

    /** A length, then the bytes. */
    public ByteWriter bytes(byte[] value) {
        room(4 + value.length).putInt(value.length).put(value);
        return this;
    }

    /** With no length. */
    public ByteWriter raw(byte[] value) {
        room(value.length).put(value);
        return this;
    }

    /** The same for bytes whose CRC32C is known, so that {@link #checksum} needn't read them. */
    public ByteWriter summed(int length, int checksum, Consumer<ByteBuffer> append) {
        if (summed.isEmpty()) {
            summed = new ArrayList<>(2);
        }
        summed.add(new Summed(size(), length, checksum));
        append.accept(room(length));
        return this;
    }

    /** Like {@link #bytes}, for what remains in a buffer, which stays as it is. */
    public ByteWriter buffer(ByteBuffer value) {
        int32(value.remaining());
        room(value.remaining()).put(value.duplicate());
        return this;
    }

    /** Like {@link #bytes}, for all that remains of the numbers. */
    public ByteWriter words(LongBuffer words) {
        int length = Long.BYTES * words.remaining();
        room(4 + length).putInt(length).asLongBuffer().put(words);
        buffer.position(buffer.position() + length);
        return this;
    }

    /** All that the other has been given, with no length. */
    public ByteWriter append(ByteWriter other) {
        room(other.size()).put(other.view());
        return this;
    }

    public ByteWriter string(String value) {
        return bytes(value.getBytes(StandardCharsets.UTF_8));
    }

    public ByteWriter constant(Coded value) {
        return int8(value.code());
    }

    /**
     * A length, then the value's fields. A later version may add fields at the end: an older reader skips them, and a newer
     * one takes those that are absent as zero, false or empty.
     */
    public <T> ByteWriter struct(T value, BiConsumer<T, ByteWriter> write) {
        int start = int32(0).size();
        write.accept(value, this);
        if (droppedBytes < 0) {
            buffer.putInt(start - Integer.BYTES, size() - start);
        }
        return this;
    }

    /** A count, then each item as a {@link #struct}. */
    public <T> ByteWriter structs(Collection<T> items, BiConsumer<T, ByteWriter> write) {
        int32(items.size());
        for (T item : items) {
            struct(item, write);
        }
        return this;
    }

    public <T> ByteWriter oneOf(Kinds<T> kinds, T value) {
        kinds.write(value, this);
        return this;
    }

    /** A count, then each item. Items that have fields can gain more only in {@link #structs}. */
    public <T> ByteWriter list(Collection<T> items, BiConsumer<T, ByteWriter> write) {
        int32(items.size());
        for (T item : items) {
            write.accept(item, this);
        }
        return this;
    }

    public ByteWriter strings(Map<String, String> map) {
        return structs(
                new TreeMap<>(map).entrySet(),
                (entry, out) -> out.string(entry.getKey()).string(entry.getValue()));
    }

    public int size() {
        return buffer.position();
    }

    /** What was written so far, without a copy: valid until the next write or {@link #clear}. */
    public ByteBuffer view() {
        return buffer.slice(0, buffer.position());
    }

    public void clear() {
        buffer.clear();
        summed = List.of();
    }

    /** The CRC32C of all that was written. */
    public int checksum() {
        int checksum = 0;
        int done = 0;
        for (Summed part : summed) {
            checksum = Checksums.join(extend(checksum, done, part.start()), part.checksum(), part.length());
            done = part.start() + part.length();
        }
        return extend(checksum, done, size());
    }

    private int extend(int checksum, int from, int to) {
        var crc = new CRC32C();
        crc.update(buffer.slice(from, to - from));
        return Checksums.join(checksum, (int) crc.getValue(), to - from);
    }

    public byte[] toArray() {
        byte[] bytes = new byte[size()];
        buffer.get(0, bytes);
        return bytes;
    }

    private ByteBuffer room(int bytes) {
        if (buffer.remaining() < bytes) {
            makeRoom(bytes);
        }
        return buffer;
    }

    private void makeRoom(int bytes) {
        if (droppedBytes >= 0) {
            droppedBytes += size();
            buffer.clear();
        }
        if (buffer.remaining() < bytes) {
            buffer = ByteBuffer.allocate(Math.max(buffer.capacity() * 2, buffer.position() + bytes))
                    .put(buffer.flip());
        }
    }
}
