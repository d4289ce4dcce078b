package quire.storage.disk;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Objects;
import java.util.SortedMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Predicate;
import quire.storage.StoreConfig;

/**
 * A disk with space put by, in files of zeros. When a write finds the disk full, whoever filled it, they are given up
 * one by one, so that retention can still be recorded and rewriting can still free more than it takes.
 *
 * <p>An open store reaches its disk only through this, so it is also where reads get past {@link BadSectors}, and calls
 * {@linkplain PatientDisk wait for file handles}.
 */
public final class ReservedSpaceDisk implements Disk {
    private static final String PREFIX = "reserve-";
    public static final int MIN_PIECES = 4;
    public static final int MAX_PIECES = 32;
    /** Only checkpoints may use the last pieces: no file can be deleted, nor the store opened, without one. */
    private static final int CHECKPOINT_PIECES = 2;

    private static final int ZEROS_BYTES = 64 << 10;

    private interface Write {
        void run() throws IOException;
    }

    private final Disk disk;
    private final Predicate<String> isForCheckpoint;
    private final int pieceBytes;
    private final AtomicLong readErrors = new AtomicLong();
    private final AtomicLong checkpointSyncs = new AtomicLong();
    private int pieces;
    /** So many more of them are for checkpoints alone, since a whole one needs room beside the old. */
    private int statePieces;

    private volatile boolean drawnOn;

    /** @param isForCheckpoint given a file's name, says whether a checkpoint needs it written */
    public ReservedSpaceDisk(
            Disk disk, StoreConfig config, SortedMap<String, Long> listing, Predicate<String> isForCheckpoint) {
        this.disk = new PatientDisk(disk);
        this.isForCheckpoint = isForCheckpoint;
        this.pieceBytes = config.reservePieceBytes();
        while (listing.getOrDefault(PREFIX + pieces, 0L) >= pieceBytes) {
            pieces++;
        }
    }

    public synchronized int pieces() {
        return pieces;
    }

    public synchronized int sparePieces() {
        return spareOf(pieces - statePieces);
    }

    public synchronized int statePieces() {
        return statePieces;
    }

    public synchronized void keepForState(int count) {
        statePieces = Math.min(count, pieces);
    }

    public static int spareOf(int pieces) {
        return Math.max(0, pieces - CHECKPOINT_PIECES);
    }

    /** Whether a write has found the disk full since {@link #takeDrawnOn}. */
    public boolean isDrawnOn() {
        return drawnOn;
    }

    public boolean takeDrawnOn() {
        boolean was = drawnOn;
        drawnOn = false;
        return was;
    }

    /** Returns false if there was no room. */
    public boolean addPiece() throws IOException {
        int number = pieces();
        String name = PREFIX + number;
        try {
            disk.create(name);
            ByteBuffer zeros = ByteBuffer.allocate(Math.min(pieceBytes, ZEROS_BYTES));
            for (long position = 0; position < pieceBytes; position += zeros.limit()) {
                disk.write(name, position, zeros);
            }
        } catch (IOException e) {
            if (!isForLackOfSpace(e)) {
                throw e;
            }
            disk.delete(name);
            return false;
        }
        disk.sync(name);
        synchronized (this) {
            if (pieces == number) {
                pieces++;
                return true;
            }
        }
        disk.delete(name);
        return false;
    }

    private void withRoom(String name, Write write) throws IOException {
        while (true) {
            try {
                write.run();
                return;
            } catch (IOException e) {
                if (!isForLackOfSpace(e)) {
                    throw e;
                }
                drawnOn = true;
                if (!giveUpPieceFor(name)) {
                    throw new DiskFullException(disk, e);
                }
            }
        }
    }

    private synchronized boolean giveUpPieceFor(String name) throws IOException {
        if (!isForCheckpoint.test(name)) {
            return giveUpPiece(CHECKPOINT_PIECES + statePieces);
        }
        statePieces = Math.max(0, statePieces - 1);
        return giveUpPiece(0);
    }

    /** Gives up one of the checkpoints' pieces, and never a second, for a write that leaves them nearly all of it. */
    public synchronized boolean lendPieceFor(long bytes) throws IOException {
        return bytes <= pieceBytes / 8 && giveUpPiece(CHECKPOINT_PIECES + statePieces - 1);
    }

    /** Returns false if it has no more than it should keep. */
    public synchronized boolean giveUpPiece(int keep) throws IOException {
        if (pieces <= keep) {
            return false;
        }
        disk.delete(PREFIX + --pieces);
        // Some file systems reuse the blocks only once the deletion is durable.
        disk.syncDirectory();
        return true;
    }

    /** The JDK gives no error number, and the message depends on the locale. */
    private boolean isForLackOfSpace(IOException e) throws IOException {
        String message = Objects.toString(e.getMessage());
        return message.contains("No space left") || message.contains("quota exceeded") || disk.freeBytes() == 0;
    }

    @Override
    public void create(String name) throws IOException {
        withRoom(name, () -> disk.create(name));
    }

    @Override
    public void write(String name, long position, ByteBuffer bytes) throws IOException {
        withRoom(name, () -> disk.write(name, position, bytes));
    }

    @Override
    public SortedMap<String, Long> list() throws IOException {
        return disk.list();
    }

    @Override
    public void read(String name, long position, ByteBuffer into) throws IOException {
        if (BadSectors.readAround(disk, name, position, into)) {
            readErrors.incrementAndGet();
        }
    }

    /** How many reads the device has refused, which unlike wrong bytes may pass. */
    public long readErrors() {
        return readErrors.get();
    }

    @Override
    public void expectRead(String name, long position, int length) throws IOException {
        disk.expectRead(name, position, length);
    }

    @Override
    public void sync(String name) throws IOException {
        disk.sync(name);
        if (isForCheckpoint.test(name)) {
            checkpointSyncs.incrementAndGet();
        }
    }

    /** Shows that a checkpoint is getting somewhere, though it is all one task. */
    public long checkpointSyncs() {
        return checkpointSyncs.get();
    }

    @Override
    public void syncDirectory() throws IOException {
        disk.syncDirectory();
    }

    @Override
    public void truncate(String name, long length) throws IOException {
        disk.truncate(name, length);
    }

    @Override
    public void rename(String from, String to) throws IOException {
        disk.rename(from, to);
    }

    @Override
    public void delete(String name) throws IOException {
        disk.delete(name);
    }

    @Override
    public long freeBytes() throws IOException {
        return disk.freeBytes();
    }

    @Override
    public void close() {
        disk.close();
    }

    @Override
    public String toString() {
        return disk.toString();
    }
}
