package quire.cli;

import ch.qos.logback.classic.Level;
import ch.qos.logback.classic.Logger;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import quire.cli.logging.UncaughtFailures;
import quire.cli.operate.DecommissionCommand;
import quire.cli.operate.DiskCommands;
import quire.cli.operate.NodeSetCommand;
import quire.cli.operate.ResetCapacityCommand;
import quire.cli.operate.SafeToStopCommand;
import quire.cli.support.CommandFailure;
import quire.cli.support.Ports;
import quire.kafka.batch.Decompressors;
import quire.model.metadata.Address;
import quire.node.Node;
import quire.node.config.NodeConfig;
import quire.node.config.Settings;
import quire.node.disk.DataFolder;
import quire.storage.disk.FailedReadException;

@Command(
        name = "node",
        description = {
            "Run a node in the foreground, change a running one, or take one out of a cluster.",
            "SIGTERM has a running node hand over its journals and exit."
        },
        subcommands = {
            SafeToStopCommand.class,
            DecommissionCommand.class,
            DiskCommands.Lost.class,
            DiskCommands.TrustCopies.class,
            ResetCapacityCommand.class,
            NodeSetCommand.class
        },
        customSynopsis = {
            "quire node --id=N --data=DIR --host=HOST --port=P --controllers=ID@HOST:PORT,...",
            "                  [--config=FILE] [--set=KEY=VALUE]... [--restored]",
            "       quire node COMMAND"
        },
        sortOptions = false,
        footer = """

                Example, on the first of three machines:
                  quire node --id 1 --data /var/lib/quire --host a.example.com --port 9092 --set auth=none \\
                    --controllers 1@a.example.com:9092,2@b.example.com:9092,3@c.example.com:9092""")
final class NodeCommand implements Callable<Integer> {
    private static final Duration RESTART_PAUSE = Duration.ofSeconds(2);

    /** All or none, since the verbs take none of them. */
    static final class Identity {
        @Option(names = "--id", required = true, paramLabel = "N", description = "Unique in the cluster.")
        int id;

        @Option(names = "--data", required = true, paramLabel = "DIR", description = "Holds all the node's state.")
        Path data;

        @Option(names = "--host", required = true, paramLabel = "HOST", description = "How clients and nodes reach it.")
        String host;

        @Option(
                names = "--port",
                required = true,
                paramLabel = "P",
                description = "P is for Kafka clients, P+1 for nodes, P+2 for controllers and P+3 for HTTP.")
        int port;

        @Option(
                names = "--controllers",
                required = true,
                paramLabel = "ID@HOST:PORT,...",
                description = "The seeds: at first, the 3 or 5 founding controllers.")
        String controllers;

        NodeConfig with(Settings settings) {
            return new NodeConfig(
                    id, data, new Address(host, port), NodeConfig.parseControllers(controllers), settings);
        }
    }

    @ArgGroup(exclusive = false)
    @Nullable
    Identity identity;

    @Option(names = "--config", paramLabel = "FILE", description = "Settings, as KEY=VALUE lines.")
    @Nullable
    Path file;

    @Option(names = "--set", paramLabel = "KEY=VALUE", description = "A setting; see `quire settings`.")
    Map<String, String> overrides = new LinkedHashMap<>();

    @Option(
            names = "--restored",
            description =
                    "The data folder has just come from a backup, so it proves nothing until it has caught up. For one start.")
    boolean restored;

    @Override
    public Integer call() throws IOException, InterruptedException {
        if (identity == null) {
            throw new CommandFailure(
                    CommandFailure.MISUSED,
                    "to run a node, give --id, --data, --host, --port and --controllers; see `quire node --help`");
        }
        Settings settings = (file == null ? Settings.DEFAULTS : Settings.DEFAULTS.withFile(file)).with(overrides);
        NodeConfig config = identity.with(settings);
        Ports.requireFree(
                config.id(), new Address(config.bindHost(), config.address().port()));
        Thread.setDefaultUncaughtExceptionHandler(new UncaughtFailures());
        Decompressors.load();
        if (restored) {
            DataFolder.markRestored(config);
        }
        var logger = (Logger) LoggerFactory.getLogger("quire");
        Node node;
        try {
            node = Node.start(config);
        } catch (FailedReadException e) {
            logger.warn("{}. Check the disk. The node is starting again, in case the error passes", e.getMessage());
            Thread.sleep(RESTART_PAUSE);
            startAgain();
            throw e;
        }
        node.liveSettings().follow(Settings.LOG_LEVEL, name -> logger.setLevel(Level.toLevel(name, logger.getLevel())));
        StopSignal.onSignal(node::stop);
        String reason = node.awaitFailure();
        if (StopSignal.hasCome()) {
            return 0;
        }
        if (node.needsOnlyANewStart()) {
            logger.warn("A read error has passed, and nothing is lost. The node is starting again");
            startAgain();
        }
        throw new CommandFailure(reason);
    }

    private static void startAgain() throws IOException {
        // Its disk has been marked already.
        ProcessRestart.without("--restored");
    }
}
