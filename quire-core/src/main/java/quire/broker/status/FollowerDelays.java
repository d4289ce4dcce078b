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

    void record(int one, long oneMicros, int other, long otherMicros) {
        long oneDelay = aboveLeast(one, oneMicros);
        long otherDelay = aboveLeast(other, otherMicros);
        delays.merge(one, new Delay(one, 1, oneDelay, otherDelay), Delay::plus);
        delays.merge(other, new Delay(other, 1, otherDelay, oneDelay), Delay::plus);
    }

    private long aboveLeast(int node, long micros) {
        long least = Math.min(micros, leastMicros.getOrDefault(node, micros));
        leastMicros.put(node, least);
        return micros - least;
    }

    public List<Delay> take() {
        List<Delay> taken = List.copyOf(delays.values());
        delays.clear();
        return taken;
    }
}
