package quire.model;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;
import quire.model.codec.ByteReader;
import quire.model.codec.ByteWriter;

/**
 * By when, at the latest, something had happened to each of a partition's offsets. It has a fixed size, and only ever errs by
 * giving too late a time. Immutable.
 *
 * @param all offsets rise, and times never fall
 */
public record TimeMarks(List<Mark> all) {
    public static final TimeMarks NONE = new TimeMarks(List.of());
    static final int MAX_MARKS = 16;

    /** It had happened to all before the offset by this journal time. */
    public record Mark(long endOffset, long millis) {
        void write(ByteWriter out) {
            out.int64(endOffset).int64(millis);
        }

        static Mark read(ByteReader in) {
            return new Mark(in.int64(), in.int64());
        }
    }

    /** An offset that has a time keeps it, or gets that of the next mark. */
    public TimeMarks with(long endOffset, long millis) {
        if (!all.isEmpty() && endOffset <= all.getLast().endOffset()) {
            return this;
        }
        List<Mark> more = new ArrayList<>(all);
        more.add(new Mark(
                endOffset,
                all.isEmpty() ? millis : Math.max(millis, all.getLast().millis())));
        if (more.size() > MAX_MARKS) {
            int leastTelling = IntStream.range(1, more.size() - 1)
                    .boxed()
                    .min(Comparator.comparingLong(
                            i -> more.get(i + 1).millis() - more.get(i - 1).millis()))
                    .orElseThrow();
            more.remove(leastTelling);
        }
        return new TimeMarks(List.copyOf(more));
    }

    public long millisOf(long offset, long ifUnmarked) {
        for (Mark mark : all) {
            if (offset < mark.endOffset()) {
                return mark.millis();
            }
        }
        return ifUnmarked;
    }

    /** The end of the offsets whose times are earlier than this; 0 if there are none. */
    public long endBefore(long millis) {
        return all.stream()
                .filter(mark -> mark.millis() < millis)
                .mapToLong(Mark::endOffset)
                .max()
                .orElse(0);
    }

    /** Only for the offsets from this one on. */
    public TimeMarks from(long offset) {
        return new TimeMarks(
                all.stream().filter(mark -> mark.endOffset() > offset).toList());
    }

    /** Only for the offsets before this one. */
    public TimeMarks before(long offset) {
        TimeMarks kept = NONE;
        for (Mark mark : all) {
            kept = kept.with(Math.min(offset, mark.endOffset()), mark.millis());
        }
        return kept;
    }

    /** The same by a clock that is so far ahead. */
    public TimeMarks withClockAhead(long millis) {
        return new TimeMarks(all.stream()
                .map(mark -> new Mark(mark.endOffset(), mark.millis() + millis))
                .toList());
    }

    public void write(ByteWriter out) {
        out.structs(all, Mark::write);
    }

    public static TimeMarks read(ByteReader in) {
        return new TimeMarks(in.structs(Mark::read));
    }
}
