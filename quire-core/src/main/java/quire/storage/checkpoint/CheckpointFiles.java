package quire.storage.checkpoint;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.HexFormat;
import java.util.List;
import java.util.Set;
import java.util.SortedMap;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;
import quire.storage.StoreConfig;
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
 *
 * <p>The first checkpoint's large states come ahead of it, in frames of their own, and a file that has only those counts for nothing.
 * So a new pair can be given a few states at each checkpoint, and from then on their changes, while the old pair goes on.
 */
public final class CheckpointFiles {
    private static final Pattern NAME = Pattern.compile("[0-7][0-9a-f]{15}-[ab]\\.checkpoint");
    private static final int MAX_CHECKPOINTS = 256;
    /** A pair with a large state may have more, since a restart takes no longer over one than over this much of the state. */
    private static final int WHOLE_BYTES_PER_CHECKPOINT = 128 << 10;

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
    private volatile @Nullable Successor successor;

    /** A new pair that lacks its first checkpoint. */
    private record Successor(List<String> names, long length, Renewal next) {}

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

    static String nameOf(String stem, String copy) {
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

    static int checksum(ByteBuffer frame) {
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
        if (mostBytes != length && startFiles(openingOf(whole), List.of("a"))) {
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

    /** Any thread may ask. */
    boolean isBeingRenewed() {
        return successor != null;
    }

    /** It is gradual only while the old pair is sound, and the disk has ample room for both. */
    Renewal nextRenewal() throws IOException {
        Successor begun = successor;
        if (begun == null && !wantsWhole()) {
            return Renewal.NONE;
        }
        if (!damaged && names.size() == 2 && disk.freeBytes() > 3 * length) {
            return begun == null ? Renewal.BEGIN : begun.next;
        }
        abandonSuccessor();
        return Renewal.AT_ONCE;
    }

    /** A restart has to read all that the old pair holds. */
    private boolean wantsWhole() throws IOException {
        boolean isDue = names.size() < 2
                || count >= Math.max(MAX_CHECKPOINTS, wholeBytes / WHOLE_BYTES_PER_CHECKPOINT)
                || length - wholeBytes > Math.max(wholeBytes, smallBytes);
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
        Opening opening = openingOf(checkpoint);
        putOffBytes = opening.bytes() + (successor instanceof Successor begun ? begun.length : 0);
        if (source != null && !hasRoomFor(opening.bytes(), 2)) {
            deleteAllBut(source);
            source = null;
        }
        return startFiles(opening, List.of("a", "b"));
    }

    /**
     * What a file starts with.
     *
     * @param large the replicas whose states have frames of their own
     * @param rest the frame after those
     */
    private record Opening(Checkpoint whole, List<Checkpoint.ReplicaImage> large, ByteBuffer rest) {
        /** But for a few with each large state. */
        long bytes() {
            return large.stream().mapToLong(Checkpoint.ReplicaImage::stateBytes).sum() + rest.limit();
        }
    }

    private Opening openingOf(Checkpoint whole) {
        // A frame is built in the heap, so states that had no room there together must not share one.
        Predicate<Checkpoint.ReplicaImage> isLarge = replica ->
                replica.stateBytes() > smallBytes || replica.states().stream().anyMatch(ByteBuffer::isDirect);
        Checkpoint rest = whole.with(whole.replicas().stream()
                .map(replica -> isLarge.test(replica) ? replica.with(false, List.of()) : replica)
                .toList());
        return new Opening(whole, whole.replicas().stream().filter(isLarge).toList(), rest.encodeAsFrame());
    }

    /**
     * Gives the new pair some states of the checkpoint that was just appended, or gives that pair up if there is no room.
     *
     * @param some whole, or the changes of those that it has
     */
    void carryOver(Checkpoint some, boolean areAll) throws IOException {
        try {
            Successor begun = successorFor(some, List.of("a", "b"));
            long end = write(begun.names, begun.length, some.encodeOnlyStates(some.replicas()));
            Set<Integer> keys =
                    some.replicas().stream().map(Checkpoint.ReplicaImage::key).collect(Collectors.toSet());
            successor = new Successor(begun.names, end, new Renewal(areAll, true, keys));
        } catch (DiskFullException e) {
            abandonSuccessor();
        }
    }

    private Successor successorFor(Checkpoint checkpoint, List<String> copies) throws IOException {
        if (successor instanceof Successor begun) {
            return begun;
        }
        String stem = HexFormat.of().toHexDigits(checkpoint.sequence());
        var fresh =
                new Successor(copies.stream().map(copy -> nameOf(stem, copy)).toList(), 0, Renewal.BEGIN);
        successor = fresh;
        for (String name : fresh.names) {
            disk.create(name);
        }
        return fresh;
    }

    private void abandonSuccessor() throws IOException {
        if (successor instanceof Successor begun) {
            successor = null;
            delete(begun.names);
            // A copy that was finished would hide what is appended to the old pair from now on.
            disk.syncDirectory();
        }
    }

    private boolean startFiles(Opening opening, List<String> copies) throws IOException {
        if (!hasRoomFor(opening.bytes(), copies.size())) {
            abandonSuccessor();
            return false;
        }
        Successor begun;
        long end;
        try {
            begun = successorFor(opening.whole(), copies);
            end = begun.length;
            for (Checkpoint.ReplicaImage replica : opening.large()) {
                end = write(begun.names, end, opening.whole().encodeOnlyStates(List.of(replica)));
            }
            end = write(begun.names, end, opening.rest());
        } catch (DiskFullException e) {
            abandonSuccessor();
            return false;
        }
        delete(names);
        names = begun.names;
        successor = null;
        source = null;
        length = end;
        wholeBytes = end;
        putOffBytes = 0;
        count = 1;
        check = new FrameCheck();
        damaged = false;
        return true;
    }

    /** The files that the checkpoint names must already be synced. It can be repeated after a {@link DiskFullException}. */
    void append(Checkpoint checkpoint) throws IOException {
        try {
            length = write(names, length, checkpoint.encodeAsFrame());
        } catch (DiskFullException e) {
            abandonSuccessor();
            throw e;
        }
        count++;
    }

    /** Returns where the frame ends. */
    private long write(List<String> targets, long position, ByteBuffer frame) throws IOException {
        disk.syncDirectory();
        for (String name : targets) {
            disk.write(name, position, frame);
            disk.sync(name);
        }
        counters.indexBytes.add(2L * frame.limit());
        return position + frame.limit();
    }

    private void delete(List<String> pair) throws IOException {
        for (String name : pair) {
            disk.delete(name);
        }
    }
}
