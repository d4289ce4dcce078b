package quire.cli.operate;

import java.util.List;
import java.util.Map;
import java.util.Optional;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import quire.broker.ServingState;
import quire.cli.support.ClusterApi;
import quire.cli.support.ClusterWait;
import quire.cli.support.CommandFailure;
import quire.cli.support.Output;
import quire.http.report.ClusterReport;
import quire.http.report.NodeStatusReport;
import quire.model.metadata.NodeInfo.Duty;

@Command(
        name = "decommission",
        description = {
            "Move all of a node's replicas to other nodes, showing progress. The node may be running or lost.",
            "Fails if the node still has messages that were set aside.",
            "The moves go on if this command is interrupted; `quire maintenance disable` calls them off."
        },
        footer =
                "%nExample:%n  quire node decommission 7 && quire node safe-to-stop 7 && ssh node7 systemctl disable --now quire")
public final class DecommissionCommand implements Runnable {
    @Parameters(paramLabel = "NODE")
    int id;

    @Option(names = "--no-wait", description = "Return once the moves have been ordered.")
    boolean detach;

    @Mixin
    ClusterWait clusterWait;

    @Mixin
    ClusterApi api;

    @Mixin
    Output output;

    @Override
    public void run() {
        ClusterReport.Node before = ClusterApi.node(id, api.currentCluster());
        api.setDuty(id, Duty.DECOMMISSION);
        if (detach) {
            output.print(Map.of("node", id, "drained", false), () -> "Node " + id + " is being drained.");
            return;
        }
        Optional<ClusterReport.Node> after = api.awaitDuty(
                        id,
                        Duty.DECOMMISSION,
                        "to be drained",
                        clusterWait,
                        cluster -> progress(cluster, before.holds()))
                .node(id);
        boolean isController = after.map(ClusterReport.Node::controller).orElse(false);
        NodeStatusReport own = after.map(ClusterReport.Node::report).orElse(null);
        if (own != null && own.givenUpFiles() > 0) {
            throw new CommandFailure("node " + id
                    + " holds no replicas now, but KEEP ITS DISK: its store has messages that"
                    + " were set aside, in given-up files (" + own.givenUpFiles() + "), and there may be no other copy."
                    + " Move those elsewhere or delete them, and run this again");
        }
        output.print(
                Map.of("node", id, "drained", true, "holdsNothing", own != null && !isController),
                () -> "Node " + id + " " + outcome(isController, own != null));
    }

    private static String outcome(boolean isController, boolean hasAnswered) {
        if (isController) {
            return "holds no replicas now, but is still one of the controllers. Keep it running until `quire controller list` no longer shows it. `quire controller set` gives its seat to another node.";
        }
        return hasAnswered
                ? "holds nothing now. Stop it, and the cluster will forget it."
                : "has no replicas now, and the cluster will forget it. It doesn't answer, so what its disk holds is unknown."
                        + " After a loss that may be the only copy of some messages. If you still have the disk, start the"
                        + " node and run this again before you wipe it.";
    }

    private List<String> progress(ClusterReport cluster, int heldAtFirst) {
        int held = cluster.node(id).map(ClusterReport.Node::holds).orElse(0);
        long moving = cluster.journals().stream()
                .filter(journal -> journal.leaving() != null && journal.leaving() == id)
                .count();
        if (held > 0) {
            return List.of("%d of %d replicas moved, %d on the way".formatted(heldAtFirst - held, heldAtFirst, moving));
        }
        return cluster.node(id).map(DecommissionCommand::leftOn).orElse(List.of());
    }

    /** By its own word. One that is down can hand nothing over. */
    private static List<String> leftOn(ClusterReport.Node node) {
        if (!(node.report() instanceof NodeStatusReport report)) {
            return node.state() == ClusterReport.NodeState.SILENT
                    ? List.of("it doesn't answer, so what it holds is unknown")
                    : List.of();
        }
        if (report.holdsUsage()) {
            return List.of(
                    "the usage that an earlier release counted isn't in a journal yet; if that lasts, see its log");
        }
        return report.engine().standing() == ServingState.STARTING
                        || report.engine().hasLogs()
                ? List.of(
                        "it has yet to drop its logs, or to set their messages aside; if that lasts, see `quire status`")
                : List.of();
    }
}
