package quire.system.differential;

import java.util.EnumMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.atomic.AtomicLong;
import org.apache.kafka.common.protocol.ApiKeys;
import quire.system.differential.sequence.RequestStep;

/** Counts what a run has compared. */
final class Coverage {
    private final AtomicLong moves = new AtomicLong();
    private final Set<String> versions = new HashSet<>();
    private final Map<ListedDifference, Integer> listed = new EnumMap<>(ListedDifference.class);
    private long requests;

    synchronized void compared(RequestStep request) {
        requests++;
        compared(request.api(), request.version());
    }

    synchronized void compared(ApiKeys api, int version) {
        versions.add(label(api, version));
    }

    synchronized void met(ListedDifference difference) {
        listed.merge(difference, 1, Integer::sum);
    }

    synchronized long requests() {
        return requests;
    }

    synchronized Map<ListedDifference, Integer> listed() {
        return new EnumMap<>(listed);
    }

    synchronized List<String> notCompared(Map<ApiKeys, List<Integer>> advertised) {
        return advertised.entrySet().stream()
                .flatMap(api -> api.getValue().stream().map(version -> label(api.getKey(), version)))
                .filter(label -> !versions.contains(label))
                .toList();
    }

    private static String label(ApiKeys api, int version) {
        return api.name + " v" + version;
    }

    void moved(int partitions) {
        moves.addAndGet(partitions);
    }

    long moves() {
        return moves.get();
    }
}
