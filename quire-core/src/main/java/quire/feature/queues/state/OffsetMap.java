package quire.feature.queues.state;

import java.util.AbstractList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Gives runs of offsets a value each. Neighbours with equal values are joined. Every end is exclusive.
 *
 * <p>A node may hold millions of runs, so they lie in arrays, at 20 bytes each, and equal values that follow each other are one object.
 * The arrays' free slots are a gap at the place of the last change, since the next is usually near it.
 */
public final class OffsetMap<V> {
    private static final long[] NO_BOUNDS = {};
    private static final Object[] NO_VALUES = {};

    public record Run<V>(long from, long to, V value) {
        public long count() {
            return to - from;
        }
    }

    /** Two for each slot. */
    private long[] bounds = NO_BOUNDS;

    private Object[] values = NO_VALUES;
    private int size;
    private int gapAt;
    private long count;

    /** Of offsets. */
    public long count() {
        return count;
    }

    public boolean isEmpty() {
        return size == 0;
    }

    /** A view, in order. */
    public List<Run<V>> runs() {
        return new AbstractList<>() {
            @Override
            public Run<V> get(int index) {
                return runAt(Objects.checkIndex(index, size));
            }

            @Override
            public int size() {
                return size;
            }
        };
    }

    /** The first run that ends after the offset. */
    public @Nullable Run<V> firstAfter(long offset) {
        int index = indexAfter(offset);
        return index == size ? null : runAt(index);
    }

    /** The part of the first run that lies between two offsets. */
    public @Nullable Run<V> firstWithin(long from, long to) {
        return from < to && firstAfter(from) instanceof Run<V> run && run.from() < to
                ? new Run<>(Math.max(from, run.from()), Math.min(to, run.to()), run.value())
                : null;
    }

    /** The parts of all the runs that lie between two offsets. Each is looked up only when it is wanted. */
    public Stream<Run<V>> within(long from, long to) {
        return Stream.iterate(firstWithin(from, to), Objects::nonNull, run -> firstWithin(run.to(), to));
    }

    public @Nullable V get(long offset) {
        return firstWithin(offset, offset + 1) instanceof Run<V> run ? run.value() : null;
    }

    public long firstOffsetOr(long otherwise) {
        return size == 0 ? otherwise : runAt(0).from();
    }

    /** It replaces any values that the offsets had. */
    public void add(long from, long to, V value) {
        if (from >= to) {
            return;
        }
        remove(from, to);
        int index = indexAfter(from);
        long start = from;
        long end = to;
        V shared = value;
        if (index < size && runAt(index).value().equals(value)) {
            shared = runAt(index).value();
            end = runAt(index).from() == to ? delete(index).to() : to;
        }
        if (index > 0 && runAt(index - 1).value().equals(value)) {
            shared = runAt(index - 1).value();
            start = runAt(index - 1).to() == from ? delete(--index).from() : from;
        }
        insert(index, start, end, shared);
    }

    /** Returns what was there, in order. */
    public List<Run<V>> remove(long from, long to) {
        List<Run<V>> removed = new ArrayList<>(1);
        while (firstWithin(from, to) instanceof Run<V> part) {
            int index = indexAfter(from);
            Run<V> run = delete(index);
            insert(index, part.to(), run.to(), run.value());
            insert(index, run.from(), part.from(), run.value());
            removed.add(part);
        }
        return removed;
    }

    /** Returns them, in order. */
    public List<Run<V>> removeIf(Predicate<V> matches) {
        List<Run<V>> removed = new ArrayList<>(0);
        int index = 0;
        while (index < size) {
            if (matches.test(runAt(index).value())) {
                removed.add(delete(index));
            } else {
                index++;
            }
        }
        return removed;
    }

    private int indexAfter(long offset) {
        int low = 0;
        int high = size;
        while (low < high) {
            int middle = (low + high) >>> 1;
            if (bounds[2 * slotOf(middle) + 1] <= offset) {
                low = middle + 1;
            } else {
                high = middle;
            }
        }
        return low;
    }

    private int slotOf(int index) {
        return index < gapAt ? index : index + values.length - size;
    }

    @SuppressWarnings("unchecked")
    private Run<V> runAt(int index) {
        int slot = slotOf(index);
        return new Run<>(bounds[2 * slot], bounds[2 * slot + 1], (V) values[slot]);
    }

    private void insert(int index, long from, long to, V value) {
        if (from == to) {
            return;
        }
        if (size == values.length) {
            resize();
        }
        moveGapTo(index);
        bounds[2 * index] = from;
        bounds[2 * index + 1] = to;
        values[gapAt++] = value;
        size++;
        count += to - from;
    }

    private Run<V> delete(int index) {
        Run<V> run = runAt(index);
        moveGapTo(index);
        size--;
        count -= run.count();
        if (values.length > 2 * size + 4) {
            resize();
        }
        return run;
    }

    private void moveGapTo(int index) {
        int gap = values.length - size;
        int from = index < gapAt ? index : gapAt + gap;
        int to = index < gapAt ? index + gap : gapAt;
        System.arraycopy(bounds, 2 * from, bounds, 2 * to, 2 * Math.abs(index - gapAt));
        System.arraycopy(values, from, values, to, Math.abs(index - gapAt));
        gapAt = index;
    }

    private void resize() {
        moveGapTo(size);
        values = Arrays.copyOf(values, size + size / 4 + 1);
        bounds = Arrays.copyOf(bounds, 2 * values.length);
    }
}
