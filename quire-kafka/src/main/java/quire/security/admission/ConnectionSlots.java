package quire.security.admission;

import java.util.Collections;
import java.util.Comparator;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.NavigableSet;
import java.util.SequencedMap;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Room for a fixed number of connections, which never turns a newcomer away.
 *
 * <p>Half the places are first come, first served, and are kept until their holders leave. So when a crowd of honest
 * clients arrives, some always finish, however slow they are. In the other half a newcomer displaces the oldest holder
 * from the origin that has most. So those who fill the first half, and never finish, keep nobody out.
 */
final class ConnectionSlots<T> {
    private static final class Holders<T> {
        final SequencedMap<T, Long> arrivals = new LinkedHashMap<>();

        long earliest() {
            return arrivals.firstEntry().getValue();
        }
    }

    private static final class Share<T> {
        final NavigableSet<Holders<T>> greediestFirst =
                new TreeSet<>(Comparator.<Holders<T>>comparingInt(holders -> -holders.arrivals.size())
                        .thenComparingLong(Holders::earliest));
        int taken;
    }

    private final int half;
    private final Set<T> kept = new HashSet<>();
    private final Map<T, Origin> displaceable = new HashMap<>();
    private final Map<Origin, Holders<T>> byOrigin = new HashMap<>();
    private final Map<Origin.Reputation, Share<T>> shares = new EnumMap<>(Origin.Reputation.class);
    private long arrivals;

    ConnectionSlots(int half) {
        this.half = half;
    }

    /** Returns the holder that has lost its place to the newcomer, if one has. */
    synchronized @Nullable T enter(T newcomer, Origin origin) {
        if (kept.size() < half) {
            kept.add(newcomer);
            return null;
        }
        displaceable.put(newcomer, origin);
        change(origin, holders -> holders.put(newcomer, arrivals++));
        if (displaceable.size() <= half) {
            return null;
        }
        Share<T> largest = Collections.max(shares.values(), Comparator.comparingInt(share -> share.taken));
        T displaced = largest.greediestFirst.first().arrivals.firstEntry().getKey();
        leave(displaced);
        return displaced;
    }

    /** Whether a newcomer might get a place that it can lose. */
    synchronized boolean isCrowded() {
        return kept.size() + displaceable.size() >= half;
    }

    /** Does nothing if it has no place here. */
    synchronized void leave(T holder) {
        kept.remove(holder);
        Origin origin = displaceable.remove(holder);
        if (origin != null) {
            change(origin, holders -> holders.remove(holder));
        }
    }

    private void change(Origin origin, Consumer<Map<T, Long>> edit) {
        Share<T> share = shares.computeIfAbsent(origin.reputation(), _ -> new Share<>());
        Holders<T> holders = byOrigin.computeIfAbsent(origin, _ -> new Holders<>());
        if (!holders.arrivals.isEmpty()) {
            share.greediestFirst.remove(holders);
        }
        share.taken -= holders.arrivals.size();
        edit.accept(holders.arrivals);
        share.taken += holders.arrivals.size();
        if (holders.arrivals.isEmpty()) {
            byOrigin.remove(origin);
        } else {
            share.greediestFirst.add(holders);
        }
    }
}
