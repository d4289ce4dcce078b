package quire.storage.log;

import it.unimi.dsi.fastutil.HashCommon;
import java.util.HexFormat;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * A file of {@link LogRecord}s: a segment of the log, or a file sorted by partition that rewriting wrote.
 *
 * <p>Every byte of every data file has its own <i>address</i>, which no other byte in use shares. The log's count up from zero and
 * the sorted files' from {@link #FIRST_SORTED_ADDRESS}.
 */
public final class DataFile {
    public static final long FIRST_SORTED_ADDRESS = 1L << 62;

    private static final Pattern NAME = Pattern.compile("([0-7][0-9a-f]{15})-([0-9a-f]{8})\\.(log|sorted)");

    private final long address;
    private final int salt;
    private final String name;
    private volatile long length;
    private volatile boolean damaged;

    /** @param salt random, so that no client can put something in a batch that would pass for a record */
    public DataFile(long address, int salt, long length) {
        this.address = address;
        this.salt = salt;
        this.length = length;
        this.name = HexFormat.of().toHexDigits(address) + "-" + HexFormat.of().toHexDigits(salt)
                + (isSorted() ? ".sorted" : ".log");
    }

    /** Null if it isn't the name of a data file. */
    public static @Nullable DataFile named(String name, long length) {
        if (name.endsWith(TablesOfContents.SUFFIX)) {
            return null;
        }
        Matcher parts = NAME.matcher(name);
        return parts.matches()
                ? new DataFile(
                        HexFormat.fromHexDigitsToLong(parts.group(1)), HexFormat.fromHexDigits(parts.group(2)), length)
                : null;
    }

    public String name() {
        return name;
    }

    public long address() {
        return address;
    }

    public int salt() {
        return salt;
    }

    /** How many bytes are records. The file on disk may be longer, or not yet as long. */
    public long length() {
        return length;
    }

    public long end() {
        return address + length;
    }

    public void endAt(long endAddress) {
        length = endAddress - address;
    }

    /** A damaged file is rewritten as soon as each of its live batches can be read, from it or from a mended copy. */
    public void markDamaged() {
        damaged = true;
    }

    public boolean isDamaged() {
        return damaged;
    }

    public boolean isSorted() {
        return address >= FIRST_SORTED_ADDRESS;
    }

    /** Folded into a record's checksum, so that the record is valid at this address and nowhere else. */
    int seal(long recordAddress) {
        return (int) HashCommon.murmurHash3(recordAddress + ((long) salt << 32) + 1);
    }

    @Override
    public String toString() {
        return name;
    }
}
