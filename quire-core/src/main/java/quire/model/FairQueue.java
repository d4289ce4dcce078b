package quire.model;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Work waiting by tenant. The tenant that has had least goes next. Its senders take turns, and each one's work keeps its order. */
public final class FairQueue<T> {
    private record Item<T>(T value, int cost) {}

    private static final class Line<T> {
        final String tenant;
        /** The first has work. Another whose work was removed keeps its place, or one that times out might never have a turn. */
        final SequencedMap<Object, ArrayDeque<Item<T>>> bySender = new LinkedHashMap<>(2);

        final long arrival;
        long served;

        Line(String tenant, long arrival, long served) {
            this.tenant = tenant;
            this.arrival = arrival;
            this.served = served;
        }

        T next() {
            return bySender.firstEntry().getValue().element().value();
        }

        Item<T> removeNext() {
            var first = bySender.pollFirstEntry();
            Item<T> item = first.getValue().remove();
            if (!first.getValue().isEmpty()) {
                bySender.putLast(first.getKey(), first.getValue());
            }
            skipIdle();
            return item;
        }

        void skipIdle() {
            while (!bySender.isEmpty() && bySender.firstEntry().getValue().isEmpty()) {
                bySender.pollFirstEntry();
            }
        }
    }

    private final Map<String, Line<T>> lines = new HashMap<>();
    private final TreeSet<Line<T>> byTurn = new TreeSet<>(
            Comparator.<Line<T>>comparingLong(line -> line.served).thenComparingLong(line -> line.arrival));
    private long arrivals;

    /** What the last tenant to be served had had. A newcomer starts here, ahead of all who have had more since. */
    private long level;

    private final boolean areNewcomersFirst;

    public FairQueue() {
        this(true);
    }

    private FairQueue(boolean areNewcomersFirst) {
        this.areNewcomersFirst = areNewcomersFirst;
    }

    /**
     * One in which a newcomer pays for its first piece of work before its turn. That is for tenants that come back as soon as they have been
     * served. A crowd of those would otherwise be newcomers for ever, and pass all who have several pieces waiting.
     */
    public static <T> FairQueue<T> inRounds() {
        return new FairQueue<>(false);
    }

    public boolean isEmpty() {
        return lines.isEmpty();
    }

    public int tenantCount() {
        return lines.size();
    }

    /** For a tenant whose work all keeps its order. */
    public void add(String tenant, T value, int cost) {
        add(tenant, tenant, value, cost);
    }

    public void add(String tenant, Object sender, T value, int cost) {
        Line<T> line = lines.get(tenant);
        if (line == null) {
            line = new Line<>(tenant, arrivals++, areNewcomersFirst ? level : level + cost);
            lines.put(tenant, line);
            byTurn.add(line);
        }
        line.bySender.computeIfAbsent(sender, _ -> new ArrayDeque<>(4)).add(new Item<>(value, cost));
    }

    /** The next piece of work of any tenant that may go now. */
    @Nullable
    public T poll(Predicate<String> mayGo) {
        for (Line<T> line : byTurn) {
            if (mayGo.test(line.tenant)) {
                return take(line);
            }
        }
        return null;
    }

    /** The same, judging each tenant by its next piece of work. */
    @Nullable
    public T pollByNext(Predicate<T> mayGo) {
        return firstWhoseNext(mayGo) instanceof Line<T> line ? take(line) : null;
    }

    /** Whether any tenant's next piece of work matches. */
    public boolean isAnyNext(Predicate<T> matches) {
        return firstWhoseNext(matches) != null;
    }

    /** Null if the tenant has nothing waiting. */
    @Nullable
    public T nextOf(String tenant) {
        return lines.get(tenant) instanceof Line<T> line ? line.next() : null;
    }

    private @Nullable Line<T> firstWhoseNext(Predicate<T> matches) {
        for (Line<T> line : byTurn) {
            if (matches.test(line.next())) {
                return line;
            }
        }
        return null;
    }

    public void forEach(Consumer<T> action) {
        byTurn.forEach(line ->
                line.bySender.values().forEach(items -> items.forEach(item -> action.accept(item.value()))));
    }

    /** Removes some of every tenant's work. Each sender's is tested, and returned, in order. */
    public List<T> removeIf(Predicate<T> matches) {
        List<T> removed = new ArrayList<>();
        List.copyOf(byTurn).forEach(line -> removed.addAll(removeIf(line.tenant, matches)));
        return removed;
    }

    /** Removes some of one tenant's work, and returns each sender's in order. */
    public List<T> removeIf(String tenant, Predicate<T> matches) {
        Line<T> line = lines.get(tenant);
        if (line == null) {
            return List.of();
        }
        List<T> removed = new ArrayList<>();
        for (ArrayDeque<Item<T>> items : line.bySender.values()) {
            items.removeIf(item -> matches.test(item.value()) && removed.add(item.value()));
        }
        line.skipIdle();
        if (line.bySender.isEmpty()) {
            lines.remove(tenant);
            byTurn.remove(line);
        }
        return removed;
    }

    private T take(Line<T> line) {
        byTurn.remove(line);
        Item<T> item = line.removeNext();
        level = Math.max(level, line.served);
        line.served = level + item.cost();
        if (line.bySender.isEmpty()) {
            lines.remove(line.tenant);
        } else {
            byTurn.add(line);
        }
        return item.value();
    }
}
