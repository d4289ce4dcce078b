package quire.system.faults;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import quire.system.Directories;
import quire.system.Distribution;
import quire.system.Processes;
import quire.system.TestCluster;
import quire.system.checker.CheckReport;
import quire.system.checker.Checker;
import quire.system.history.History;
import quire.system.recorder.RecordedWorkload;
import quire.system.recorder.Recorder;

/** {@code bin/faults}. Exits with 0 if every promise was kept, and otherwise with 1. */
@Command(
        name = "faults",
        mixinStandardHelpOptions = true,
        showDefaultValues = true,
        description = "Runs a local cluster under load, injects faults, and checks what the clients saw.")
public final class FaultsCommand implements Callable<Integer> {
    @Option(names = "--nodes", description = "Nodes; the first five are controllers, or three if there are fewer.")
    int nodes = 5;

    @Option(names = "--faults", description = "How many faults to inject; 0 means one of each kind.")
    int faults;

    @Option(
            names = "--seed",
            description = "Decides the faults, their aims and their lengths; not the threads' timing.")
    long seed = 1;

    @Option(
            names = "--kinds",
            split = ",",
            description =
                    "Kinds of fault to choose from. Without it, --faults chooses among those up to POWER_CUT_ALL_MID_MOVE.")
    List<FaultKind> kinds = List.of(FaultKind.values());

    @Option(names = "--aims", split = ",", description = "Roles to aim at.")
    List<Aim> aims = List.of(Aim.values());

    @Option(names = "--set", description = "A setting for every node, as key=value.")
    Map<String, String> settings = Map.of();

    @Option(
            names = "--bucket",
            description = "Give the cluster a bucket, to which messages go within seconds, and add its faults.")
    boolean bucket;

    /** It is off because some kinds of fault aim at the founders, and spare a majority of them. */
    @Option(
            names = "--replace-controllers",
            description =
                    "Start with three controllers, and let other nodes take the place of absent ones, as by default.")
    boolean replacesControllers;

    @Option(
            names = "--nodes-per-machine",
            description =
                    "Give so many nodes one address, and add the loss of a machine. It rules out the network's faults, and needs"
                            + " --replace-controllers and three machines.")
    int nodesPerMachine = 1;

    @Option(names = "--heap", description = "Each node's heap.")
    String heap = "512m";

    @Option(names = "--dir", description = "An empty directory for the history and the logs.")
    @Nullable
    Path directory;

    @Option(names = "--launched", hidden = true)
    boolean launched;

    @Mixin
    RecordedWorkload workload;

    @CommandLine.Spec
    CommandLine.Model.CommandSpec spec;

    public static void main(String[] arguments) {
        System.exit(new CommandLine(new FaultsCommand())
                .setCaseInsensitiveEnumValuesAllowed(true)
                .execute(arguments));
    }

    @Override
    public Integer call() throws IOException, InterruptedException {
        if (nodesPerMachine > 1 && !(replacesControllers && nodes > 2 * nodesPerMachine)) {
            throw new CommandLine.ParameterException(
                    spec.commandLine(),
                    "--nodes-per-machine needs --replace-controllers, and nodes for three machines");
        }
        Path home = home();
        return launched ? campaign(home) : launch(home);
    }

    private Path home() throws IOException {
        return Files.createDirectories(
                (directory == null ? Directories.temporary("quire-faults") : directory).toAbsolutePath());
    }

    @Command(name = "record", description = "Only loads a running cluster and records; inject faults from outside.")
    int record(
            @Option(names = "--bootstrap", required = true) String bootstrap,
            @Option(names = "--seconds", required = true) int seconds,
            @Mixin RecordedWorkload load,
            @Parameters(paramLabel = "HISTORY") Path file)
            throws IOException, InterruptedException {
        try (var history = new History(file);
                var recorder = new Recorder(bootstrap, load, history)) {
            System.out.println("Recording for " + seconds + " s");
            Thread.sleep(Duration.ofSeconds(seconds));
            recorder.finish();
        }
        return 0;
    }

    @Command(
            name = "housekeeping",
            description =
                    "Injects no fault. Checks default kafkajs and librdkafka through heating, overload, growth and cooling.")
    int housekeeping(@Option(names = "--launcher", description = "Another build's bin/quire.") @Nullable Path launcher)
            throws IOException {
        if (launcher != null) {
            Distribution.useLauncher(launcher.toAbsolutePath());
        }
        Path home = home();
        List<String> wrong = new HousekeepingDrill(home).run();
        wrong.forEach(line -> System.out.println("WRONG: " + line));
        System.out.println(
                wrong.isEmpty()
                        ? "Every message was confirmed, and is stored once and in order"
                        : "The logs are in " + home);
        return wrong.isEmpty() ? 0 : 1;
    }

    @Command(name = "check", description = "Only checks a recorded history.")
    int check(@Parameters(paramLabel = "HISTORY") Path file) throws IOException {
        CheckReport report = Checker.check(History.read(file));
        System.out.println(report);
        return report.broken().isEmpty() ? 0 : 1;
    }

    private int launch(Path home) throws InterruptedException {
        List<String> arguments =
                new ArrayList<>(spec.commandLine().getParseResult().originalArgs());
        if (directory == null) {
            arguments.addAll(List.of("--dir", home.toString()));
        }
        System.out.println("The history and the logs are in " + home);
        int exitCode = Processes.start(sandboxed(arguments, home).redirectOutput(ProcessBuilder.Redirect.INHERIT))
                .waitFor();
        Directories.delete(home.resolve(Testbed.FOLDER));
        return exitCode;
    }

    /** The campaign that these arguments describe, which must name {@code home} as its directory. */
    static ProcessBuilder sandboxed(List<String> arguments, Path home) {
        // Building needs the network, which the sandbox hasn't.
        Distribution.build();
        if (arguments.contains("--bucket")) {
            Processes.run(Distribution.checkout().resolve("bin/s3-server").toString(), "--fetch")
                    .checked();
        }

        return Sandbox.launch(
                        FaultsCommand.class,
                        Stream.concat(Stream.of("--launched"), arguments.stream())
                                .toList())
                .redirectError(home.resolve("campaign.log").toFile());
    }

    private int campaign(Path home) throws IOException, InterruptedException {
        int controllers = nodes >= 5 && !replacesControllers ? 5 : 3;
        Set<Equipment> available = Equipment.available(Sandbox.isInside());
        if (bucket) {
            available.add(Equipment.BUCKET);
        }
        if (nodesPerMachine > 1) {
            available.add(Equipment.MACHINES);
            available.remove(Equipment.NETWORK);
        }
        List<FaultKind> possible = new ArrayList<>();
        for (FaultKind kind : kinds) {
            if (kind.strikesAMove() && workload.noMoves) {
                continue;
            }
            kind.obstacle(available, controllers)
                    .ifPresentOrElse(why -> System.out.println("Skipped: " + why), () -> possible.add(kind));
        }
        if (possible.isEmpty()) {
            return 1;
        }
        Set<Equipment> needed = Stream.concat(
                        possible.stream().flatMap(kind -> kind.needs.stream()),
                        bucket ? Stream.of(Equipment.BUCKET) : Stream.empty())
                .collect(Collectors.toSet());
        boolean named = spec.commandLine().getParseResult().hasMatchedOption("--kinds");
        List<FaultKind> deck =
                possible.stream().filter(kind -> named || kind.isInFirstDeck()).toList();
        List<FaultKind> afterwards = possible.stream()
                .filter(kind -> faults == 0 && !deck.contains(kind))
                .toList();
        TestCluster cluster =
                TestCluster.ofNodes(nodes).controllers(controllers).javaOptions("-Xmx" + heap);
        if (!replacesControllers) {
            cluster.set("controller.replace.seconds", 0);
        }
        settings.forEach(cluster::set);
        if (workload.racks) {
            cluster.inThreeRacks();
        }
        Path file = home.resolve("history.jsonl");
        try (var testbed = new Testbed(cluster, home, needed);
                var history = new History(file)) {
            if (nodesPerMachine > 1) {
                testbed.shareMachines(nodesPerMachine);
            }
            testbed.start();
            try (var _ = new CpuWatch(cluster, history);
                    var recorder = new Recorder(cluster.bootstrap(), workload, history)) {
                new Campaign(testbed, history, recorder, seed)
                        .run(deck, aims, faults == 0 ? deck.size() : faults, afterwards);
                recorder.finish();
            }
            if (replacesControllers) {
                cluster.nodes().stream()
                        .flatMap(node -> node.log().lines())
                        .filter(line -> line.contains("The controllers are now"))
                        .sorted()
                        .forEach(System.out::println);
            }
        } catch (RuntimeException | AssertionError e) {
            e.printStackTrace(System.out);
            return 1;
        }
        return check(file);
    }
}
