package quire.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.StringJoiner;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import quire.node.SchedulerHints.Cores;

@EnabledOnOs(
        value = OS.LINUX,
        architectures = {"amd64", "aarch64"})
class SchedulerHintsTest {
    /** In a thread's stat file, from 0. */
    private static final int POLICY_FIELD = 40;

    private static final int NICENESS_FIELD = 18;

    @ParameterizedTest
    @CsvSource({"storage-0, 3", "engine-1-1, 0", "controller, 0"})
    void onlyBackgroundThreadsGetTheBatchPolicy(String name, int policy) throws Exception {
        assumeTrue(policyOfThisThread() == 0, "the tests run under the usual policy");
        assumeTrue(
                new ProcessBuilder("sh", "-c", "chrt --batch 0 true").start().waitFor() == 0,
                "this kernel lets a process choose its policy");
        var advised = new FutureTask<>(() -> {
            new SchedulerHints(Cores.SHARED).giveToNewThreads();
            return policyOfThisThread();
        });

        Thread.ofPlatform().name(name).start(advised);

        assertThat(advised.get()).isEqualTo(policy);
    }

    /** It runs in a JVM of its own, since the advice goes to all of a process's threads and can't be taken back. */
    @ParameterizedTest
    @CsvSource({"OWN, 0/0 4/0 10/0 0/0", "SHARED, 0/0 0/0 0/0 0/0", "CROWDED, 0/3 0/3 0/0 0/0"})
    void otherThreadsMakeWayForTheEngineOnlyOnANodesOwnCores(Cores cores, String nicenessesAndPolicies)
            throws Exception {
        assumeTrue(
                policyOfThisThread() == 0 && fieldOfThisThread(NICENESS_FIELD) <= 9,
                "the tests run at a usual priority");
        Process child = new ProcessBuilder(
                        ProcessHandle.current().info().command().orElseThrow(),
                        "--enable-native-access=ALL-UNNAMED",
                        "-cp",
                        System.getProperty("java.class.path"),
                        SchedulerHintsTest.class.getName(),
                        cores.name())
                .redirectError(ProcessBuilder.Redirect.INHERIT)
                .start();

        assertThat(child.inputReader().readLine()).isEqualTo(nicenessesAndPolicies);
    }

    public static void main(String[] arguments) throws Exception {
        int usual = fieldOfThisThread(NICENESS_FIELD);
        var nicer = new StringJoiner(" ");
        for (String name : List.of("engine-1-1", "kafka-1-1", "bucket-1-1", "controller")) {
            var advised = new FutureTask<>(() -> {
                new SchedulerHints(Cores.valueOf(arguments[0])).giveToNewThreads();
                return (fieldOfThisThread(NICENESS_FIELD) - usual) + "/" + policyOfThisThread();
            });
            Thread.ofPlatform().name(name).start(advised);
            nicer.add(advised.get());
        }
        System.out.println(nicer);
    }

    private static int policyOfThisThread() throws IOException {
        return fieldOfThisThread(POLICY_FIELD);
    }

    private static int fieldOfThisThread(int field) throws IOException {
        String stat = Files.readString(Path.of("/proc/thread-self/stat")).replaceFirst("\\(.*\\)", "name");
        return Integer.parseInt(stat.split(" ", -1)[field]);
    }
}
