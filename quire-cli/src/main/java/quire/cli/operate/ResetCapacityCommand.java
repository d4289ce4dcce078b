package quire.cli.operate;

import java.util.Map;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;
import quire.cli.support.ClusterApi;
import quire.cli.support.Output;

@Command(
        name = "reset-capacity",
        description = {
            "Give a node that was slow its full share of hot load now.",
            "It would get that back by itself, but waits longer after each failed trial. If it is still slow, it loses the share again."
        },
        footer = "%nExample:%n  quire node reset-capacity 7")
public final class ResetCapacityCommand implements Runnable {
    @Parameters(paramLabel = "NODE")
    int id;

    @Mixin
    ClusterApi api;

    @Mixin
    Output output;

    @Override
    public void run() {
        ClusterApi.node(id, api.currentCluster());
        api.resetCapacity(id);
        output.print(
                Map.of("node", id, "capacityPercent", 100),
                () -> "Node " + id + " has its full share of hot load again. Check `quire status`.");
    }
}
