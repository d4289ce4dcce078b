package quire.system.queues;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;
import quire.system.Await;
import quire.system.Distribution;
import quire.system.NodeProcess;
import quire.system.Processes;
import quire.system.TestCluster;

/** A command of {@code --exec} never runs beside its message's next delivery. */
@Tag("cores:2")
class StoppedJobsTest {
    private static final Duration LIMIT = Duration.ofSeconds(60);
    private static final int LOCK_SECONDS = 15;

    /** It notes its process's id, and then ignores SIGTERM. */
    private static final String STUBBORN = "trap '' TERM; echo $$ >pid; while :; do sleep 0.1; done";

    @RegisterExtension
    final TestCluster cluster = TestCluster.ofNodes(3).set("journals", 3);

    @TempDir
    Path dir;

    private final List<ProcessHandle> started = new ArrayList<>();

    @AfterEach
    void endProcesses() {
        started.forEach(ProcessHandle::destroyForcibly);
    }

    @Test
    void aCommandIsKilledBeforeItsLockEndsWhileTheClusterIsSilent() throws Exception {
        var _ = startWorker(STUBBORN);
        ProcessHandle command = awaitCommand();

        cluster.nodes().forEach(NodeProcess::pause);

        Await.until("the command has ended", Duration.ofSeconds(LOCK_SECONDS), () -> !command.isAlive());
        cluster.nodes().forEach(NodeProcess::resume);
    }

    @Test
    void aCommandIsKilledBeforeItsMessageComesAgainFromAnotherNode() throws Exception {
        var _ = startWorker(STUBBORN);
        ProcessHandle first = awaitCommand();
        Files.delete(dir.resolve("pid"));
        start("queue", "consume", "jobs", "--exec", STUBBORN);

        cluster.leaderOf("jobs", 0).terminate();

        var _ = awaitCommand();
        assertThat(first.isAlive()).isFalse();
    }

    @Test
    void aStoppedWorkerWaitsForItsCommandAndLeavesItsGroup() throws Exception {
        Process worker = startWorker("trap 'sleep 2; touch tidied; exit 0' TERM; echo $$ >pid; sleep 600 & wait");
        var _ = awaitCommand();

        worker.destroy();
        Processes.awaitExit(worker, LIMIT, "the worker");

        assertThat(dir.resolve("tidied")).exists();
        assertThat(cluster.admin()
                        .describeShareGroups(List.of("jobs"))
                        .all()
                        .get()
                        .values())
                .singleElement()
                .satisfies(group -> assertThat(group.members()).isEmpty());
        assertThat(cluster.quire("queue", "consume", "jobs", "-n", "1").checked())
                .contains("job");
    }

    @Test
    void aStoppedConsumerLeavesItsGroup() throws Exception {
        cluster.createTopic("orders", 1);
        cluster.quireWithInput("order\n", "produce", "orders").checked();
        Process consumer = start("consume", "orders", "-g", "readers");
        Await.until(
                "it has read", LIMIT, () -> Files.readString(dir.resolve("out")).contains("order"));

        consumer.destroy();
        Processes.awaitExit(consumer, LIMIT, "the consumer");

        assertThat(cluster.admin()
                        .describeConsumerGroups(List.of("readers"))
                        .all()
                        .get()
                        .values())
                .singleElement()
                .satisfies(group -> assertThat(group.members()).isEmpty());
    }

    private Process startWorker(String command) {
        cluster.quire("queue", "create", "jobs", "--partitions", "1", "--lock", LOCK_SECONDS + "s")
                .checked();
        cluster.quireWithInput("job\n", "produce", "jobs").checked();
        return start("queue", "consume", "jobs", "--exec", command);
    }

    private Process start(String... arguments) {
        var all = new ArrayList<>(List.of(arguments));
        all.addAll(List.of("-b", cluster.bootstrap()));
        Process process = Processes.start(new ProcessBuilder(Distribution.command(all))
                .directory(dir.toFile())
                .redirectOutput(dir.resolve("out").toFile())
                .redirectError(ProcessBuilder.Redirect.INHERIT));
        started.add(process.toHandle());
        return process;
    }

    private ProcessHandle awaitCommand() throws IOException {
        Path file = dir.resolve("pid");
        Await.until("the command runs", LIMIT, () -> Files.exists(file) && Files.size(file) > 0);
        ProcessHandle command =
                ProcessHandle.of(Long.parseLong(Files.readString(file).strip())).orElseThrow();
        started.add(command);
        return command;
    }
}
