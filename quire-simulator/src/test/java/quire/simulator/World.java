package quire.simulator;

import java.time.Duration;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The simulation's clock, its random streams, and the queue of all that is yet to happen. Times are in microseconds. */
final class World {
    static final long MILLI = 1000;
    static final long SECOND = 1000 * MILLI;

    private record Event(long time, long sequence, Runnable action) implements Comparable<Event> {
        @Override
        public int compareTo(Event other) {
            return time != other.time ? Long.compare(time, other.time) : Long.compare(sequence, other.sequence);
        }
    }

    private final Map<String, RandomStream> streams = new HashMap<>();
    private final long seed;
    private final @Nullable Consumer<String> trace;
    private final PriorityQueue<Event> events = new PriorityQueue<>();
    private final Set<Situation> reached = EnumSet.noneOf(Situation.class);

    private long now;
    private long sequence;
    private long digest;
    private @Nullable AssertionError violation;

    World(long seed, @Nullable Consumer<String> trace) {
        this.seed = seed;
        this.trace = trace;
    }

    static long micros(Duration duration) {
        return duration.toNanos() / 1000;
    }

    long now() {
        return now;
    }

    void after(long delay, Runnable action) {
        events.add(new Event(now + delay, sequence++, action));
    }

    void runFor(long duration) {
        long end = now + duration;
        while (!events.isEmpty() && events.element().time() <= end) {
            Event event = events.remove();
            now = event.time();
            absorb(now);
            event.action().run();
            // A future may have swallowed it.
            if (violation != null) {
                throw violation;
            }
        }
        now = end;
    }

    /** Returns false if the condition, which is looked at once an interval, didn't hold within the limit. */
    boolean runUntil(BooleanSupplier condition, long interval, long limit) {
        for (long end = now + limit; !condition.getAsBoolean(); runFor(interval)) {
            if (now >= end) {
                return false;
            }
        }
        return true;
    }

    /** The same stream each time that the same part asks. */
    RandomStream stream(String part) {
        return streams.computeIfAbsent(part, _ -> new RandomStream(seed, part));
    }

    void absorb(long value) {
        digest = 31 * digest + value;
    }

    /** Differs between two runs that differ in any event's time or any message's bytes. */
    long digest() {
        return digest;
    }

    void reach(Situation situation) {
        reached.add(situation);
    }

    void reachIf(boolean condition, Situation situation) {
        if (condition) {
            reach(situation);
        }
    }

    Set<Situation> reached() {
        return reached;
    }

    void note(Supplier<String> text) {
        if (trace != null) {
            trace.accept("%10.6f  %s".formatted((double) now / SECOND, text.get()));
        }
    }

    /** Ends the run. Throw what it returns. */
    AssertionError violation(String format, @Nullable Object... arguments) {
        if (violation == null) {
            violation = new AssertionError(
                    "%s (seed %d, at %.6f s)".formatted(format.formatted(arguments), seed, (double) now / SECOND));
        }
        return violation;
    }
}
