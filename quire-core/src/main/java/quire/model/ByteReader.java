package quire.model;

import java.nio.ByteBuffer;
import java.nio.LongBuffer;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;

/** Reads what {@link ByteWriter} wrote. It trusts no length: bad input only ever causes {@link MalformedException}. */
public final class ByteReader {
    private final ByteBuffer buffer;

    public ByteReader(byte[] bytes) {
        this(ByteBuffer.wrap(bytes));
    }

    /** Reads from the buffer's position, and advances it. */
    public ByteReader(ByteBuffer buffer) {
        this.buffer = buffer;
    }

    public byte int8() {
        return need(1).get();
    }

    public boolean bool() {
        return int8() != 0;
    }

    public int int32() {
        return need(4).getInt();
    }

    public long int64() {
        return need(8).getLong();
    }

    public byte[] bytes() {
        byte[] value = new byte[count()];
        buffer.get(value);
        return value;
    }

    /** Like {@link #bytes}, without the copy. */
    public ByteBuffer view() {
        int length = count();
        buffer.position(buffer.position() + length);
        return buffer.slice(buffer.position() - length, length);
    }

    /** Taking many from it at once is one copy, which is quick even before anything is compiled. */
    public LongBuffer words() {
        return view().asLongBuffer();
    }

    public String string() {
        return new String(bytes(), StandardCharsets.UTF_8);
    }

    public <E extends Enum<E>> E constant(E[] values) {
        int ordinal = int8();
        if (ordinal < 0 || ordinal >= values.length) {
            throw new MalformedException("unknown constant " + ordinal);
        }
        return values[ordinal];
    }

    /** The number of items that follow, each of which takes at least a byte. */
    public int count() {
        int count = int32();
        need(count);
        return count;
    }

    public <T> List<T> list(Function<ByteReader, T> read) {
        int count = count();
        List<T> items = new ArrayList<>(Math.min(count, 1024));
        for (int i = 0; i < count; i++) {
            items.add(read.apply(this));
        }
        return Collections.unmodifiableList(items);
    }

    public Map<String, String> strings() {
        Map<String, String> map = new HashMap<>();
        for (int i = count(); i > 0; i--) {
            map.put(string(), string());
        }
        return Map.copyOf(map);
    }

    private ByteBuffer need(int bytes) {
        if (bytes < 0 || bytes > buffer.remaining()) {
            throw new MalformedException("expected " + bytes + " more bytes, but " + buffer.remaining() + " remain");
        }
        return buffer;
    }
}
