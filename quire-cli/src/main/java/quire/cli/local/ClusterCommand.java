package quire.cli.local;

import java.io.IOException;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import quire.cli.operate.HealthCommand;
import quire.cli.operate.SafeToStopCommand;
import quire.cli.operate.StatusCommand;
import quire.cli.support.Bootstrap;
import quire.cli.support.ClusterApi;
import quire.cli.support.ClusterWait;
import quire.cli.support.CommandFailure;
import quire.cli.support.Output;
import quire.node.config.Settings;

@Command(
        name = "cluster",
        description = "See how any cluster stands, or run one on this machine.",
        subcommands = {
            StatusCommand.class,
            HealthCommand.class,
            ClusterCommand.Up.class,
            ClusterCommand.Down.class,
            ClusterCommand.Restart.class
        })
public final class ClusterCommand {
    static final class Folder {
        @Option(names = "--dir", paramLabel = "DIR", description = "The cluster's data and logs. Default: .quire.")
        Path dir = Path.of(LocalLayout.DEFAULT_DIR);
    }

    @Command(
            name = "up",
            description =
                    "Start a cluster on this machine, or the stopped nodes of the one in DIR, and wait until all are ready.",
            footer = """

                    Examples:
                      quire cluster up
                      JAVA_OPTS=-Xmx512m quire cluster up --nodes 12 --dir /tmp/big --port 19092""")
    static final class Up implements Callable<Integer> {
        /**
         * Turns on {@code Settings.AUTH}, where its gain and cost are. It is off so that any client can try a local
         * cluster with only an address. Use it to try tenants' logins. See journal/experiments/cost-of-security.md.
         */
        @Option(
                names = "--secure",
                description = "Use TLS and logins. Makes development certificates and an operator's login.")
        boolean secure;

        /**
         * Turns on {@code Settings.FRONT_DOOR}, where its gain and cost are. It is off because HAProxy must be
         * installed. Use it to freeze or cut off nodes under clients with default settings. See
         * journal/bugs/reads/default-clients-and-a-frozen-leader.md.
         */
        @Option(
                names = "--front-door",
                description =
                        "Put HAProxy before the nodes, so that clients with default settings soon leave a frozen one. Node N is then at P + 10000 + N.")
        boolean frontDoor;

        @Option(names = "--nodes", paramLabel = "N", description = "Default: 3, which is the least.")
        @Nullable
        Integer nodes;

        @Option(
                names = "--port",
                paramLabel = "P",
                description = "Each node takes four ports, from here up. Default: 9092.")
        @Nullable
        Integer port;

        @Option(
                names = "--set",
                paramLabel = "KEY=VALUE",
                description = "A setting for every node; see `quire settings`.")
        Map<String, String> settings = new LinkedHashMap<>();

        @Mixin
        Folder folder;

        @Mixin
        Output output;

        record Started(
                String bootstrap, String console, @Nullable String clientConfig, List<Running> nodes) {}

        record Running(int id, String address, long pid, String log) {}

        @Override
        public Integer call() throws IOException {
            LocalLayout plain = frontDoor ? new LocalFrontDoor(layout()).setUp() : layout();
            LocalLayout layout = secure ? new LocalSecurity(plain).setUp() : plain;
            var door = new LocalFrontDoor(layout);
            door.checkMachine();
            var security = new LocalSecurity(layout);
            System.err.println("Starting " + layout.nodes() + " nodes in " + folder.dir + " ...");
            List<Running> running = LocalCluster.start(layout).nodes().stream()
                    .map(node -> new Running(
                            node.id(),
                            layout.address(node.id()).toString(),
                            node.pid(),
                            layout.log(node.id()).toString()))
                    .toList();
            door.start();
            var started = new Started(
                    door.bootstrap(),
                    security.access().urlOf(layout.address(1)),
                    Objects.toString(security.clientConfig(), null),
                    running);
            String instructions = door.instructions() + security.instructions();
            output.print(
                    started,
                    () -> "Bootstrap: " + started.bootstrap() + "\nConsole:   " + started.console() + instructions);
            return 0;
        }

        private LocalLayout layout() {
            LocalLayout before = LocalLayout.read(folder.dir)
                    .orElseGet(() -> LocalLayout.of(
                                    folder.dir,
                                    Objects.requireNonNullElse(nodes, 3),
                                    Objects.requireNonNullElse(port, 9092))
                            .set(Settings.TOPICS_AUTO_CREATE.key(), true));
            int count = Objects.requireNonNullElse(nodes, before.nodes());
            if (count < before.nodes() || (port != null && port != before.port())) {
                throw new CommandFailure(
                        "%s holds a cluster of %d nodes from port %d; delete it or choose another --dir"
                                .formatted(folder.dir, before.nodes(), before.port()));
            }
            LocalLayout after = before.withNodes(count).setAll(settings);
            if (before.ids().stream().anyMatch(id -> new LocalNode(before, id).isRunning())) {
                if (secure && !new LocalSecurity(before).isOn()) {
                    throw new CommandFailure("the nodes in " + folder.dir
                            + " are running without security; stop them first, with `quire cluster down`");
                }
                if (!after.settings().equals(before.settings())
                        || before.ids().stream().anyMatch(id -> new LocalNode(before, id).runsWithoutAny(settings))) {
                    throw new CommandFailure("the nodes in " + folder.dir
                            + " are running; change their settings with `quire cluster restart --set`");
                }
            }
            return after;
        }
    }

    @Command(
            name = "down",
            description = "Stop the cluster in DIR. Its data stays, and `up` starts it again.",
            footer = "%nExample:%n  quire cluster down && rm -r .quire")
    static final class Down implements Runnable {
        @Mixin
        Folder folder;

        @Mixin
        Output output;

        @Override
        public void run() {
            LocalCluster cluster = LocalCluster.open(folder.dir);
            long running = cluster.nodes().stream().filter(LocalNode::isRunning).count();
            cluster.stop();
            cluster.nodes().forEach(LocalNode::requireDataUnused);
            output.print(
                    Map.of("stopped", running),
                    () -> "Stopped " + running + " nodes. Their data is in " + folder.dir + ".");
        }
    }

    @Command(
            name = "restart",
            description = "Restart the nodes in DIR one at a time, each once it is safe to stop, the controller last.",
            footer = "%nExample:%n  quire cluster restart --set topics.default.partitions=5")
    static final class Restart implements Runnable {
        @Option(names = "--set", paramLabel = "KEY=VALUE", description = "Change a setting on the way.")
        Map<String, String> settings = new LinkedHashMap<>();

        @Mixin
        Folder folder;

        @Mixin
        ClusterWait clusterWait;

        @Mixin
        Output output;

        @Override
        public void run() {
            LocalCluster cluster =
                    LocalCluster.prepare(LocalCluster.open(folder.dir).layout().setAll(settings));
            var api = new ClusterApi(Bootstrap.of(cluster.layout()));
            Integer controller = api.cluster().controller();
            List<LocalNode> order = cluster.nodes().stream()
                    .filter(LocalNode::isRunning)
                    .sorted(Comparator.comparing(node -> Objects.equals(node.id(), controller)))
                    .toList();
            // Nodes that are down go first, since the others may not be safe to stop without them.
            cluster.nodes().forEach(LocalNode::start);
            for (LocalNode node : order) {
                restart(node, cluster, api);
            }
            output.print(Map.of("restarted", order.size()), () -> "Restarted " + order.size() + " nodes.");
        }

        private void restart(LocalNode node, LocalCluster cluster, ClusterApi api) {
            long start = System.nanoTime();
            SafeToStopCommand.await(node.id(), api, clusterWait);
            if (!node.stop()) {
                throw new CommandFailure("node " + node.id() + " had to be killed; see "
                        + cluster.layout().log(node.id()));
            }
            node.start();
            cluster.awaitReady(List.of(node), clusterWait.timeout());
            System.err.printf("Node %d is back after %.1f s.%n", node.id(), (System.nanoTime() - start) / 1e9);
        }
    }
}
