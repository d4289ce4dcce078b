package quire.storage.checkpoint;

import java.io.IOException;
import java.lang.foreign.Arena;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.SortedMap;
import java.util.regex.Pattern;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;
import quire.storage.StoreConfig;
import quire.storage.disk.Disk;
import quire.storage.disk.DiskFullException;
import quire.storage.disk.ReservedSpaceDisk;
import quire.storage.runtime.StoreCounters;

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
public final class CheckpointFiles {
    private static final Pattern NAME = Pattern.compile("[0-7][0-9a-f]{15}-[ab]\\.checkpoint");
    private static final int FRAME_HEADER_BYTES = FrameCheck.HEADER_BYTES;
    private static final int MAX_CHECKPOINTS = 256;

    private final ReservedSpaceDisk disk;
    private final StoreCounters counters;
    private final int smallBytes;
    private final int pieceBytes;
    private List<String> names = List.of();

    private long wholeBytes;
    private long length;
    private int count;
    /** The size of a whole checkpoint that didn't fit, or 0. */
    private long putOffBytes;

    private FrameCheck check = new FrameCheck();
    /** The file that recovery read, until there is a pair again. */
    private @Nullable String source;

    private volatile boolean damaged;

    public CheckpointFiles(ReservedSpaceDisk disk, StoreConfig config, StoreCounters counters) {
        this.disk = disk;
        this.counters = counters;
        this.pieceBytes = config.reservePieceBytes();
        this.smallBytes = config.checkpointBytes() / 8;
    }

    public static boolean isCheckpoint(String name) {
        return name.endsWith(".checkpoint") && NAME.matcher(name).matches();
    }

    /**
     * @param source the file that it was read from
     * @param names both, or none if the next checkpoint can't be appended to them
     */
    record Newest(Checkpoint checkpoint, String source, List<String> names, long wholeBytes, long length, int count) {
        Newest in(List<String> pair) {
            return new Newest(checkpoint, source, pair, wholeBytes, length, count);
        }
    }

    /**
     * The newest checkpoint that can be read in full from any one file. Usually only one is read: it is for
     * {@link #compareAll} to find out whether a twin of the same length is sound too.
     *
     * @param arena its replicas' states last only as long as this
     */
    static @Nullable Newest readNewest(Disk disk, SortedMap<String, Long> listing, Arena arena) throws IOException {
        List<String> names = new ArrayList<>();
        for (String name : listing.keySet()) {
            if (isCheckpoint(name)) {
                names.add(name);
            }
        }
        boolean hasOthers = names.size() > 2;
        Newest newest = null;
        while (newest == null && !names.isEmpty()) {
            List<String> pair = new ArrayList<>(List.of(names.removeLast()));
            if (!names.isEmpty() && names.getLast().regionMatches(0, pair.getFirst(), 0, 16)) {
                pair.addFirst(names.removeLast());
            }
            newest = readPair(disk, pair, listing, arena);
        }
        return newest != null && hasOthers ? newest.in(List.of()) : newest;
    }

    private static @Nullable Newest readPair(Disk disk, List<String> pair, SortedMap<String, Long> listing, Arena arena)
            throws IOException {
        long firstLength = listing.getOrDefault(pair.getFirst(), 0L);
        long secondLength = listing.getOrDefault(pair.getLast(), 0L);
        Newest first = null;
        IOException failure = null;
        try {
            first = read(disk, pair.getFirst(), listing, arena);
        } catch (IOException unreadable) {
            failure = unreadable;
        }
        if (first != null && first.length >= secondLength) {
            return pair.size() == 2 && firstLength == secondLength ? first.in(pair) : first;
        }
        Newest second = pair.size() == 1 ? null : read(disk, pair.getLast(), listing, arena);
        // The error may pass, so nothing less than a sound twin takes the place of a file that can't be read.
        if (failure != null && (second == null || second.length < secondLength)) {
            throw failure;
        }
        return first == null || second != null && second.length > first.length ? second : first;
    }

    /** What is wrong with either file of the pair that has this one. */
    static List<String> verifyPair(Disk disk, String member, SortedMap<String, Long> listing) throws IOException {
        List<String> problems = new ArrayList<>();
        for (String copy : List.of("a", "b")) {
            String name = nameOf(member.substring(0, 16), copy);
            long length = listing.getOrDefault(name, 0L);
            if (length == 0) {
                problems.add(name + " is missing");
                continue;
            }
            long soundBytes = FrameCheck.soundBytes(disk, name, length);
            if (soundBytes < length) {
                problems.add(name + " is damaged or unfinished from byte " + soundBytes);
            }
        }
        return problems;
    }

    private static String nameOf(String stem, String copy) {
        return stem + "-" + copy + ".checkpoint";
    }

    /** A sequence number that no file's name has. */
    static long unusedSequence(SortedMap<String, Long> listing) {
        return listing.keySet().stream()
                .filter(CheckpointFiles::isCheckpoint)
                .mapToLong(name -> HexFormat.fromHexDigitsToLong(name, 0, 16) + MAX_CHECKPOINTS)
                .max()
                .orElse(0);
    }

    private static @Nullable Newest read(Disk disk, String name, SortedMap<String, Long> listing, Arena arena)
            throws IOException {
        ByteBuffer frames = disk.view(name, Math.toIntExact(listing.getOrDefault(name, 0L)), arena);
        List<ByteBuffer> bodies = new ArrayList<>();
        for (ByteBuffer body = nextFrame(frames); body != null; body = nextFrame(frames)) {
            bodies.add(body);
        }
        return bodies.isEmpty()
                ? null
                : new Newest(
                        Checkpoint.decodeLast(bodies),
                        name,
                        List.of(),
                        bodies.getFirst().capacity(),
                        frames.position(),
                        bodies.size());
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

    /** Appends to the pair that an earlier run left, or replaces the one sound file that it left. */
    void goOnFrom(Newest found) {
        names = found.names;
        if (names.isEmpty()) {
            startOver(found);
            names = List.of(found.source);
        }
        wholeBytes = found.wholeBytes;
        length = found.length;
        count = found.count;
    }

    /** The files that an earlier run left aren't two sound copies. */
    void startOver(@Nullable Newest found) {
        damaged = true;
        source = found == null ? null : found.source;
    }

    /** Of the files that an earlier run left, as in the middle of starting a new pair, only one is needed. */
    private void deleteAllBut(String needed) throws IOException {
        disk.sync(needed);
        disk.syncDirectory();
        delete(disk.list().keySet().stream()
                .filter(name -> isCheckpoint(name) && !name.equals(needed))
                .toList());
        disk.syncDirectory();
    }

    /**
     * With no room to replace a damaged pair, one file has to do until its checkpoints have freed some: a sound one if there
     * is any, or else a new one in the space of a damaged one.
     *
     * @return whether it wrote the whole checkpoint. Otherwise the changes can be appended.
     */
    boolean goOnWithOneFile(Checkpoint whole) throws IOException {
        long readErrors = disk.readErrors();
        String best = null;
        long mostBytes = -1;
        for (String name : names) {
            long soundBytes = FrameCheck.soundBytes(disk, name, length);
            if (soundBytes > mostBytes) {
                best = name;
                mostBytes = soundBytes;
            }
        }
        // A file that can't be read just now may be the sound one.
        if (best != null && (mostBytes == length || disk.readErrors() == readErrors)) {
            deleteAllBut(best);
            names = List.of(best);
            source = null;
        }
        if (mostBytes != length && startFiles(whole, frameOf(whole), List.of("a"))) {
            return true;
        }
        if (names.isEmpty()) {
            throw new DiskFullException("there is no room for a whole checkpoint");
        }
        // Even a damaged file goes on, since waiting would neither mend it nor free any room. The next check finds it
        // again.
        for (String name : names) {
            // What followed a bad frame must not come to follow a new one.
            disk.truncate(name, length);
            disk.sync(name);
        }
        check = new FrameCheck();
        damaged = false;
        return false;
    }

    List<String> names() {
        return names;
    }

    /**
     * Verifies the next part of the first file, compares its twin with it, and starts over after their end. Only a restart
     * reads them otherwise, and what is appended behind a damaged frame is of no use to it.
     */
    void compareSome() {
        if (names.isEmpty()) {
            return;
        }
        long from = check.position();
        int bytes = (int) Math.min(length - from, FrameCheck.PART_BYTES);
        boolean isLast = from + bytes == length;
        boolean isSound;
        try {
            ByteBuffer first = disk.read(names.getFirst(), from, bytes);
            isSound = first.remaining() == bytes
                    && (names.size() == 1 || first.equals(disk.read(names.getLast(), from, bytes)))
                    && check.accept(first)
                    && (!isLast || check.isBetweenFrames());
        } catch (IOException unreadable) {
            isSound = false;
        }
        damaged |= !isSound;
        if (isLast || !isSound) {
            check = new FrameCheck();
        }
    }

    void compareAll() {
        check = new FrameCheck();
        do {
            compareSome();
        } while (check.position() > 0);
    }

    /** Any thread may ask. */
    boolean isDamaged() {
        return damaged;
    }

    /** About how large a whole checkpoint is. For the background thread. */
    public long stateBytes() {
        return Math.max(wholeBytes, putOffBytes);
    }

    /** Whether the next checkpoint should start a new pair. A restart has to read all that the old one holds. */
    boolean wantsWhole() throws IOException {
        boolean isDue =
                names.size() < 2 || count >= MAX_CHECKPOINTS || length - wholeBytes > Math.max(wholeBytes, smallBytes);
        // The state may have shrunk since it didn't fit.
        return damaged || isDue && (putOffBytes == 0 || count % MAX_CHECKPOINTS == 0 || hasRoomFor(putOffBytes, 2));
    }

    /** What is taken from the reserve may go to someone else once it is free, so only a much smaller pair is worth that. */
    private boolean hasRoomFor(long bytes, int copies) throws IOException {
        int pieces = damaged ? disk.pieces() : length > 2 * bytes ? disk.statePieces() + disk.sparePieces() / 2 : 0;
        return copies * bytes <= disk.freeBytes() + (long) pieces * pieceBytes;
    }

    /**
     * Starts a new pair, or returns false and leaves nothing of it if there is no room. The files that the checkpoint names
     * must already be synced.
     */
    boolean writeWhole(Checkpoint checkpoint) throws IOException {
        ByteBuffer frame = frameOf(checkpoint);
        putOffBytes = frame.limit();
        if (source != null && !hasRoomFor(frame.limit(), 2)) {
            deleteAllBut(source);
            source = null;
        }
        return startFiles(checkpoint, frame, List.of("a", "b"));
    }

    private boolean startFiles(Checkpoint checkpoint, ByteBuffer frame, List<String> copies) throws IOException {
        if (!hasRoomFor(frame.limit(), copies.size())) {
            return false;
        }
        String stem = HexFormat.of().toHexDigits(checkpoint.sequence());
        List<String> targets = copies.stream().map(copy -> nameOf(stem, copy)).toList();
        try {
            for (String name : targets) {
                disk.create(name);
            }
            write(targets, 0, frame);
        } catch (DiskFullException e) {
            delete(targets);
            // A copy that was finished would hide what is appended to the old pair from now on.
            disk.syncDirectory();
            return false;
        }
        delete(names);
        names = targets;
        source = null;
        wholeBytes = frame.limit();
        putOffBytes = 0;
        count = 1;
        check = new FrameCheck();
        damaged = false;
        return true;
    }

    /** The files that the checkpoint names must already be synced. It can be repeated after a {@link DiskFullException}. */
    void append(Checkpoint checkpoint) throws IOException {
        write(names, length, frameOf(checkpoint));
        count++;
    }

    private static ByteBuffer frameOf(Checkpoint checkpoint) {
        byte[] body = checkpoint.encode();
        ByteBuffer frame = ByteBuffer.allocate(FRAME_HEADER_BYTES + body.length);
        return frame.putInt(0).putInt(body.length).put(body).flip().putInt(0, checksum(frame));
    }

    private void write(List<String> targets, long position, ByteBuffer frame) throws IOException {
        disk.syncDirectory();
        for (String name : targets) {
            disk.write(name, position, frame);
            disk.sync(name);
        }
        length = position + frame.limit();
        counters.indexBytes.add(2L * frame.limit());
    }

    private void delete(List<String> pair) throws IOException {
        for (String name : pair) {
            disk.delete(name);
        }
    }
}
