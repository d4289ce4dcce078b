package quire.cli;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;
import quire.model.Address;
import quire.node.Node;
import quire.node.NodeConfig;
import quire.node.Settings;

/**
 * Does, all in one JVM, what nodes and commands usually do first. {@code bin/build} has the JVM archive the classes that
 * this loads, so that every later start can map them instead of reading and verifying them again.
 */
@Command(name = "rehearse", hidden = true)
final class RehearseCommand implements Callable<Integer> {
    private static final List<String> SCRIPT = List.of(
            "health --wait --timeout 30",
            "topic create acme.orders --partitions 3",
            "produce acme.orders",
            "consume acme.orders --until-end",
            "topic describe acme.orders --json",
            "status");

    @Parameters(paramLabel = "SCRATCH-DIR")
    Path dir;

    @Override
    public Integer call() throws IOException {
        LocalLayout layout = LocalLayout.onFreePorts(dir, 3);
        var controllers = new TreeMap<Integer, Address>();
        layout.ids().forEach(id -> controllers.put(id, layout.address(id)));
        for (int id : layout.ids()) {
            Node.start(new NodeConfig(id, layout.data(id), layout.address(id), controllers, Settings.DEFAULTS));
        }
        for (String command : SCRIPT) {
            int exitCode = Quire.commandLine().execute((command + " --bootstrap " + layout.bootstrap()).split(" "));
            if (exitCode != 0) {
                return exitCode;
            }
        }
        return 0;
    }
}
