package quire.model;

import java.nio.ByteBuffer;
import java.nio.LongBuffer;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.Collection;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.BiConsumer;

/** Builds our own big-endian formats in an array that grows as needed. {@link ByteReader} reads them back. */
public final class ByteWriter {
    private ByteBuffer buffer;

    public ByteWriter() {
        this(128);
    }

    public ByteWriter(int expectedBytes) {
        buffer = ByteBuffer.allocate(expectedBytes);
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

    /** Like {@link #bytes}, for all that remains of the numbers. */
    public ByteWriter words(LongBuffer words) {
        int length = Long.BYTES * words.remaining();
        room(4 + length).putInt(length).asLongBuffer().put(words);
        buffer.position(buffer.position() + length);
        return this;
    }

    public ByteWriter string(String value) {
        return bytes(value.getBytes(StandardCharsets.UTF_8));
    }

    public ByteWriter constant(Enum<?> value) {
        return int8(value.ordinal());
    }

    /** A count, then each item. */
    public <T> ByteWriter list(Collection<T> items, BiConsumer<T, ByteWriter> write) {
        int32(items.size());
        for (T item : items) {
            write.accept(item, this);
        }
        return this;
    }

    public ByteWriter strings(Map<String, String> map) {
        return list(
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
    }

    public byte[] toArray() {
        return Arrays.copyOf(buffer.array(), buffer.position());
    }

    private ByteBuffer room(int bytes) {
        if (buffer.remaining() < bytes) {
            buffer = ByteBuffer.allocate(Math.max(buffer.capacity() * 2, buffer.position() + bytes))
                    .put(buffer.flip());
        }
        return buffer;
    }
}
