package quire.cli;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import java.util.concurrent.Executors;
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
        var nodes = new ArrayList<Node>();
        for (int id : layout.ids()) {
            nodes.add(Node.start(
                    new NodeConfig(id, layout.data(id), layout.address(id), controllers, Settings.DEFAULTS)));
        }
        boolean played = SCRIPT.stream()
                .map(command -> command + " --bootstrap " + layout.bootstrap())
                .allMatch(line -> Quire.commandLine().execute(line.split(" ")) == 0);
        // The JVM can crash if other threads go on linking classes while it writes the archive.
        try (var stoppers = Executors.newCachedThreadPool()) {
            nodes.forEach(node -> stoppers.execute(node::stop));
        }
        return played ? 0 : CommandFailure.FAILED;
    }
}
