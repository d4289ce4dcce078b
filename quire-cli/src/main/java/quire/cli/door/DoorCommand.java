package quire.cli.door;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import quire.cli.support.ClusterApi;
import quire.cli.support.CommandFailure;
import quire.cli.support.Poll;
import quire.http.ApiException;
import quire.http.Json;
import quire.http.report.DoorReport;
import quire.input.HostPort;
import quire.model.metadata.Address;

@Command(
        name = "door",
        description = "Run the front door, through which clients reach the nodes.",
        subcommands = {DoorCommand.Run.class, DoorCommand.Config.class})
public final class DoorCommand {
    static final class DoorOptions {
        @Option(
                names = "--listen",
                paramLabel = "HOST:PORT",
                description =
                        "Node N is behind this port plus N. The port is that of the nodes' front.door. Default: ${DEFAULT-VALUE}.")
        String listen = "0.0.0.0:19000";

        @Option(
                names = "--source",
                paramLabel = "IP",
                description =
                        "The address from which to connect to the nodes, which have it in front.door.proxies. Default: the system's choice.")
        @Nullable
        String source;

        @Option(
                names = "--connections-per-address",
                paramLabel = "N",
                description =
                        "How many one client address may hold. It may hold half as many to one node, and open that many in 10 s. Default: ${DEFAULT-VALUE}.")
        int perAddress = HaproxyConfig.DEFAULT_PER_ADDRESS;

        @Mixin
        ClusterApi api;

        HaproxyConfig config() {
            if (perAddress < 2) {
                throw new CommandFailure(CommandFailure.MISUSED, "--connections-per-address must be 2 or more");
            }
            HostPort base = HostPort.parse("--listen", listen);
            return new HaproxyConfig(
                    new Address(base.host(), base.port()),
                    source == null ? null : HostPort.parseHost("--source", source),
                    api.bootstrap.access().isSecure(),
                    perAddress);
        }

        DoorReport report() {
            return api.call(node -> node.door(""));
        }
    }

    @Command(
            name = "config",
            description =
                    "Print HAProxy's configuration for the nodes that there are now, for an HAProxy that you run yourself.",
            footer = "%nExample:%n  quire door config -b quire1.example.com:9092 > /etc/haproxy/quire.cfg")
    static final class Config implements Runnable {
        @Mixin
        DoorOptions door;

        @Override
        public void run() {
            System.out.print(door.config().standaloneText(door.report().nodes()));
        }
    }

    @Command(
            name = "run",
            description =
                    "Run HAProxy in the foreground, and keep it right as nodes come and go, without dropping clients.",
            footer =
                    "%nExample:%n  quire door run --dir /var/lib/quire-door --client-config door.properties \\%n    -b quire1.example.com:9092,quire2.example.com:9092")
    static final class Run implements Callable<Integer> {
        private static final Duration STEP = Duration.ofMillis(100);
        private static final Duration PATIENCE_FOR_PORTS = Duration.ofSeconds(10);
        private static final int HIGHEST_PORT = 65_535;

        /** Fewer come with every reload. */
        private static final int FAILURES_TO_REPORT = 50;

        @Option(
                names = "--dir",
                paramLabel = "DIR",
                required = true,
                description =
                        "Where it keeps the configuration, and the list of nodes with which it starts if no controller answers.")
        Path dir;

        @Mixin
        DoorOptions door;

        @Override
        public Integer call() throws IOException, InterruptedException {
            HaproxyConfig config = door.config();
            var _ = Haproxy.program();
            Files.createDirectories(dir);
            try (var lock = FileChannel.open(file("lock"), StandardOpenOption.CREATE, StandardOpenOption.WRITE)) {
                if (lock.tryLock() == null) {
                    throw new CommandFailure("another door is running in " + dir);
                }
                return run(config);
            }
        }

        private int run(HaproxyConfig config) throws IOException, InterruptedException {
            var cluster =
                    new ClusterWatch(door.api.bootstrap.addresses(), door.api.bootstrap::rereadAccess, firstReport());
            cluster.start();
            List<DoorReport.Node> nodes = cluster.resolvedNodes().stream()
                    .filter(node -> config.addressOf(node).port() <= HIGHEST_PORT)
                    .toList();
            takePorts(config, nodes);
            String text = config.text(nodes);
            try (var haproxy = new Haproxy(file("cfg"), text)) {
                Runtime.getRuntime().addShutdownHook(new Thread(haproxy::close));
                Files.writeString(file("pid"), haproxy.master().pid() + "\n");
                keep(new DoorKeeper(config, cluster, haproxy, text), cluster, haproxy.master());
                throw new CommandFailure(
                        "HAProxy exited with " + haproxy.master().exitValue());
            }
        }

        private void takePorts(HaproxyConfig config, List<DoorReport.Node> nodes) throws IOException {
            String pid =
                    Files.exists(file("pid")) ? Files.readString(file("pid")).strip() : "";
            if (pid.matches("\\d{1,18}")) {
                Haproxy.endLeftOver(Long.parseLong(pid), file("cfg"));
            }
            for (DoorReport.Node node : nodes) {
                if (!Poll.until(
                        PATIENCE_FOR_PORTS,
                        () -> Reloader.obstacleTo(node, config).isEmpty())) {
                    throw new CommandFailure(Reloader.obstacleTo(node, config).orElse("a port was busy; try again"));
                }
            }
        }

        private void keep(DoorKeeper keeper, ClusterWatch cluster, Process master) throws InterruptedException {
            Logger log = LoggerFactory.getLogger(DoorCommand.class);
            String saved = "";
            int failures = 0;
            while (!master.waitFor(STEP)) {
                try {
                    keeper.step();
                    DoorReport report = cluster.latest();
                    if (!report.digest().equals(saved)) {
                        Files.move(
                                Files.write(
                                        file("new"),
                                        Json.write(report),
                                        StandardOpenOption.CREATE,
                                        StandardOpenOption.TRUNCATE_EXISTING,
                                        StandardOpenOption.SYNC),
                                file("json"),
                                StandardCopyOption.ATOMIC_MOVE);
                        saved = report.digest();
                    }
                    failures = 0;
                } catch (IOException e) {
                    if (++failures == FAILURES_TO_REPORT) {
                        log.warn("The door may be out of step with the cluster: {}", e.toString());
                    }
                }
            }
        }

        /** Nodes serve without a quorum of controllers, so the door must start without one. A wrong login is reported. */
        private DoorReport firstReport() throws IOException {
            try {
                return door.report();
            } catch (CommandFailure | ApiException e) {
                boolean isRefusal = e instanceof ApiException refusal && refusal.status() != ApiException.UNAVAILABLE;
                if (isRefusal || !Files.exists(file("json"))) {
                    throw e;
                }
                System.err.println("Starting with the nodes last seen, since " + e.getMessage());
                return Json.read(Files.readAllBytes(file("json")), DoorReport.class);
            }
        }

        private Path file(String extension) {
            return dir.resolve("front-door." + extension);
        }
    }
}
