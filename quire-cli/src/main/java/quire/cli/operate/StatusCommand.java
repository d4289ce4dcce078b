package quire.cli.operate;

import java.util.Locale;
import java.util.Objects;
import java.util.Optional;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import quire.cli.support.ClusterApi;
import quire.cli.support.Output;
import quire.cli.support.Table;
import quire.http.report.ClusterReport;
import quire.http.report.NodeStatusReport;
import quire.model.metadata.NodeCondition;
import quire.model.metadata.NodeHealth;
import quire.model.metadata.NodeInfo;

@Command(
        name = "status",
        description = "Show the nodes, for whom and why anything waits, and who is busiest. Needs no controller.",
        footer = """

                Examples:
                  quire cluster status
                  quire cluster status --json | jq '.nodes[] | {id, state}'""")
public final class StatusCommand implements Runnable {
    @Mixin
    ClusterApi api;

    @Mixin
    Output output;

    @Override
    public void run() {
        ClusterReport asked = api.cluster();
        Optional<ClusterReport> better = api.betterThan(asked);
        ClusterReport cluster = better.orElse(asked);
        output.print(
                cluster,
                () -> HealthCommand.verdict(cluster) + "\n\n" + nodes(cluster) + TrafficText.of(cluster.traffic()));
        // With no controller there is no better word to be had, and the first line says that the cluster is
        // unavailable.
        if (better.isEmpty()
                && cluster.controller() instanceof Integer controller
                && controller != cluster.askedNode()) {
            ClusterApi.requireCurrent(cluster);
        }
    }

    private static Table nodes(ClusterReport cluster) {
        var table = new Table(
                "NODE",
                "ADDRESS",
                "RACK",
                "STATE",
                "CONTROLLER",
                "LEADS",
                "IN-SYNC",
                "DATA",
                "FREE",
                "CAPACITY",
                "HEALTH");
        for (ClusterReport.Node node : cluster.nodes()) {
            NodeStatusReport report = node.report();
            table.row(
                    node.id(),
                    node.address(),
                    node.rack(),
                    Table.word(report == null || node.duty() == NodeInfo.Duty.NORMAL ? node.state() : node.duty()),
                    controllerRole(node, cluster),
                    node.leads(),
                    node.inSync() + "/" + node.holds(),
                    report == null ? "" : size(report.storage().usedBytes()),
                    report == null ? "" : size(report.storage().freeBytes()),
                    node.health() == null ? "" : node.capacityPercent() + "%",
                    health(node));
        }
        return table;
    }

    private static String health(ClusterReport.Node node) {
        if (node.state() == ClusterReport.NodeState.DOWN) {
            return Table.word(NodeHealth.SILENT);
        }
        if (node.condition() != NodeCondition.HEALTHY) {
            return Table.word(NodeHealth.FAULTY) + ": " + Table.word(node.condition());
        }
        return Table.word(Objects.requireNonNullElse(node.health(), NodeHealth.HEALTHY));
    }

    private static String controllerRole(ClusterReport.Node node, ClusterReport cluster) {
        NodeStatusReport report = node.report();
        if (report == null || report.quorum() == null) {
            return node.controller() ? "absent" : "";
        }
        if (Objects.equals(cluster.controller(), node.id())) {
            return "leader";
        }
        return report.quorum().mayVote() ? "voter" : "waiting";
    }

    private static String size(long bytes) {
        return bytes < 1L << 30 ? (bytes >> 20) + "MiB" : String.format(Locale.ROOT, "%.1fGiB", bytes / 0x1p30);
    }
}
