package quire.cli.operate;

import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import quire.cli.support.ClusterApi;
import quire.cli.support.CommandFailure;
import quire.cli.support.Output;
import quire.cli.support.WaitOption;
import quire.http.report.ClusterReport;
import quire.http.report.NodeStatusReport;
import quire.http.report.PinnedLoad;
import quire.model.metadata.JournalRow;
import quire.model.metadata.NodeHealth;

@Command(
        name = "health",
        description =
                "Succeed if there is a controller, all nodes are ready and keep up, and all journals have three copies in sync.",
        footer = "%nExample:%n  quire cluster health --wait --timeout 60")
public final class HealthCommand implements Callable<Integer> {
    @Mixin
    WaitOption waiting;

    @Mixin
    ClusterApi api;

    @Mixin
    Output output;

    record Verdict(ClusterReport.Health health, List<String> problems) {}

    @Override
    public Integer call() {
        ClusterReport cluster = waiting.isWanted()
                ? waiting.clusterWait.await("the cluster to be healthy", api::cluster, ClusterReport::problems)
                : api.cluster();
        output.print(new Verdict(cluster.health(), cluster.problems()), () -> verdict(cluster));
        return cluster.health() == ClusterReport.Health.HEALTHY ? 0 : CommandFailure.FAILED;
    }

    static String verdict(ClusterReport cluster) {
        var text = new StringBuilder(
                cluster.topics() == null
                        ? "%s: node %d has no metadata yet, so the journals and topics are unknown"
                                .formatted(cluster.health(), cluster.askedNode())
                        : "%s: %,d nodes, %,d journals, %,d topics, %,d partitions"
                                .formatted(
                                        cluster.health(),
                                        cluster.nodes().size(),
                                        cluster.journals().size(),
                                        cluster.topics(),
                                        cluster.partitions()));
        cluster.problems().forEach(problem -> text.append("\n  - ").append(problem));
        long hosts =
                cluster.nodes().stream().map(HealthCommand::hostOf).distinct().count();
        boolean isLocal =
                cluster.nodes().stream().allMatch(node -> node.address().matches("(127\\.|localhost:).*"));
        if (cluster.current() && hosts < JournalRow.COPIES && !isLocal) {
            text.append(
                    "\n  - warning: the nodes are on fewer than three hosts, so one host has several copies of each journal");
        }
        if (cluster.current() && hosts >= JournalRow.COPIES) {
            hostOfMostControllers(cluster.nodes())
                    .ifPresent(host -> text.append("\n  - warning: most controllers are on " + host
                            + ", so nothing could fail over without it. See `quire controller set`"));
        }
        for (ClusterReport.Node node : cluster.nodes()) {
            if (node.health() == NodeHealth.LIMITED) {
                text.append(
                        "\n  - warning: node %d was slow, and has %d%% of its share of hot load. It gets the rest back while it keeps up"
                                .formatted(node.id(), node.capacityPercent()));
            }
            if (node.report() instanceof NodeStatusReport report) {
                report.warnings()
                        .forEach(warning -> text.append("\n  - warning: on node " + node.id() + ", " + warning));
            }
        }
        PinnedLoad.warnings(cluster.nodes()).forEach(warning -> text.append("\n  - warning: " + warning));
        return text.toString();
    }

    private static Optional<String> hostOfMostControllers(List<ClusterReport.Node> nodes) {
        List<String> hosts = nodes.stream()
                .filter(ClusterReport.Node::controller)
                .map(HealthCommand::hostOf)
                .toList();
        return hosts.stream()
                .filter(host -> 2 * Collections.frequency(hosts, host) > hosts.size())
                .findFirst();
    }

    private static String hostOf(ClusterReport.Node node) {
        return node.address().replaceFirst(":\\d+$", "");
    }
}
