package quire.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

@EnabledOnOs(
        value = OS.LINUX,
        architectures = {"amd64", "aarch64"})
class SchedulerHintsTest {
    /** In a thread's stat file, from 0. */
    private static final int POLICY_FIELD = 40;

    @ParameterizedTest
    @CsvSource({"storage-0, 3", "engine-1-1, 0", "controller, 0"})
    void onlyBackgroundThreadsGetTheBatchPolicy(String name, int policy) throws Exception {
        assumeTrue(policyOfThisThread() == 0, "the tests run under the usual policy");
        assumeTrue(
                new ProcessBuilder("sh", "-c", "chrt --batch 0 true").start().waitFor() == 0,
                "this kernel lets a process choose its policy");
        var advised = new FutureTask<>(() -> {
            new SchedulerHints().giveToNewThreads();
            return policyOfThisThread();
        });

        Thread.ofPlatform().name(name).start(advised);

        assertThat(advised.get()).isEqualTo(policy);
    }

    private static int policyOfThisThread() throws IOException {
        String stat = Files.readString(Path.of("/proc/thread-self/stat")).replaceFirst("\\(.*\\)", "name");
        return Integer.parseInt(stat.split(" ", -1)[POLICY_FIELD]);
    }
}
