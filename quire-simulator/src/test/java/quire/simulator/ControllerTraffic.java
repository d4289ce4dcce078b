package quire.simulator;

import static java.time.Duration.ofSeconds;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import quire.simulator.SimulatedNetwork.Envelope;

/**
 * What the nodes of a cluster send while every journal is being written, in bytes a second by kind of message. The quorum's own
 * replication isn't simulated: it sends each commit once more to each other voter.
 *
 * @param sent by the active controller's node
 * @param received by that node
 * @param others between all the other nodes
 */
public record ControllerTraffic(Map<String, Long> sent, Map<String, Long> received, Map<String, Long> others) {
    /** As many as a real node has, quiet and hot. */
    private static final int JOURNALS_PER_NODE = 15;

    private static final int SECONDS = 8;

    public static ControllerTraffic of(int nodes) {
        SimulatedCluster cluster = SimulatedCluster.withNodes(nodes)
                .controllers(5)
                .racks(3)
                .pool(JOURNALS_PER_NODE, 0)
                .start();
        Map<Integer, SimulatedPartition> byJournal = new TreeMap<>();
        cluster.createTopic(
                        "wide", cluster.blueprint.layout().partitionsTogether() * JOURNALS_PER_NODE * nodes, Map.of())
                .forEach(partition -> byJournal.putIfAbsent(partition.journal(), partition));
        cluster.healAndSettle();
        if (byJournal.size() != JOURNALS_PER_NODE * nodes) {
            throw cluster.world.violation("only %d journals have partitions", byJournal.size());
        }

        var traffic = new ControllerTraffic(new HashMap<>(), new HashMap<>(), new HashMap<>());
        int controller = cluster.activeController().id();
        for (int second = -2; second < SECONDS; second++) {
            if (second == 0) {
                cluster.network().meter((envelope, bytes) -> traffic.add(envelope, bytes, controller));
            }
            List<Attempt> writes = byJournal.values().stream()
                    .map(partition -> partition.produce("busy"))
                    .toList();
            cluster.runFor(ofSeconds(1));
            if (!writes.stream().allMatch(Attempt::wasAcknowledged)) {
                throw cluster.world.violation("a write wasn't acknowledged within a second");
            }
        }
        List.of(traffic.sent, traffic.received, traffic.others)
                .forEach(byKind -> byKind.replaceAll((_, bytes) -> bytes / SECONDS));
        return traffic;
    }

    private void add(Envelope envelope, long bytes, int controller) {
        Map<String, Long> byKind =
                envelope.from() == controller ? sent : envelope.to() == controller ? received : others;
        byKind.merge(envelope.message().getClass().getSimpleName(), bytes, Long::sum);
    }

    public static long total(Map<String, Long> byKind) {
        return byKind.values().stream().mapToLong(bytes -> bytes).sum();
    }

    String describe() {
        return "Bytes a second\nsent: %s\nreceived: %s\nbetween the others: %s"
                .formatted(describe(sent), describe(received), describe(others));
    }

    private static String describe(Map<String, Long> byKind) {
        return total(byKind) + ", most as "
                + byKind.entrySet().stream()
                        .sorted(Map.Entry.<String, Long>comparingByValue().reversed())
                        .limit(5)
                        .toList();
    }
}
