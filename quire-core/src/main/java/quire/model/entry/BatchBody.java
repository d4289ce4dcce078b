package quire.model.entry;

import java.nio.ByteBuffer;
import java.util.concurrent.locks.StampedLock;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.zip.CRC32C;
import quire.model.codec.Lender;

/**
 * What follows a large batch's header. It never changes, and lies in memory that has one owner at a time:
 *
 * <pre>
 * the buffer that it arrived in  ---fill--->  the log's cache  --commit, and then the cache's turn-->  gone
 *               |                                  |
 *               +-----------> the heap <-----------+    if the owner needs its memory back sooner
 * </pre>
 *
 * An owner has the body move before it reuses the memory. So whoever holds a batch may keep it or drop it, on any thread, and the
 * worst that a wait costs is a copy. The checksum is taken once, on arrival, and those of frames and log records are derived from it.
 * Whatever spoils the bytes on their way therefore shows as damage.
 */
public final class BatchBody implements Lender.Borrower {
    /** Any thread may read it. */
    public interface Cache {
        /** Appends to the buffer. Returns false, leaving its position alone, if the bytes are no longer here. */
        boolean copy(long address, int length, ByteBuffer into);
    }

    private sealed interface Place {}

    /** It is read only under the {@link #loan}. */
    private record Lent(ByteBuffer bytes) implements Place {}

    private record OnHeap(ByteBuffer bytes) implements Place {}

    private record Cached(Cache cache, long address) implements Place {}

    /** The flusher and the links share it while they read lent bytes, and the lender takes it to have them back. */
    private final StampedLock loan = new StampedLock();

    private final int length;
    private final int checksum;
    private volatile Place place;

    // For the engine's thread.
    private boolean wasAppended;
    private boolean isReleased;

    BatchBody(ByteBuffer lent) {
        var crc = new CRC32C();
        crc.update(lent.duplicate());
        length = lent.remaining();
        checksum = (int) crc.getValue();
        place = new Lent(lent);
    }

    /** A committed batch's, which is good for as long as the cache has those bytes. */
    public BatchBody(Cache cache, long address, int length, int checksum) {
        this.length = length;
        this.checksum = checksum;
        place = new Cached(cache, address);
        wasAppended = true;
        isReleased = true;
    }

    public int length() {
        return length;
    }

    public int checksum() {
        return checksum;
    }

    @Override
    public boolean isBorrowing() {
        return place instanceof Lent || loan.isReadLocked();
    }

    @Override
    public void giveBack() {
        long stamp = loan.writeLock();
        try {
            if (place instanceof Lent(ByteBuffer bytes)) {
                place = new OnHeap(ByteBuffer.allocate(length).put(bytes).flip());
            }
        } finally {
            loan.unlockWrite(stamp);
        }
    }

    /** Its entry is being appended, so it is needed until its {@link #release}. Returns whether that is the first time. */
    public boolean noteAppended() {
        boolean isFirst = !wasAppended;
        wasAppended = true;
        isReleased = false;
        return isFirst;
    }

    /**
     * For one thread at a time.
     *
     * @param store puts the bytes into the cache, at that address
     */
    public void moveTo(Cache cache, long address, Consumer<ByteBuffer> store) {
        read(bytes -> {
            store.accept(bytes);
            place = new Cached(cache, address);
            return bytes;
        });
    }

    /** Its cache is about to drop what lies before an address. */
    public void leaveIfBefore(long address) {
        if (!isReleased && place instanceof Cached cached && cached.address() < address) {
            place = new OnHeap(copy());
        }
    }

    /** Its entry is committed, so the cache may drop it without a word. */
    void release() {
        isReleased = true;
    }

    public boolean isReleased() {
        return isReleased;
    }

    /** @throws BatchGoneException only after its release */
    void copyTo(ByteBuffer into) {
        if (!(place instanceof Cached cached)) {
            read(into::put);
        } else if (!cached.cache().copy(cached.address(), length, into)) {
            if (place.equals(cached)) {
                throw new BatchGoneException();
            }
            copyTo(into);
        }
    }

    /** The reader must neither change the buffer's bytes nor keep it. While it reads lent ones, their owner can't have them back. */
    <T> T read(Function<ByteBuffer, T> reader) {
        long stamp = loan.readLock();
        try {
            if (place instanceof Lent(ByteBuffer bytes)) {
                return reader.apply(bytes.duplicate());
            }
        } finally {
            loan.unlockRead(stamp);
        }
        return reader.apply(place instanceof OnHeap(ByteBuffer bytes) ? bytes.duplicate() : copy());
    }

    private ByteBuffer copy() {
        ByteBuffer bytes = ByteBuffer.allocate(length);
        copyTo(bytes);
        return bytes.flip();
    }
}
