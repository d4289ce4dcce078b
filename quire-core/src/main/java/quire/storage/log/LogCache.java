package quire.storage.log;

import java.lang.invoke.VarHandle;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import quire.model.entry.BatchBody;
import quire.model.entry.BatchBytes;

/**
 * The log's newest bytes, in a ring of off-heap chunks. It is the write buffer and the read cache at once.
 *
 * <p>Only flushed bytes are ever overwritten: if the disk falls a whole ring behind, the ring grows, on the heap, and
 * shrinks again later. The engine thread writes. Other threads read without locks, and find out afterwards whether the
 * bytes were overwritten meanwhile.
 *
 * <p>It owns the {@linkplain BatchBody bodies} of the large batches that it is given. One that isn't yet released when its chunk is
 * due to be reused is moved to the heap.
 *
 * <p>The engine only reserves a body's addresses. Whoever first needs them fills them, and that is nearly always the flusher. Every
 * way to the bytes goes through {@link #fillBefore}, so neither a flush nor a reader can pass an unfilled address.
 */
public final class LogCache implements BatchBody.Cache {
    private static final int MAX_CHUNK_BYTES = 1 << 20;

    /** With more unflushed, the flusher is what writes wait for, and loans would run out. So the engine fills for itself. */
    private static final int MOST_CHUNKS_LEFT_TO_FLUSHER = 4;

    private record Resident(BatchBody body, long address) {}

    private final ArrayDeque<Resident> residents = new ArrayDeque<>();

    /** Oldest first. One leaves it only once it is filled, under its lock. */
    private final Queue<Resident> unfilled = new ConcurrentLinkedQueue<>();

    private final int chunkShift;
    private final int chunkBytes;
    private final int chunksWanted;
    private volatile ByteBuffer[] chunks = new ByteBuffer[16];
    private volatile long oldestAddress;
    private long firstChunk;
    private long endChunk;
    private long endAddress;
    private int directChunks;

    public LogCache(int capacityBytes, long startAddress) {
        chunkBytes = Math.min(MAX_CHUNK_BYTES, Integer.highestOneBit(capacityBytes / 16));
        chunkShift = Integer.numberOfTrailingZeros(chunkBytes);
        chunksWanted = capacityBytes / chunkBytes;
        oldestAddress = startAddress;
        endAddress = startAddress;
        firstChunk = startAddress >> chunkShift;
        endChunk = firstChunk;
    }

    public long oldestAddress() {
        return oldestAddress;
    }

    public long endAddress() {
        return endAddress;
    }

    void append(BatchBytes batch, long flushedAddress) {
        append(batch.head(), flushedAddress);
        while (!residents.isEmpty() && residents.getFirst().body().isReleased()) {
            residents.removeFirst();
        }
        if (batch.body() instanceof BatchBody body) {
            var resident = new Resident(body, endAddress);
            if (!body.noteAppended()) {
                // Its earlier place may be unfilled now, and gone by the next flush.
                fillBefore(endAddress);
                body.moveTo(this, endAddress, bytes -> append(bytes, flushedAddress));
            } else if (reserve(body.length(), flushedAddress) - flushedAddress
                    < MOST_CHUNKS_LEFT_TO_FLUSHER << chunkShift) {
                unfilled.add(resident);
            } else {
                fill(resident);
            }
            residents.add(resident);
        }
    }

    void append(ByteBuffer bytes, long flushedAddress) {
        put(reserve(bytes.remaining(), flushedAddress), bytes);
    }

    /** Returns the first of the addresses. */
    private long reserve(int length, long flushedAddress) {
        endAddress += length;
        while (length > 0 && endChunk << chunkShift < endAddress) {
            addChunk(flushedAddress);
        }
        return endAddress - length;
    }

    /** Any thread may call it. */
    private void fillBefore(long address) {
        while (unfilled.peek() instanceof Resident next && next.address() < address) {
            synchronized (unfilled) {
                if (next.equals(unfilled.peek())) {
                    fill(next);
                    unfilled.remove();
                }
            }
        }
    }

    private void fill(Resident resident) {
        resident.body().moveTo(this, resident.address(), bytes -> put(resident.address(), bytes));
    }

    private void put(long address, ByteBuffer bytes) {
        for (int done = 0, length = bytes.remaining(); done < length; ) {
            long at = address + done;
            int count = Math.min(length - done, chunkBytes - indexOf(at));
            chunkOf(at).put(indexOf(at), bytes, bytes.position() + done, count);
            done += count;
        }
    }

    private void addChunk(long flushedAddress) {
        ByteBuffer chunk = null;
        while (chunk == null && endChunk - firstChunk >= chunksWanted && firstChunk < flushedAddress >> chunkShift) {
            ByteBuffer evicted = chunkOf(firstChunk << chunkShift);
            evictResidentsBefore((firstChunk + 1) << chunkShift);
            oldestAddress = ++firstChunk << chunkShift;
            VarHandle.storeStoreFence();
            chunk = evicted.isDirect() ? evicted : null;
        }
        if (chunk == null) {
            boolean isGrowingToSize = directChunks < chunksWanted;
            chunk = isGrowingToSize ? ByteBuffer.allocateDirect(chunkBytes) : ByteBuffer.allocate(chunkBytes);
            directChunks += isGrowingToSize ? 1 : 0;
        }
        ByteBuffer[] table = chunks;
        if (endChunk - firstChunk == table.length) {
            table = new ByteBuffer[2 * table.length];
            for (long number = firstChunk; number < endChunk; number++) {
                table[(int) number & (table.length - 1)] = chunkOf(number << chunkShift);
            }
        }
        table[(int) endChunk++ & (table.length - 1)] = chunk;
        chunks = table;
    }

    private void evictResidentsBefore(long address) {
        while (!residents.isEmpty() && residents.getFirst().address() < address) {
            residents.removeFirst().body().leaveIfBefore(address);
        }
    }

    @Override
    public boolean copy(long address, int length, ByteBuffer into) {
        if (address < oldestAddress) {
            return false;
        }
        fillBefore(address + length);
        for (int done = 0; done < length; ) {
            long at = address + done;
            int count = Math.min(length - done, chunkBytes - indexOf(at));
            ByteBuffer chunk = chunkOf(at);
            if (chunk == null) {
                return false;
            }
            into.put(into.position() + done, chunk, indexOf(at), count);
            done += count;
        }
        VarHandle.loadLoadFence();
        if (address < oldestAddress) {
            return false;
        }
        into.position(into.position() + length);
        return true;
    }

    /** The first contiguous part of some unflushed bytes, without a copy. */
    ByteBuffer unflushed(long fromAddress, long toAddress) {
        int index = indexOf(fromAddress);
        int length = (int) Math.min(toAddress - fromAddress, chunkBytes - index);
        fillBefore(fromAddress + length);
        return chunkOf(fromAddress).slice(index, length);
    }

    private ByteBuffer chunkOf(long address) {
        ByteBuffer[] table = chunks;
        return table[(int) (address >> chunkShift) & (table.length - 1)];
    }

    private int indexOf(long address) {
        return (int) address & (chunkBytes - 1);
    }
}
