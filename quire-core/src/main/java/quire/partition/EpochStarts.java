package quire.partition;

import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import quire.model.codec.ByteReader;
import quire.model.codec.ByteWriter;

/** Where each of a journal's epochs began. It outlives their entries, so that a log of any age can be checked. */
final class EpochStarts {
    private record Start(int epoch, long position, long id) {}

    private final List<Start> starts = new ArrayList<>();
    private int unchanged;

    void add(int epoch, long position, long id) {
        starts.add(new Start(epoch, position, id));
    }

    /** The epoch of the entry just before a position; 0 before position 0. */
    int epochBefore(long position) {
        return starts.reversed().stream()
                .filter(start -> start.position() < position)
                .mapToInt(Start::epoch)
                .findFirst()
                .orElse(0);
    }

    /** Where the first later epoch began; 0 if none has. */
    long endOf(int epoch) {
        return starts.reversed().stream()
                .takeWhile(start -> start.epoch() > epoch)
                .mapToLong(Start::position)
                .min()
                .orElse(0);
    }

    /** 0 if the log has no such epoch. */
    long idOf(int epoch) {
        return starts.reversed().stream()
                .takeWhile(start -> start.epoch() >= epoch)
                .filter(start -> start.epoch() == epoch)
                .mapToLong(Start::id)
                .findFirst()
                .orElse(0);
    }

    NavigableMap<Integer, Long> latestIds(int count) {
        var ids = new TreeMap<Integer, Long>();
        starts.reversed().stream().limit(count).forEach(start -> ids.put(start.epoch(), start.id()));
        return ids;
    }

    void writeAll(ByteWriter out) {
        write(starts, out);
    }

    /** Those that were added since the last call, or since reading. */
    void writeChanges(ByteWriter out) {
        write(starts.subList(unchanged, starts.size()), out);
        unchanged = starts.size();
    }

    private static void write(List<Start> some, ByteWriter out) {
        out.list(
                some,
                (start, o) -> o.int32(start.epoch()).int64(start.position()).int64(start.id()));
    }

    /** Changes may repeat what the whole had already. */
    void read(ByteReader in) {
        for (Start start : in.list(i -> new Start(i.int32(), i.int64(), i.int64()))) {
            if (starts.isEmpty() || start.position() > starts.getLast().position()) {
                starts.add(start);
            }
        }
        unchanged = starts.size();
    }
}
