package quire.cli.support;

import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** For a command that answers at once unless it is asked to wait. */
public final class WaitOption {
    @Option(names = "--wait", description = "Wait until that is so. --timeout implies it.")
    boolean flag;

    @Mixin
    public ClusterWait clusterWait;

    public boolean isWanted() {
        return flag || clusterWait.isLimited();
    }
}
