package quire.storage.disk;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;
import java.nio.channels.ClosedByInterruptException;
import java.nio.channels.FileChannel;
import java.nio.channels.OverlappingFileLockException;
import java.nio.file.DirectoryStream;
import java.nio.file.FileStore;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.SortedMap;
import java.util.TreeMap;

/** A real directory, locked against other processes until it is closed. */
public final class FileDisk implements Disk {
    private static final String LOCK = "lock";
    /** The JDK copies heap buffers through a direct one of the same size, which each thread then keeps. */
    private static final int MAX_HEAP_TRANSFER_BYTES = 256 << 10;

    private static final int PAUSE_MILLIS = 50;

    private final Path directory;
    private final FileStore volume;
    private final FileChannel lock;
    private final OpenFiles open;

    private FileDisk(Path directory, FileChannel lock) throws IOException {
        this.directory = directory;
        this.volume = Files.getFileStore(directory);
        this.lock = lock;
        this.open = new OpenFiles(directory);
    }

    /** Creates the directory if need be. */
    public static FileDisk at(Path directory) throws IOException {
        Path absolute = directory.toAbsolutePath();
        Path existing = absolute;
        while (!Files.exists(existing)) {
            existing = parentOf(existing);
        }
        Files.createDirectories(absolute);
        for (Path made = absolute; !made.equals(existing); made = parentOf(made)) {
            force(parentOf(made));
        }
        FileChannel lock = FileChannel.open(absolute.resolve(LOCK), CREATE, WRITE);
        if (!tryLock(lock)) {
            lock.close();
            throw new IOException(directory + " is in use by another Quire process. Stop that one first.");
        }
        return new FileDisk(absolute, lock);
    }

    /** Does now the linking that the first {@link #expectRead} would, when a crowd of consumers may be waiting. */
    public static void prepareForBacklogs() {
        ExactReads trial = new ExactReads(Path.of("/"));
        trial.expect(0, 1);
        trial.close();
    }

    private static Path parentOf(Path absolute) {
        return absolute.resolve("..").normalize();
    }

    private static boolean tryLock(FileChannel lock) throws IOException {
        try {
            return lock.tryLock() != null;
        } catch (OverlappingFileLockException heldByThisProcess) {
            return false;
        }
    }

    @Override
    public SortedMap<String, Long> list() throws IOException {
        SortedMap<String, Long> lengths = new TreeMap<>();
        try (DirectoryStream<Path> paths = Files.newDirectoryStream(directory)) {
            for (Path path : paths) {
                BasicFileAttributes file = Files.readAttributes(path, BasicFileAttributes.class);
                if (file.isRegularFile()) {
                    lengths.put(path.getFileName().toString(), file.size());
                }
            }
        }
        lengths.remove(LOCK);
        return lengths;
    }

    @Override
    public void create(String name) throws IOException {
        delete(name);
        Files.createFile(directory.resolve(name));
    }

    @Override
    public void write(String name, long position, ByteBuffer bytes) throws IOException {
        try (OpenFiles.Handle file = open.borrow(name)) {
            file.unsynced = true;
            for (int done = 0; done < bytes.remaining(); ) {
                done += file.channel.write(nextPart(bytes, bytes.position() + done), position + done);
            }
        }
    }

    @Override
    public void read(String name, long position, ByteBuffer into) throws IOException {
        try (OpenFiles.Handle file = open.borrow(name)) {
            for (long at = position; into.hasRemaining(); ) {
                int count = file.channel.read(nextPart(into, into.position()), at);
                if (count < 0) {
                    return;
                }
                into.position(into.position() + count);
                at += count;
            }
        } catch (IOException e) {
            throw BadSectors.mayExplain(e) ? new FailedReadException(directory.resolve(name), e) : e;
        }
    }

    @Override
    public void expectRead(String name, long position, int length) throws IOException {
        try (OpenFiles.Handle file = open.borrow(name)) {
            file.exactReads.expect(position, length);
        }
    }

    @Override
    public MemorySegment view(String name, long length, Arena arena) throws IOException {
        try (OpenFiles.Handle file = open.borrow(name)) {
            MemorySegment mapped = file.channel.map(FileChannel.MapMode.READ_ONLY, 0, length, arena);
            mapped.load();
            return mapped;
        } catch (InternalError pageFault) {
            throw new FailedReadException(directory.resolve(name), pageFault);
        }
    }

    private static ByteBuffer nextPart(ByteBuffer buffer, int from) {
        int left = buffer.limit() - from;
        return buffer.slice(from, buffer.isDirect() ? left : Math.min(left, MAX_HEAP_TRANSFER_BYTES));
    }

    @Override
    public void sync(String name) throws IOException {
        try (OpenFiles.Handle file = open.borrow(name)) {
            file.channel.force(false);
            file.unsynced = false;
        }
    }

    @Override
    public void syncDirectory() throws IOException {
        force(directory);
    }

    private static void force(Path directory) throws IOException {
        try (FileChannel channel = FileChannel.open(directory, READ)) {
            channel.force(true);
        }
    }

    @Override
    public void truncate(String name, long length) throws IOException {
        try (OpenFiles.Handle file = open.borrow(name)) {
            file.channel.truncate(length);
        }
    }

    @Override
    public void rename(String from, String to) throws IOException {
        Files.move(directory.resolve(from), directory.resolve(to), StandardCopyOption.ATOMIC_MOVE);
        open.forget(from);
        open.forget(to);
    }

    @Override
    public void delete(String name) throws IOException {
        Files.deleteIfExists(directory.resolve(name));
        open.forget(name);
    }

    @Override
    public long freeBytes() throws IOException {
        return volume.getUsableSpace();
    }

    @Override
    public void pause() throws IOException {
        try {
            Thread.sleep(PAUSE_MILLIS);
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            throw new ClosedByInterruptException();
        }
    }

    @Override
    public void close() {
        open.close();
        OpenFiles.closeQuietly(lock);
    }

    @Override
    public String toString() {
        return directory.toString();
    }
}
