package quire.cli;

import java.util.List;
import java.util.Map;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import quire.http.ClusterReport;
import quire.http.NodeReport;
import quire.model.NodeInfo.Duty;

@Command(
        name = "decommission",
        description = {
            "Move all of a node's replicas to other nodes, showing progress. The node may be running or lost.",
            "The moves go on if this command is interrupted; `quire maintenance disable` calls them off."
        },
        footer =
                "%nExample:%n  quire node decommission 7 && quire node safe-to-stop 7 && ssh node7 systemctl disable --now quire")
final class DecommissionCommand implements Runnable {
    @Parameters(paramLabel = "NODE")
    int id;

    @Option(names = "--no-wait", description = "Return once the moves have been ordered.")
    boolean detach;

    @Mixin
    Patience patience;

    @Mixin
    ClusterApi api;

    @Mixin
    Output output;

    @Override
    public void run() {
        ClusterReport.Node before = ClusterApi.node(id, api.currentCluster());
        api.setDuty(id, Duty.DECOMMISSION);
        if (!detach) {
            api.awaitDuty(
                    id, Duty.DECOMMISSION, "to be drained", patience, cluster -> progress(cluster, before.holds()));
        }
        String advice = before.controller()
                ? "It is still one of the controllers, and has a copy of the metadata. Keep it running, and keep its disk."
                : before.report() == null ? "The cluster will forget it." : "Stop it, and the cluster will forget it.";
        output.print(
                Map.of("node", id, "drained", !detach),
                () -> detach
                        ? "Node " + id + " is being drained."
                        : "Node " + id + (before.controller() ? " holds no replicas now. " : " holds nothing now. ")
                                + advice);
    }

    private List<String> progress(ClusterReport cluster, int heldAtFirst) {
        int held = cluster.node(id).map(ClusterReport.Node::holds).orElse(0);
        long moving = cluster.journals().stream()
                .filter(journal -> journal.leaving() != null && journal.leaving() == id)
                .count();
        if (held > 0) {
            return List.of("%d of %d replicas moved, %d on the way".formatted(heldAtFirst - held, heldAtFirst, moving));
        }
        return cluster.node(id).filter(DecommissionCommand::mayHoldUsage).isPresent()
                ? List.of("the tenants' usage that it holds isn't on two other nodes yet; if that lasts, see its log")
                : List.of();
    }

    /** One that is down can hand nothing over, and its keepers have what there is. */
    private static boolean mayHoldUsage(ClusterReport.Node node) {
        return node.report() instanceof NodeReport report
                ? report.holdsUsage()
                : node.state() == ClusterReport.NodeState.SILENT;
    }
}
