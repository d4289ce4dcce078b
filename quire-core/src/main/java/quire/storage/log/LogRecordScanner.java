package quire.storage.log;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.NoSuchFileException;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;
import quire.model.entry.LetterRoom;
import quire.storage.disk.Disk;

/** Reads a data file's valid records in order, stepping over whatever lies between them. */
public final class LogRecordScanner {
    private static final int WINDOW_BYTES = 1 << 20;
    private static final ByteBuffer ZEROS = ByteBuffer.allocate(16 << 10);

    /** No record that is this short costs much to verify, and all that belong to no replica are. */
    private static final int SHORT_BYTES = 64;

    private final Disk disk;
    private final DataFile file;
    private long address;
    private long endAddress;
    private ByteBuffer window = ByteBuffer.allocate(0);
    private long windowAddress;
    private IntPredicate mayFollowGap = _ -> true;
    private long giveUpAddress = Long.MAX_VALUE;
    private int readAheadBytes = WINDOW_BYTES;

    public LogRecordScanner(Disk disk, DataFile file, long fromAddress, long endAddress) {
        this.disk = disk;
        this.file = file;
        this.address = fromAddress;
        this.endAddress = endAddress;
    }

    /**
     * Past a gap, considers only these replicas' records. A reused file ends in clients' old bytes, which can claim to be
     * a long record at every step, but can't name a replica.
     */
    public void expectAfterGaps(IntPredicate replicaKeys) {
        mayFollowGap = replicaKeys;
    }

    /** The next record must begin within so many bytes. */
    public void searchOnly(int bytes) {
        giveUpAddress = address + bytes;
    }

    /** The next valid record, whose bytes last until the next call. Bytes were skipped if it isn't adjacent. */
    public @Nullable LogRecord next() throws IOException {
        for (long from = address; address < giveUpAddress && load(LogRecord.HEADER_BYTES); address += bytesToSkip()) {
            int length = LogRecord.claimedLength(window, index());
            if (length > 0 && (address == from || (isPlausible(length) && mayFollowGap(length))) && load(length)) {
                LogRecord record = LogRecord.verified(file, address, window.slice(index(), length));
                if (record != null) {
                    address += length;
                    giveUpAddress = Long.MAX_VALUE;
                    return record;
                }
            }
        }
        return null;
    }

    /** One, but for the zeros that pad a segment: no record's first eight bytes are all zero. */
    private int bytesToSkip() {
        if (window.get(index()) != 0) {
            return 1;
        }
        int compared = Math.max(0, Math.min(ZEROS.limit(), window.limit() - index()));
        int zeros = window.slice(index(), compared).mismatch(ZEROS);
        return Math.max(1, (zeros < 0 ? compared : zeros) - 7);
    }

    /** Spares the checksumming of megabytes at every byte of a damaged stretch: only a state can be huge. */
    private boolean isPlausible(int length) {
        return length <= LogRecord.BATCH_HEADER_BYTES + LetterRoom.MAX_STORED_BYTES
                || window.get(index() + LogRecord.KIND_AT) == LogRecord.Kind.INSTALL.code()
                || window.get(index() + LogRecord.KIND_AT) == LogRecord.Kind.CONTROL.code();
    }

    private boolean mayFollowGap(int length) {
        return length <= SHORT_BYTES || mayFollowGap.test(window.getInt(index() + LogRecord.REPLICA_AT));
    }

    private int index() {
        return (int) (address - windowAddress);
    }

    private boolean load(int length) throws IOException {
        if (address + length > endAddress) {
            return false;
        }
        if (address + length > windowAddress + window.limit()) {
            int wanted = (int) Math.min(Math.max(length, readAheadBytes), endAddress - address);
            window = window.capacity() < wanted
                    ? ByteBuffer.allocate(wanted)
                    : window.clear().limit(wanted);
            windowAddress = address;
            try {
                disk.read(file.name(), address - file.address(), window);
            } catch (NoSuchFileException gone) {
                // It has no records, like one that was cut short.
            } catch (IOException unreadable) {
                window.limit(0);
                if (wanted == length) {
                    throw unreadable;
                }
                // The bad sector may lie beyond all that is needed.
                readAheadBytes = 0;
                return load(length);
            }
            if (window.flip().limit() < wanted) {
                endAddress = address + window.limit();
            }
        }
        return address + length <= endAddress;
    }
}
