package quire.storage.checkpoint;

import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.ArrayList;
import java.util.List;
import java.util.SortedMap;
import org.jspecify.annotations.Nullable;
import quire.storage.checkpoint.CheckpointFiles.Newest;
import quire.storage.disk.Disk;

/** Finds and reads the checkpoints that an earlier run left in its {@link CheckpointFiles}. */
final class CheckpointReader {
    private static final int FRAME_HEADER_BYTES = FrameCheck.HEADER_BYTES;
    private static final ValueLayout.OfInt HEADER_FIELD =
            ValueLayout.JAVA_INT_UNALIGNED.withOrder(ByteOrder.BIG_ENDIAN);

    private CheckpointReader() {}

    /**
     * The newest checkpoint that can be read in full from any one file. Usually only one is read: it is for
     * {@link CheckpointFiles#compareAll} to find out whether a twin of the same length is sound too.
     *
     * @param arena its replicas' states last only as long as this
     */
    static @Nullable Newest readNewest(Disk disk, SortedMap<String, Long> listing, Arena arena) throws IOException {
        List<String> names = new ArrayList<>();
        for (String name : listing.keySet()) {
            if (CheckpointFiles.isCheckpoint(name)) {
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
        if (first != null && first.length() >= secondLength) {
            return pair.size() == 2 && firstLength == secondLength ? first.in(pair) : first;
        }
        Newest second = pair.size() == 1 ? null : read(disk, pair.getLast(), listing, arena);
        // The error may pass, so nothing less than a sound twin takes the place of a file that can't be read.
        if (failure != null && (second == null || second.length() < secondLength)) {
            throw failure;
        }
        return first == null || second != null && second.length() > first.length() ? second : first;
    }

    /** What is wrong with either file of the pair that has this one. */
    static List<String> verifyPair(Disk disk, String member, SortedMap<String, Long> listing) throws IOException {
        List<String> problems = new ArrayList<>();
        for (String copy : List.of("a", "b")) {
            String name = CheckpointFiles.nameOf(member.substring(0, 16), copy);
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

    private static @Nullable Newest read(Disk disk, String name, SortedMap<String, Long> listing, Arena arena)
            throws IOException {
        MemorySegment frames = disk.view(name, listing.getOrDefault(name, 0L), arena);
        List<ByteBuffer> bodies = new ArrayList<>();
        long length = 0;
        long wholeBytes = 0;
        int count = 0;
        while (bodyAt(frames, length) instanceof ByteBuffer body) {
            bodies.add(body);
            length += FRAME_HEADER_BYTES + body.capacity();
            wholeBytes = count == 0 ? length : wholeBytes;
            count += count == 0 && Checkpoint.isOnlyStates(body) ? 0 : 1;
        }
        return count == 0
                ? null
                : new Newest(Checkpoint.decodeLast(bodies), name, List.of(), wholeBytes, length, count);
    }

    /** Null if no valid frame starts there. */
    private static @Nullable ByteBuffer bodyAt(MemorySegment frames, long start) {
        long room = frames.byteSize() - start - FRAME_HEADER_BYTES;
        int length = room < 0 ? 0 : frames.get(HEADER_FIELD, start + 4);
        if (length <= 0 || length > Math.min(room, Integer.MAX_VALUE - 2 * FRAME_HEADER_BYTES)) {
            return null;
        }
        ByteBuffer frame = frames.asSlice(start, FRAME_HEADER_BYTES + length).asByteBuffer();
        return frame.getInt(0) == CheckpointFiles.checksum(frame) ? frame.slice(FRAME_HEADER_BYTES, length) : null;
    }
}
