package quire.cli.operate;

import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;
import quire.cli.support.ClusterApi;
import quire.cli.support.ClusterWait;
import quire.cli.support.CommandFailure;
import quire.cli.support.Output;
import quire.cli.support.WaitOption;
import quire.http.health.StopCheck;

@Command(
        name = "safe-to-stop",
        description = "Succeed if all journals and the controllers can do without a node; else say what is in the way.",
        footer = "%nExample:%n  quire node safe-to-stop 7 --wait && ssh node7 systemctl restart quire")
public final class SafeToStopCommand implements Callable<Integer> {
    @Parameters(paramLabel = "NODE")
    int node;

    @Mixin
    WaitOption waiting;

    @Mixin
    ClusterApi api;

    @Mixin
    Output output;

    @Override
    public Integer call() {
        StopCheck check = waiting.isWanted() ? await(node, api, waiting.clusterWait) : api.safeToStop(node);
        output.print(
                check,
                () -> "Node " + node
                        + (check.safe()
                                ? " is safe to stop."
                                : " is not safe to stop:\n  - " + String.join("\n  - ", check.reasons())));
        return check.safe() ? 0 : CommandFailure.FAILED;
    }

    public static StopCheck await(int node, ClusterApi api, ClusterWait clusterWait) {
        return clusterWait.await(
                "node " + node + " to be safe to stop", () -> api.safeToStop(node), StopCheck::reasons);
    }
}
