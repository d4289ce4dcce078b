package quire.broker.status;

import it.unimi.dsi.fastutil.ints.Int2LongOpenHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import quire.protocol.NodeReport.Delay;

/** The results of this node's {@link FollowerLatencyProbe}s, gathered for the controller. */
public final class FollowerDelays {
    /** The best that each node has ever done. That much is distance, which no lighter load would shorten. */
    private final Int2LongOpenHashMap leastMicros = new Int2LongOpenHashMap();

    private final Map<Integer, Delay> delays = new TreeMap<>();
    private final Map<Integer, Delay> quiet = new TreeMap<>();

    void record(int one, long oneMicros, int other, long otherMicros) {
        long oneDelay = aboveLeast(one, oneMicros);
        long otherDelay = aboveLeast(other, otherMicros);
        delays.merge(one, new Delay(one, 1, oneDelay, otherDelay), Delay::plus);
        delays.merge(other, new Delay(other, 1, otherDelay, oneDelay), Delay::plus);
    }

    /** Of an entry that has waited neither for a full link nor, as in a hot journal, for its pace. */
    void recordQuiet(int node, long micros, long rivalMicros) {
        quiet.merge(node, new Delay(node, 1, micros, rivalMicros), Delay::plus);
    }

    private long aboveLeast(int node, long micros) {
        long least = Math.min(micros, leastMicros.getOrDefault(node, micros));
        leastMicros.put(node, least);
        return micros - least;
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
