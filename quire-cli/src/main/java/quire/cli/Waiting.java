package quire.cli;

import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** For a command that answers at once unless it is asked to wait. */
final class Waiting {
    @Option(names = "--wait", description = "Wait until that is so. --timeout implies it.")
    boolean flag;

    @Mixin
    Patience patience;

    boolean isWanted() {
        return flag || patience.isLimited();
    }
}
