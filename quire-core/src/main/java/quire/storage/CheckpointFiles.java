package quire.storage;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.regex.Pattern;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;
import quire.model.ByteReader;

/**
 * Keeps checkpoints in two identical files, since the log that they summarise is soon deleted. A pair is named after
 * its first checkpoint, which is whole, and grows until a new pair would be much smaller.
 *
 * <pre>
 * byte size field
 *    0    4 checksum  CRC32C from byte 4 to the frame's end
 *    4    4 length    of what follows
 *    8      a {@link Checkpoint}; then the next frame
 * </pre>
 */
final class CheckpointFiles {
    private static final Pattern NAME = Pattern.compile("[0-7][0-9a-f]{15}-[ab]\\.checkpoint");
    private static final int FRAME_HEADER_BYTES = 8;
    private static final int MAX_CHECKPOINTS = 256;

    private final Disk disk;
    private final int smallBytes;
    private List<String> names = List.of();
    private List<Checkpoint.FileImage> lastFiles = List.of();
    private long wholeBytes;
    private long length;
    private int count;

    CheckpointFiles(Disk disk, StoreConfig config) {
        this.disk = disk;
        this.smallBytes = config.checkpointBytes() / 32;
    }

    static boolean isCheckpoint(String name) {
        return NAME.matcher(name).matches();
    }

    /** The newest checkpoint that can be read in full from any one file. */
    static @Nullable Checkpoint readNewest(Disk disk, SortedMap<String, Long> listing) throws IOException {
        Checkpoint newest = null;
        for (Map.Entry<String, Long> file : listing.entrySet()) {
            if (isCheckpoint(file.getKey())) {
                Checkpoint last = readLast(disk.read(file.getKey(), 0, Math.toIntExact(file.getValue())));
                newest = last != null && (newest == null || last.sequence() > newest.sequence()) ? last : newest;
            }
        }
        return newest;
    }

    /** A sequence number that no file's name has. */
    static long unusedSequence(SortedMap<String, Long> listing) {
        return listing.keySet().stream()
                .filter(CheckpointFiles::isCheckpoint)
                .mapToLong(name -> HexFormat.fromHexDigitsToLong(name, 0, 16) + MAX_CHECKPOINTS)
                .max()
                .orElse(0);
    }

    private static @Nullable Checkpoint readLast(ByteBuffer frames) throws IOException {
        Checkpoint last = null;
        for (ByteBuffer body = nextFrame(frames); body != null; body = nextFrame(frames)) {
            last = Checkpoint.decode(new ByteReader(body), last);
        }
        return last;
    }

    /** Null, without moving on, if no valid frame follows. */
    private static @Nullable ByteBuffer nextFrame(ByteBuffer frames) {
        int start = frames.position();
        int length = frames.remaining() < FRAME_HEADER_BYTES ? 0 : frames.getInt(start + 4);
        if (length <= 0
                || length > frames.remaining() - FRAME_HEADER_BYTES
                || frames.getInt(start) != checksum(frames.slice(start, FRAME_HEADER_BYTES + length))) {
            return null;
        }
        frames.position(start + FRAME_HEADER_BYTES + length);
        return frames.slice(start + FRAME_HEADER_BYTES, length);
    }

    private static int checksum(ByteBuffer frame) {
        CRC32C crc = new CRC32C();
        crc.update(frame.slice(4, frame.limit() - 4));
        return (int) crc.getValue();
    }

    /** Whether the next checkpoint should start a new pair. */
    boolean wantsWhole() {
        return names.isEmpty() || count == MAX_CHECKPOINTS || length > 4 * Math.max(wholeBytes, smallBytes);
    }

    /** Returns the bytes written. The files that the checkpoint names must already be synced. It can be repeated after a {@link DiskFullException}. */
    long write(Checkpoint checkpoint, boolean whole) throws IOException {
        byte[] body = checkpoint.encode(whole ? List.of() : lastFiles);
        ByteBuffer frame = ByteBuffer.allocate(FRAME_HEADER_BYTES + body.length);
        frame.putInt(0).putInt(body.length).put(body).flip().putInt(0, checksum(frame));
        String stem = HexFormat.of().toHexDigits(checkpoint.sequence());
        List<String> targets = whole ? List.of(stem + "-a.checkpoint", stem + "-b.checkpoint") : names;
        long position = whole ? 0 : length;
        for (String name : whole ? targets : List.<String>of()) {
            disk.create(name);
        }
        disk.syncDirectory();
        for (String name : targets) {
            disk.write(name, position, frame);
            disk.sync(name);
        }
        if (whole) {
            for (String name : names) {
                disk.delete(name);
            }
            names = targets;
            wholeBytes = frame.limit();
            count = 0;
        }
        length = position + frame.limit();
        count++;
        lastFiles = checkpoint.files();
        return 2L * frame.limit();
    }
}
