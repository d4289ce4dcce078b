package quire.cli.operate;

import java.util.List;
import java.util.Map;
import java.util.function.Function;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;
import quire.cli.support.ClusterApi;
import quire.cli.support.Output;
import quire.cli.support.Table;
import quire.cli.support.WaitOption;
import quire.http.report.ClusterReport;
import quire.model.metadata.NodeInfo.Duty;

@Command(
        name = "maintenance",
        description = "Take a node out of service for a while. It keeps its data.",
        subcommands = {MaintenanceCommand.Enable.class, MaintenanceCommand.Disable.class})
public final class MaintenanceCommand {
    abstract static class Verb implements Runnable {
        @Parameters(paramLabel = "NODE")
        int id;

        @Mixin
        WaitOption waiting;

        @Mixin
        ClusterApi api;

        @Mixin
        Output output;

        void await(Duty duty, String goal, Function<ClusterReport.Node, List<String>> inTheWay) {
            api.awaitDuty(id, duty, goal, waiting.clusterWait, cluster -> inTheWay.apply(ClusterApi.node(id, cluster)));
        }

        void print(Duty duty, String forPeople) {
            output.print(Map.of("node", id, "duty", duty), () -> "Node " + id + " " + forPeople + ".");
        }
    }

    @Command(
            name = "enable",
            description = "Have a node pass on its journals and leave their in-sync sets, until `disable`.",
            footer = "%nExample:%n  quire maintenance enable 7 --wait")
    static final class Enable extends Verb {
        @Override
        public void run() {
            api.setDuty(id, Duty.MAINTENANCE);
            if (waiting.isWanted()) {
                await(Duty.MAINTENANCE, "to hand over", Enable::duties);
                SafeToStopCommand.await(id, api, waiting.clusterWait);
            }
            print(
                    Duty.MAINTENANCE,
                    waiting.isWanted() ? "is in maintenance, and safe to stop" : "is entering maintenance");
        }

        private static List<String> duties(ClusterReport.Node node) {
            return node.leads() + node.inSync() == 0
                    ? List.of()
                    : List.of("it leads " + node.leads() + " journals, and " + node.inSync()
                            + " still count on its copy");
        }
    }

    @Command(
            name = "disable",
            description = "Return a node to service. Also calls off its decommissioning.",
            footer = "%nExample:%n  quire maintenance disable 7 --wait")
    static final class Disable extends Verb {
        @Override
        public void run() {
            api.setDuty(id, Duty.NORMAL);
            if (waiting.isWanted()) {
                await(Duty.NORMAL, "to catch up", Disable::arrears);
            }
            print(Duty.NORMAL, waiting.isWanted() ? "is back in service" : "is returning to service");
        }

        private static List<String> arrears(ClusterReport.Node node) {
            return node.state() == ClusterReport.NodeState.READY && node.inSync() == node.holds()
                    ? List.of()
                    : List.of("it is %s, and in sync on %d of %d journals"
                            .formatted(Table.word(node.state()), node.inSync(), node.holds()));
        }
    }
}
