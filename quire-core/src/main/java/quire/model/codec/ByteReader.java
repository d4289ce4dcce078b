package quire.model.codec;

import java.nio.ByteBuffer;
import java.nio.LongBuffer;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Reads what {@link ByteWriter} wrote. It trusts no length: bad input only ever causes {@link MalformedException}. */
public final class ByteReader {
    private final ByteBuffer buffer;
    private final Lender owner;

    /** Of the innermost structure that is being read, or else of the buffer. */
    private int end;

    private boolean inStruct;

    public ByteReader(byte[] bytes) {
        this(ByteBuffer.wrap(bytes));
    }

    /** Reads from the buffer's position, and advances it. */
    public ByteReader(ByteBuffer buffer) {
        this(buffer, Lender.NONE);
    }

    public ByteReader(ByteBuffer buffer, Lender owner) {
        this.buffer = buffer;
        this.owner = owner;
        this.end = buffer.limit();
    }

    /** It may let a {@link #view} outlast the reading. */
    public Lender owner() {
        return owner;
    }

    /** Reads the inside of a {@linkplain #struct structure}, without its length. */
    public static ByteReader ofFields(ByteBuffer fields) {
        var in = new ByteReader(fields);
        in.inStruct = true;
        return in;
    }

    public boolean isAtEnd() {
        return buffer.position() == end;
    }

    public int remainingBytes() {
        return end - buffer.position();
    }

    public byte int8() {
        return isPresent(1) ? buffer.get() : 0;
    }

    public boolean bool() {
        return int8() != 0;
    }

    public int int32() {
        return isPresent(4) ? buffer.getInt() : 0;
    }

    public long int64() {
        return isPresent(8) ? buffer.getLong() : 0;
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

    /** @throws NewerFormatException if none of the values has the code */
    public <E extends Coded> E constant(E[] values) {
        int code = int8();
        E value = Coded.find(values, code);
        if (value == null) {
            throw new NewerFormatException(
                    "code " + code + " for " + values.getClass().componentType().getSimpleName());
        }
        return value;
    }

    /** Null if none of the values has the code. */
    public <E extends Coded> @Nullable E constantIfKnown(E[] values) {
        return Coded.find(values, int8());
    }

    /** The number of items that follow, each of which takes at least a byte. */
    public int count() {
        return count(1);
    }

    /** The number of items that follow, each of this size. */
    public int count(int itemBytes) {
        int count = int32();
        need((long) count * itemBytes);
        return count;
    }

    /** Fields that the writer didn't have are read as zero, false or empty. Those that are left unread are skipped. */
    public <T> T struct(Function<ByteReader, T> read) {
        int length = count();
        int outerEnd = end;
        boolean wasInStruct = inStruct;
        end = buffer.position() + length;
        inStruct = true;
        T value = read.apply(this);
        buffer.position(end);
        end = outerEnd;
        inStruct = wasInStruct;
        return value;
    }

    public <T> List<T> structs(Function<ByteReader, T> read) {
        return items(read, true);
    }

    /** @throws NewerFormatException if the kind isn't one of these */
    public <T> T oneOf(Kinds<T> kinds) {
        return kinds.read(Byte.toUnsignedInt(int8()), this);
    }

    public <T> List<T> list(Function<ByteReader, T> read) {
        return items(read, false);
    }

    public Map<String, String> strings() {
        Map<String, String> map = new HashMap<>();
        structs(in -> Map.entry(in.string(), in.string())).forEach(entry -> map.put(entry.getKey(), entry.getValue()));
        return Map.copyOf(map);
    }

    private <T> List<T> items(Function<ByteReader, T> read, boolean areStructs) {
        int count = count();
        List<T> items = new ArrayList<>(Math.min(count, 1024));
        for (int i = 0; i < count; i++) {
            need(1); // A field may be absent, but an item that was counted may not.
            items.add(areStructs ? struct(read) : read.apply(this));
        }
        return Collections.unmodifiableList(items);
    }

    /** A structure may end before any field, but not within one. */
    private boolean isPresent(int bytes) {
        if (inStruct && buffer.position() == end) {
            return false;
        }
        need(bytes);
        return true;
    }

    private void need(long bytes) {
        int remaining = remainingBytes();
        if (bytes < 0 || bytes > remaining) {
            throw new MalformedException("expected " + bytes + " more bytes, but " + remaining + " remain");
        }
    }
}
