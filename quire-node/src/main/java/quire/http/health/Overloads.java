package quire.http.health;

import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.toList;

import java.util.ArrayList;
import java.util.List;
import java.util.TreeMap;
import quire.http.report.ClusterReport.Node;
import quire.http.report.Phrases;
import quire.model.metadata.NodeHealth;
import quire.model.metadata.NodeInfo;

/** Says which nodes have more load than they can carry in time, and whether that is true of their whole zone or cluster. */
final class Overloads {
    private Overloads() {}

    static List<String> among(List<Node> nodes) {
        List<Node> workers = nodes.stream()
                .filter(node -> node.duty() == NodeInfo.Duty.NORMAL)
                .toList();
        if (isFull(workers)) {
            return List.of("all nodes are full, so no load is moved; add nodes, or lower the busiest tenants' quotas");
        }
        List<String> problems = new ArrayList<>();
        workers.stream().collect(groupingBy(Node::rack, TreeMap::new, toList())).forEach((zone, members) -> {
            if (!zone.isEmpty() && isFull(members)) {
                problems.add("zone %s is full: no node there has room for the load of %s; add a node to it"
                        .formatted(
                                zone,
                                Phrases.of(
                                        "node",
                                        members.stream()
                                                .filter(Overloads::isLate)
                                                .map(Node::id)
                                                .toList())));
            } else {
                members.stream()
                        .filter(Overloads::isLate)
                        .map(Overloads::describe)
                        .forEach(problems::add);
            }
        });
        return problems;
    }

    private static boolean isFull(List<Node> nodes) {
        return nodes.stream().anyMatch(node -> node.health() == NodeHealth.OVERLOADED)
                && nodes.stream().noneMatch(node -> node.health() == NodeHealth.HEALTHY);
    }

    private static boolean isLate(Node node) {
        return node.health() instanceof NodeHealth health && health.isLate();
    }

    private static String describe(Node node) {
        return node.health() == NodeHealth.OVERLOADED
                ? "node %d is overloaded: it is later than its peers, and can shed no more load".formatted(node.id())
                : "node %d is saturated: it is later than its peers, and has %d%% of its share of hot load"
                        .formatted(node.id(), node.capacityPercent());
    }
}
