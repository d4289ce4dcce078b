package quire.partition;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.OptionalInt;
import quire.model.ByteReader;
import quire.model.ByteWriter;

/** Where a journal's latest epochs began. It outlives their entries, so that a log of any age can be checked. */
final class EpochStarts {
    private static final int KEPT = 64;

    private record Start(int epoch, long position) {}

    private final Deque<Start> starts = new ArrayDeque<>();

    void add(int epoch, long position) {
        starts.addLast(new Start(epoch, position));
        if (starts.size() > KEPT) {
            starts.removeFirst();
        }
    }

    /** The epoch of the entry just before a position; empty if that is forgotten. */
    OptionalInt epochBefore(long position) {
        return starts.reversed().stream()
                .filter(start -> start.position() < position)
                .mapToInt(Start::epoch)
                .findFirst();
    }

    void write(ByteWriter out) {
        out.list(starts, (start, o) -> o.int32(start.epoch()).int64(start.position()));
    }

    void read(ByteReader in) {
        starts.clear();
        starts.addAll(in.list(i -> new Start(i.int32(), i.int64())));
    }
}
