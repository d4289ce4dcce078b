package quire.testrunner;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;

/** Turns jobs into processes. */
final class JobStarter {
    /**
     * Nodes size their event loops and workers by the cores that they see, so pinning alone would test another product.
     * These make them behave as on a large machine. Naming the tiers keeps the launcher from turning one off.
     */
    private static final List<String> AS_ON_A_LARGE_MACHINE = List.of(
            "-XX:ActiveProcessorCount=32",
            "-XX:ParallelGCThreads=4",
            "-XX:CICompilerCount=3",
            "-XX:+TieredCompilation");

    /** On one core the compiler takes its time from the test. These are the flags that the launcher gives to crowded nodes. */
    private static final List<String> LESS_INLINING =
            List.of("-XX:FreqInlineSize=60", "-XX:InlineSmallCode=600", "-XX:MaxInlineLevel=6");

    /** Beyond every limit of the tests' own, which give better messages. */
    private static final Duration BASE_LIMIT = Duration.ofMinutes(15);

    private static final int LIMIT_FACTOR = 5;

    private final Path root;
    private final Path logs;
    private final int allCores;
    private final Machine machine;
    private int started;

    JobStarter(Path root, Path logs, int allCores, Machine machine) {
        this.root = root;
        this.logs = logs;
        this.allCores = allCores;
        this.machine = machine;
    }

    /** @param cores none, for a job that is to run in other jobs' idle time */
    RunningJob start(Job job, List<Integer> cores) throws IOException {
        String stem = "%03d-%s".formatted(++started, job.name().split(" ", 2)[0].replaceAll("\\W+", "-"));
        var files = new RunningJob.JobFiles(
                logs.resolve(stem + ".log"),
                logs.resolve(stem + ".tsv"),
                machine.newScratchFolder(
                        job instanceof Job.Tests tests && tests.needs().realDisk()));
        ProcessBuilder builder = switch (job) {
            case Job.Analysis _ -> analysis();
            case Job.Tests tests -> tests(tests, Math.max(1, cores.size()), files);
        };
        builder.command(machine.pinned(cores, builder.command()));
        long slowSeconds = (long) (LIMIT_FACTOR * job.expectedSeconds() * job.cores() / Math.max(1, cores.size()));
        return new RunningJob(job, cores, builder, files, BASE_LIMIT.plusSeconds(slowSeconds));
    }

    private ProcessBuilder analysis() {
        return new ProcessBuilder(
                        "mvn", "-B", "-ntp", "-T3", "-Dbuild.folder=target/analysis", "test-compile", "spotless:check")
                .directory(root.toFile());
    }

    private ProcessBuilder tests(Job.Tests job, int cores, RunningJob.JobFiles files) throws IOException {
        // On a machine too small to pin anything, everything sees that machine as it is.
        boolean disguised = job.module().kind() != TestModule.Kind.COMPUTATION && cores < allCores;
        List<String> flags = disguised ? AS_ON_A_LARGE_MACHINE : List.of();

        List<String> command = new ArrayList<>(job.module().java());
        command.add("-XX:ActiveProcessorCount=" + cores);
        command.addAll(flags);
        command.addAll(cores == 1 ? LESS_INLINING : List.of());
        // A quarter of the memory each, which is the default, adds up to too much.
        command.addAll(List.of("-Xmx6g", "-XX:+PerfDisableSharedMem", "-Djava.io.tmpdir=" + files.scratch()));
        if (!job.sharesState()) {
            command.add("-Djunit.jupiter.execution.parallel.enabled=false");
        }
        command.addAll(List.of(Worker.class.getName(), files.results().toString()));
        command.addAll(job.selectors());

        var builder = new ProcessBuilder(machine.isolated(command))
                .directory(job.module().directory().toFile());
        builder.environment().put("JAVA_OPTS", String.join(" ", flags));
        // A job's nodes share its few cores, so they must not spend them on compiling.
        builder.environment().put("QUIRE_CORES", "2");
        builder.environment().put("QUIRE_TEST_CORES", "" + cores);
        builder.environment().put("QUIRE_TEST_BUILT", "true");
        builder.environment().put("TMPDIR", files.scratch().toString());
        return builder;
    }
}
