package quire.system.faults;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;
import static quire.system.faults.FaultKind.*;
import static quire.system.faults.FaultKind.BUCKET_DOWN;
import static quire.system.faults.FaultKind.BUCKET_GARBLES;
import static quire.system.faults.FaultKind.BUCKET_HANGS;
import static quire.system.faults.FaultKind.EMPTY_DISK_WHILE_BUCKET_IS_DOWN;
import static quire.system.faults.FaultKind.KILL_WHILE_BUCKET_HANGS;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.Semaphore;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;
import quire.system.Directories;
import quire.system.Distribution;
import quire.system.Processes;
import quire.system.recorder.LibrdkafkaWriter;

/** Every kind of fault, once, on five nodes under load. Each case is a short run of {@code bin/faults}. */
@Tag("real-disk")
@Tag("cores:4")
class FaultTest {
    private static final int NODES = 5;
    private static final int CORES_PER_CLUSTER = 6;
    private static final Duration CAMPAIGN_LIMIT = Duration.ofMinutes(20);
    private static final Semaphore CLUSTERS =
            new Semaphore(Math.max(1, Runtime.getRuntime().availableProcessors() / CORES_PER_CLUSTER), true);

    /** Kinds that need the same equipment share a cluster, to save starting one for each. */
    enum Case {
        KILLS(KILL, KILL_AND_RESTART_AT_ONCE, SIGTERM, KILL_ALL, KILL_ALL_ONE_STAYS_DOWN, ROLLING_KILLS),
        PAUSES(SHORT_PAUSE, LONG_PAUSE, MINUTE_PAUSE),
        STRAGGLING(STRAGGLER),
        ISOLATION(ISOLATE, ISOLATE_FROM_PEERS, DEAF, MUTE),
        PARTIAL_CUTS(ONE_WAY_CUT, ONE_WAY_DIALLING, TWO_NODE_CUT, OVERLAPPING),
        HALF_REACHABLE(UNDIALLABLE, UNDIALLABLE_NEWCOMER, CONTROLLER_PORT_CUT),
        CATCHING_UP(RETURN_CUT_OFF),
        OLD_DISKS(OLD_DISK, OLD_DISK_COPIED_LIVE, OLD_DISK_STARTS_FIRST, OLD_DISK_MEETS_LAGGARD),
        EMPTY_DISKS(EMPTY_DISK, EMPTY_DISK_STARTS_FIRST),
        DAMAGED_FILES(FLIPPED_BYTES, FLIPPED_BYTES_WHILE_RUNNING, TRUNCATED_FILES),
        BAD_FLUSHES(SLOW_DISK, FAILED_FLUSH),
        FULL_DISKS(FULL_DISK),
        POWER_CUTS(POWER_CUT, POWER_CUT_ALL, POWER_CUT_ALL_MID_FLUSH),
        ONE_FLUSHED_COPY(POWER_CUT_ALL_ONE_DISK_LOST),
        COPIED_DISKS(POWER_CUT_ALL_AFTER_COPY),
        UPKEEP(MAINTENANCE, REPLACE_CONTROLLER),
        RESIZING(GROW_AND_SHRINK, DECOMMISSION, GONE_FOR_GOOD),
        MOVES_AND_PROCESSES(KILL_MID_MOVE, PAUSE_MID_MOVE, OLD_DISK_MID_MOVE),
        MOVES_AND_EQUIPMENT(ISOLATE_MID_MOVE, CUT_MID_MOVE, POWER_CUT_MID_MOVE, POWER_CUT_ALL_MID_MOVE),
        FAILING_BUCKET(KILL_WHILE_BUCKET_HANGS, EMPTY_DISK_WHILE_BUCKET_IS_DOWN);

        final List<FaultKind> kinds;

        Case(FaultKind... kinds) {
            this.kinds = List.of(kinds);
        }
    }

    private static final List<FaultKind> AT_THE_CONTROLLER = List.of(REFUSAL_HEARD_LATE, PEER_PORT_CUT);

    /** These run only in {@code bin/faults}. The split stalls writes for 8 s of the 10 allowed, and all take time. BucketTest has the bucket's three. */
    private static final List<FaultKind> BY_HAND = List.of(
            MINORITY_SPLIT,
            READ_ERRORS,
            READ_ERRORS_EVERYWHERE,
            FAULTS_IN_A_BACKLOG,
            BUCKET_DOWN,
            BUCKET_HANGS,
            BUCKET_GARBLES);

    @Test
    void everyKindOfFaultIsInSomeCase() {
        assertThat(Stream.concat(
                        Stream.of(Case.values()).flatMap(each -> each.kinds.stream()),
                        Stream.of(AT_THE_CONTROLLER, BY_HAND, List.of(MACHINE_LOST))
                                .flatMap(List::stream)))
                .containsExactlyInAnyOrder(FaultKind.values());
    }

    @ParameterizedTest
    @EnumSource
    @Execution(ExecutionMode.CONCURRENT)
    void promisesHoldThrough(Case faults) throws IOException {
        // Two rounds of the kinds that strike a move bring up each of its steps with each victim.
        int rounds = faults.kinds.getFirst().strikesAMove() ? 2 : 1;
        assertPromisesHold(faults.kinds, "--seed", "1", "--faults", "" + rounds * faults.kinds.size());
    }

    /** This seed slows each flush to 0.3 s, then twice to 2 s, and then hangs them. */
    @Test
    @Execution(ExecutionMode.CONCURRENT)
    void aSlowDiskUnderTheControllersLeaderDoesNotSlowItsOwnFailover() throws IOException {
        assertPromisesHold(List.of(SLOW_DISK), "--seed", "2", "--aims", "CONTROLLER", "--faults", "4");
    }

    @Test
    @Execution(ExecutionMode.CONCURRENT)
    void promisesHoldThroughALateRefusalAndACutOfTheControllersPeerPort() throws IOException {
        assertPromisesHold(AT_THE_CONTROLLER, "--seed", "1", "--aims", "CONTROLLER");
    }

    @Test
    @Tag("cores:6")
    @Execution(ExecutionMode.CONCURRENT)
    void promisesHoldThroughTheLossOfTheActiveControllersMachine() throws IOException {
        String machines = "--nodes 6 --nodes-per-machine 2 --replace-controllers --aims CONTROLLER";
        String load = "--partitions 30 --hot-rate 100 --no-moves --seed 1";
        assertCampaignPasses(List.of(MACHINE_LOST), List.of((machines + " " + load).split(" ")));
    }

    /** This seed begins with a minute's pause of the controllers' leader, whose place the fourth node must take. */
    @Test
    @Tag("cores:10")
    @Execution(ExecutionMode.CONCURRENT)
    void promisesHoldWithAllFeaturesOnTheSamePartitions() throws IOException {
        List<FaultKind> kinds = List.of(
                MINUTE_PAUSE,
                KILL,
                SIGTERM,
                ISOLATE_FROM_PEERS,
                KILL_ALL,
                EMPTY_DISK,
                KILL_MID_MOVE,
                KILL_WHILE_BUCKET_HANGS);
        assumeTrue(LibrdkafkaWriter.isInstalled(), "it needs librdkafka for Python");
        String features = "--together --bucket --racks --librdkafka --replace-controllers";
        String size = "--nodes 4 --set journals=20 --partitions 10 --hot-rate 100 --no-groups";

        String report = assertCampaignPasses(kinds, List.of((features + " " + size + " --seed 5").split(" ")));

        // It may have given the place back, since it shares its rack with the first.
        assertThat(report).containsPattern("The controllers are now nodes \\[.*4]");
    }

    @Test
    @Execution(ExecutionMode.CONCURRENT)
    void sqsKeepsItsPromisesOnMovingQueues() throws IOException {
        String options = "--sqs --nodes 3 --partitions 10 --hot-rate 50 --no-groups --seed 1";
        assertThat(assertCampaignPasses(
                        List.of(KILL, SIGTERM, LONG_PAUSE, ISOLATE_FROM_PEERS), List.of(options.split(" "))))
                .contains("SQS sends confirmed");
    }

    /** Fails, and isn't skipped, if HAProxy or a client is missing. */
    @ParameterizedTest
    @ValueSource(strings = {"plain", "tls"})
    @Execution(ExecutionMode.CONCURRENT)
    void throughAFrontDoorDefaultProducersWriteAgainWithinTenSeconds(String transport) throws IOException {
        assumePossible(List.of(ISOLATE));
        Distribution.build();
        Path home = Directories.temporary("quire-front-door");
        System.out.print(assertPasses(
                Sandbox.launch(FrontDoorDrill.class, List.of(home.toString(), transport))
                        .redirectError(home.resolve("clients.log").toFile()),
                home));
    }

    private static void assumePossible(List<FaultKind> kinds) {
        Set<Equipment> available = Equipment.available(Sandbox.isPermitted());
        available.addAll(Set.of(Equipment.BUCKET, Equipment.MACHINES));
        for (FaultKind kind : kinds) {
            Optional<String> obstacle = kind.obstacle(available, NODES);
            obstacle.ifPresent(why -> System.err.println("Skipping " + kinds + ": " + why));
            assumeTrue(obstacle.isEmpty(), obstacle.orElse(""));
        }
    }

    private static void assertPromisesHold(List<FaultKind> kinds, String... options) throws IOException {
        List<String> arguments = new ArrayList<>(List.of(options));
        arguments.addAll(List.of("--nodes", "" + NODES));

        if (kinds.contains(KILL_WHILE_BUCKET_HANGS)) {
            arguments.addAll(List.of("--bucket", "--no-moves"));
        }
        if (kinds.contains(GONE_FOR_GOOD)) {
            arguments.addAll(List.of("--set", "rebuild.grace.seconds=5"));
        }
        assertCampaignPasses(kinds, arguments);
    }

    /** Returns its report. */
    private static String assertCampaignPasses(List<FaultKind> kinds, List<String> options) throws IOException {
        assumePossible(kinds);
        Path home = Directories.temporary("quire-faults");
        String names = kinds.stream().map(FaultKind::name).collect(Collectors.joining(","));
        List<String> arguments = new ArrayList<>(options);
        arguments.addAll(List.of("--kinds", names, "--dir", home.toString()));
        return assertPasses(FaultsCommand.sandboxed(arguments, home), home);
    }

    /** Returns what it printed. */
    private static String assertPasses(ProcessBuilder sandboxed, Path home) throws IOException {
        Path report = home.resolve("report.txt");
        int exitCode;
        CLUSTERS.acquireUninterruptibly();
        try {
            Process campaign = Processes.start(sandboxed.redirectOutput(report.toFile()));
            exitCode = Processes.awaitExit(campaign, CAMPAIGN_LIMIT, "the campaign in " + home);
        } finally {
            CLUSTERS.release();
            Directories.delete(home.resolve(Testbed.FOLDER));
        }

        String printed = Files.readString(report);
        assertThat(exitCode)
                .withFailMessage("%s%nThe history and the logs are in %s", printed, home)
                .isZero();
        Directories.delete(home);
        return printed;
    }
}
