package quire.storage.disk;

import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;
import java.util.SortedMap;

/**
 * One flat directory of files. Any thread may call it, and every call may block.
 *
 * <p>A power cut may undo any write that no {@link #sync} has followed, and any creation, renaming or deletion that no
 * {@link #syncDirectory} has followed. A missing file is reported by {@link java.nio.file.NoSuchFileException}.
 */
public interface Disk extends AutoCloseable {
    /** Every file's name and length. */
    SortedMap<String, Long> list() throws IOException;

    /** Makes an empty file, in place of any with that name. */
    void create(String name) throws IOException;

    /** Writes all that remains of the buffer, without moving its position. */
    void write(String name, long position, ByteBuffer bytes) throws IOException;

    /** Fills the buffer, or as much of it as the file has bytes for. */
    void read(String name, long position, ByteBuffer into) throws IOException;

    /** Says that these bytes are about to be read, and that those around them are of no interest. */
    default void expectRead(String name, long position, int length) throws IOException {}

    /** Makes the file no longer than this. A power cut may undo it. */
    void truncate(String name, long length) throws IOException;

    void sync(String name) throws IOException;

    void syncDirectory() throws IOException;

    void rename(String from, String to) throws IOException;

    /** Does nothing if there is no such file. */
    void delete(String name) throws IOException;

    long freeBytes() throws IOException;

    /** Blocks for a moment, before a call that has failed is made again. A disk that takes no real time needn't. */
    default void pause() throws IOException {}

    @Override
    void close();

    /** The start of a file that nobody is changing, without a copy if possible. It lasts as long as the arena. */
    default MemorySegment view(String name, long length, Arena arena) throws IOException {
        return MemorySegment.ofBuffer(read(name, 0, Math.toIntExact(length)));
    }

    /** Up to {@code length} bytes, ready to be read. */
    default ByteBuffer read(String name, long position, int length) throws IOException {
        ByteBuffer bytes = ByteBuffer.allocate(length);
        read(name, position, bytes);
        return bytes.flip();
    }
}
