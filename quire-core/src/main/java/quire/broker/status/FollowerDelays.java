package quire.broker.status;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import quire.protocol.NodeReport.Commits;
import quire.protocol.NodeReport.Delay;

/**
 * The results of this node's {@link FollowerLatencyProbe}s, gathered for the controller. The best that a follower has lately done
 * is its <i>distance</i>, which no lighter load would shorten, and which so counts neither against it nor against this node.
 */
public final class FollowerDelays {
    /** A queue for CPU or disk empties far more often. A route that has grown longer is learnt before a node is cut for it. */
    private static final long HALF_MEMORY_NANOS = 1_000_000_000;

    private final Map<Integer, Distance> distances = new HashMap<>();
    private final Map<Integer, Delay> delays = new TreeMap<>();
    private final Map<Integer, Delay> quiet = new TreeMap<>();
    private double entries;
    private double entriesTimesMicros;

    private record Distance(long sinceNanos, long leastMicros, long earlierLeastMicros) {
        Distance with(long micros, long nowNanos) {
            return nowNanos - sinceNanos < HALF_MEMORY_NANOS
                    ? new Distance(sinceNanos, Math.min(micros, leastMicros), earlierLeastMicros)
                    : new Distance(nowNanos, micros, leastMicros);
        }
    }

    void noteAnswer(int node, long micros, long nowNanos) {
        distances.merge(node, new Distance(nowNanos, micros, micros), (known, _) -> known.with(micros, nowNanos));
    }

    void record(int one, long oneMicros, int other, long otherMicros) {
        long oneDelay = Math.max(0, oneMicros - distanceOf(one));
        long otherDelay = Math.max(0, otherMicros - distanceOf(other));
        delays.merge(one, new Delay(one, 1, oneDelay, otherDelay), Delay::plus);
        delays.merge(other, new Delay(other, 1, otherDelay, oneDelay), Delay::plus);
    }

    /** Of an entry that has waited neither for a full link nor, as in a hot journal, for its pace. */
    void recordQuiet(int node, long micros, long rivalMicros) {
        quiet.merge(node, new Delay(node, 1, micros, rivalMicros), Delay::plus);
    }

    /** So many entries have had to wait for these nodes. */
    void noteEntries(long count, List<Integer> awaited) {
        entries += count;
        entriesTimesMicros +=
                count * awaited.stream().mapToLong(this::distanceOf).max().orElse(0);
    }

    private long distanceOf(int node) {
        return distances.get(node) instanceof Distance known
                ? Math.min(known.leastMicros, known.earlierLeastMicros)
                : 0;
    }

    /** Takes the followers' distance off the commits since the last call. */
    public Commits withoutDistance(Commits commits) {
        double meanMicros = entries == 0 ? 0 : entriesTimesMicros / entries;
        // An entry may be timed before one report, and commit before the next.
        entries /= 2;
        entriesTimesMicros /= 2;
        return new Commits(commits.batches(), Math.max(0, commits.micros() - (long) (commits.batches() * meanMicros)));
    }

    public List<Delay> take() {
        return drain(delays);
    }

    public List<Delay> takeQuiet() {
        return drain(quiet);
    }

    private static List<Delay> drain(Map<Integer, Delay> byNode) {
        List<Delay> taken = List.copyOf(byNode.values());
        byNode.clear();
        return taken;
    }
}
