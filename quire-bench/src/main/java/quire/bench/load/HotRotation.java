package quire.bench.load;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Random;
import java.util.stream.IntStream;

/**
 * Which tenants are hot when, if the hot set moves. A crowd stands in a ring, and each turn goes to the next few of it.
 * This is a pure function of the seed and the time, so shards agree, and a message's due time tells what its tenant was.
 */
final class HotRotation {
    private final int hotAtOnce;
    private final long periodNanos;
    private final List<Integer> crowd;
    private final Map<Integer, Integer> placesByTenant = new HashMap<>();

    /** @param candidates the crowd is drawn from the tenants below this number */
    HotRotation(int candidates, int crowdSize, int hotAtOnce, Duration period, long seed) {
        this.hotAtOnce = hotAtOnce;
        periodNanos = period.toNanos();
        // Topics that are created one after another are placed evenly, which would flatter the cluster.
        var shuffled = new ArrayList<>(IntStream.range(0, candidates).boxed().toList());
        Collections.shuffle(shuffled, new Random(seed));
        crowd = List.copyOf(shuffled.subList(0, crowdSize));
        crowd.forEach(tenant -> placesByTenant.put(tenant, placesByTenant.size()));
    }

    /** The tenants that take turns, in their order. */
    List<Integer> crowd() {
        return crowd;
    }

    boolean takesTurns(int tenant) {
        return placesByTenant.containsKey(tenant);
    }

    /** The hottest first. */
    List<Integer> hotIn(long turn) {
        return IntStream.range(0, hotAtOnce)
                .mapToObj(rank -> crowd.get((int) ((turn * hotAtOnce + rank) % crowd.size())))
                .toList();
    }

    /** Times count from the start of measuring. The warm-up is part of turn 0. */
    long turnAt(long elapsedNanos) {
        return Math.max(0, elapsedNanos) / periodNanos;
    }

    long endOf(long turn) {
        return (turn + 1) * periodNanos;
    }

    /** For a tenant that takes turns. */
    Timetable timetableOf(int tenant) {
        int place = Objects.requireNonNull(placesByTenant.get(tenant));
        return elapsedNanos -> Math.floorMod(place - turnAt(elapsedNanos) * hotAtOnce, crowd.size()) < hotAtOnce
                ? Kind.HOT
                : Kind.QUIET;
    }

    /** What one tenant is at each time since measuring began. */
    interface Timetable {
        Kind kindAt(long elapsedNanos);
    }
}
