package quire.testrunner;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executors;
import java.util.stream.Collectors;

/** One run of {@code bin/test}, which has checked the options and compiled everything, and describes the arguments. */
final class TestRun {
    private static final int EXIT_USAGE = 2;
    private static final int CORES_FOR_EACH_IDLE_ONE = 8;

    private final Path root = Path.of("").toAbsolutePath();
    private final Path output = root.resolve("target/test-run");
    private final Path durationsFile = root.resolve("quire-test-runner/durations.tsv");
    private final Map<TestModule, List<TestClass>> tests = new LinkedHashMap<>();
    private final Selection selection;
    private final boolean record;

    private TestRun(List<String> arguments) {
        List<String> filters =
                arguments.stream().filter(word -> !word.startsWith("-")).toList();
        selection = new Selection(filters, arguments.contains("--quick"));
        record = arguments.contains("--record");
    }

    static void main(String[] arguments) throws Exception {
        try (Cores cores = Cores.ofThisProcess()) {
            System.exit(new TestRun(List.of(arguments)).run(cores));
        }
    }

    private int run(Cores cores) throws IOException, InterruptedException, ExecutionException {
        discover();
        Durations durations = Durations.read(durationsFile);
        List<Job> jobs = plan(durations, cores.count(), selection);
        for (String filter : selection.filters()) {
            if (plan(durations, cores.count(), new Selection(List.of(filter), selection.quick()))
                    .isEmpty()) {
                System.err.println("bin/test: no " + (selection.quick() ? "quick " : "") + "test matches " + filter);
                return EXIT_USAGE;
            }
        }
        if (jobs.stream().anyMatch(job -> job.is(TestModule.Kind.CLUSTERS)) && !buildDistribution()) {
            return 1;
        }

        var machine = new Machine(cores.count());
        System.out.printf(
                "Running %d jobs on %d cores: %s. Logs are in %s%n", jobs.size(), cores.count(), machine, output);
        var report = new Report(System.out, jobs.size());
        var starter = new JobStarter(root, Files.createDirectories(output), cores.count(), machine);
        // Such a job's duration says little.
        int jobsInIdleTime = record || !machine.canUseIdleTime() ? 0 : cores.count() / CORES_FOR_EACH_IDLE_ONE;
        new Scheduler(cores, starter, report, jobsInIdleTime).run(jobs);

        Durations updated = durations.updatedBy(report.results(), classNames());
        updated.write(record ? durationsFile : output.resolve("durations.tsv"));
        return report.finish(output.resolve("results.tsv")) ? 0 : 1;
    }

    private void discover() throws InterruptedException, ExecutionException {
        List<TestModule> modules = TestModule.allOf(root);
        try (var threads = Executors.newVirtualThreadPerTaskExecutor()) {
            var found = threads.invokeAll(modules.stream()
                    .map(module -> (Callable<List<TestClass>>) module::discover)
                    .toList());
            for (int i = 0; i < modules.size(); i++) {
                tests.put(modules.get(i), found.get(i).get());
            }
        }
    }

    private List<Job> plan(Durations durations, int cores, Selection chosen) {
        List<Job> jobs = new ArrayList<>();
        tests.forEach((module, classes) -> jobs.addAll(new Planner(module, durations, chosen, cores).plan(classes)));
        var analysis = new Job.Analysis();
        if (chosen.includes(analysis)) {
            jobs.add(analysis);
        }
        return jobs;
    }

    private boolean buildDistribution() throws IOException, InterruptedException {
        var build = new ProcessBuilder(root.resolve("bin/build").toString(), "--if-stale");
        return build.inheritIO().start().waitFor() == 0;
    }

    private Set<String> classNames() {
        return tests.values().stream()
                .flatMap(List::stream)
                .map(TestClass::name)
                .collect(Collectors.toSet());
    }
}
