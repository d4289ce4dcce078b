package quire.cli.operate;

import java.util.List;
import java.util.Map;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;
import quire.cli.support.ClusterApi;
import quire.cli.support.ClusterWait;
import quire.cli.support.Output;
import quire.http.client.ControllerList;
import quire.http.report.ClusterReport;

@Command(
        name = "set",
        description = {
            "Make these 3 or 5 nodes the controllers, while the cluster runs. No node restarts.",
            "One that stays down gets a stand-in, and its seat back when it returns. The change goes on if this command is interrupted."
        },
        footer = "%nExample:%n  quire controller set 1,2,4")
final class SetControllersCommand implements Runnable {
    @Parameters(
            paramLabel = "ID,ID,...",
            description = "Or `auto`, to keep their number and let the cluster spread them over its racks.")
    String list = "";

    @Mixin
    ClusterWait clusterWait;

    @Mixin
    ClusterApi api;

    @Mixin
    Output output;

    @Override
    public void run() {
        List<Integer> chosen = ControllerList.parse(list);
        api.setControllers(chosen);
        ClusterReport cluster =
                clusterWait.await("the controllers to change", api::cluster, report -> obstacles(report, chosen));
        output.print(Map.of("controllers", idsIn(cluster)), () -> "The controllers are nodes " + idsIn(cluster) + ".");
    }

    private static List<String> obstacles(ClusterReport cluster, List<Integer> chosen) {
        if (!cluster.current()) {
            return List.of("no controller answers node " + cluster.askedNode());
        }
        if (chosen.isEmpty()) {
            return List.of();
        }
        if (!idsIn(cluster).equals(chosen)) {
            return List.of(
                    "they are nodes " + idsIn(cluster) + "; if that lasts, the active controller's log says why");
        }
        return ControllerCommand.Voter.of(cluster).stream()
                .filter(voter -> voter.status() == null || !voter.status().mayVote())
                .map(voter -> "node " + voter.node() + " may not vote yet")
                .toList();
    }

    private static List<Integer> idsIn(ClusterReport cluster) {
        return ControllerCommand.Voter.of(cluster).stream()
                .map(ControllerCommand.Voter::node)
                .sorted()
                .toList();
    }
}
