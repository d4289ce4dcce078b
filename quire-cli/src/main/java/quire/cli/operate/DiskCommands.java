package quire.cli.operate;

import java.util.Map;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;
import quire.cli.support.ClusterApi;
import quire.cli.support.CommandFailure;
import quire.cli.support.Output;
import quire.http.report.ClusterReport;

/** The commands by which an operator says what no node can know of the disks, and so ends a wait after an outage. */
public final class DiskCommands {
    private DiskCommands() {}

    @Command(
            name = "lost",
            description = {
                "Stop waiting for a node that is down. Its journals go on from the other disks.",
                "Nothing is lost unless all those disks are old copies. The node may still return, with any disk."
            },
            footer = "%nExample:%n  quire node lost 7")
    public static final class Lost implements Runnable {
        @Parameters(paramLabel = "NODE")
        int id;

        @Mixin
        ClusterApi api;

        @Mixin
        Output output;

        @Override
        public void run() {
            ClusterReport cluster = api.cluster();
            boolean isAbsentVoter = cluster.node(id)
                    .filter(node -> node.controller() && node.report() == null)
                    .isPresent();
            try {
                ClusterApi.node(id, api.currentCluster());
            } catch (CommandFailure e) {
                throw isAbsentVoter ? controllersWait() : e;
            }
            api.declareLost(id);
            output.print(
                    Map.of("node", id, "lost", true),
                    () -> "Node " + id + " is lost, and no journal waits for it any more. Check `quire status`.");
        }

        private CommandFailure controllersWait() {
            return new CommandFailure(
                    CommandFailure.UNREACHABLE,
                    "this takes an active controller, and there is none. If the controllers wait for node " + id
                            + ", start it, with an empty disk if its own is gone; see `quire controller list`");
        }
    }

    @Command(
            name = "trust-copies",
            description = {
                "Let journals go on from data folders that were copied after a crash.",
                "Every copy must have been made after its node had stopped. If one is older, acknowledged messages can be lost and their offsets used again: use `quire journal accept-loss` if in doubt."
            },
            footer = "%nExample:%n  quire node trust-copies && quire health --wait")
    public static final class TrustCopies implements Runnable {
        @Mixin
        ClusterApi api;

        @Mixin
        Output output;

        @Override
        public void run() {
            api.currentCluster();
            api.trustCopies();
            output.print(
                    Map.of("trusted", true),
                    () -> "The folders of the nodes that are running count as originals. Check `quire status`.");
        }
    }
}
