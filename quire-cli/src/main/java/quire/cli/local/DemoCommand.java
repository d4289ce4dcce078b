package quire.cli.local;

import com.sun.management.OperatingSystemMXBean;
import java.io.IOException;
import java.io.PrintStream;
import java.io.UncheckedIOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import quire.bench.Bench;
import quire.bench.BenchOptions;
import quire.bench.report.BenchReport;
import quire.bench.wire.BenchException;
import quire.cli.support.CommandFailure;
import quire.http.client.HttpAccess;

@Command(
        name = "demo",
        description =
                "Start a local cluster, load 150,000 partitions, kill a node, bring it back, verify every message, and clean up.",
        footer = "%nExample:%n  quire demo --nodes 5 --rate 2000")
public final class DemoCommand implements Callable<Integer> {
    private static final long BYTES_PER_NODE = 2L << 30;
    private static final int CORES_PER_NODE = 3;
    private static final int MESSAGES_A_SECOND_PER_CORE = 500;

    private final int cores = Runtime.getRuntime().availableProcessors();

    @Option(names = "--nodes", paramLabel = "N", description = "Default: 3 to 30, by this machine's cores and memory.")
    int nodes = Math.clamp(Math.min(cores / CORES_PER_NODE, memoryBytes() / BYTES_PER_NODE), 3, 30);

    @Option(names = "--partitions", paramLabel = "N", description = "Default: ${DEFAULT-VALUE}.")
    int partitions = 150_000;

    @Option(
            names = "--rate",
            paramLabel = "MSGS/S",
            description = "Default: " + MESSAGES_A_SECOND_PER_CORE + " for each core, up to 40 cores.")
    int rate = Math.min(cores, 40) * MESSAGES_A_SECOND_PER_CORE;

    @Option(names = "--json", description = "Print the load generator's report as JSON, and all else to stderr.")
    boolean json;

    private static long memoryBytes() {
        return ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class).getTotalMemorySize();
    }

    @Override
    public Integer call() throws IOException {
        PrintStream narration = json ? System.err : System.out;
        Path dir = Files.createTempDirectory("quire-demo-");
        // A hook rather than a finally block, so that Ctrl-C cleans up too.
        Runtime.getRuntime().addShutdownHook(new Thread(() -> cleanUp(dir)));
        narration.printf("Starting %d nodes in %s%n", nodes, dir);
        try (var cluster = LocalCluster.start(LocalLayout.onFreePorts(dir, nodes))) {
            // Not node 1's, which is killed.
            narration.println(
                    "Watch it at " + HttpAccess.OPEN.urlOf(cluster.layout().address(2)));
            var script = new DemoScript(cluster, narration);
            BenchReport report = Bench.run(
                    BenchOptions.parse(
                            "--bootstrap=" + cluster.bootstrap(),
                            "--partitions=" + partitions,
                            "--rate=" + rate,
                            "--touch-all",
                            "--warmup=5s",
                            "--duration=" + DemoScript.SECONDS),
                    script);
            narration.println();
            narration.println(script.summary(report));
            if (json) {
                System.out.println(report.toJson());
            }
            return report.clean() ? 0 : CommandFailure.FAILED;
        } catch (BenchException failure) {
            throw new CommandFailure("the demo's load failed: " + failure.getMessage());
        }
    }

    private static void cleanUp(Path dir) {
        if (LocalLayout.read(dir).isPresent()) {
            LocalCluster.open(dir).close();
        }
        try (var files = Files.walk(dir)) {
            for (Path file : files.sorted(Comparator.reverseOrder()).toList()) {
                Files.deleteIfExists(file);
            }
        } catch (IOException | UncheckedIOException failure) {
            System.err.println("quire: could not delete " + dir + ": " + failure);
        }
    }
}
