package quire.testrunner;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.io.PrintStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;
import quire.testrunner.Result.Status;

/** Prints a line as each job ends, and at the end what was skipped, the failures and the counts. */
final class Report {
    private static final int EXCERPT_LINES = 60;

    private final PrintStream out;
    private final int jobs;
    private final long startedNanos = System.nanoTime();
    private final List<Result> results = new ArrayList<>();
    private final List<String> failures = new ArrayList<>();
    private int ended;
    private double coreSeconds;
    private boolean saidWaiting;

    Report(PrintStream out, int jobs) {
        this.out = out;
        this.jobs = jobs;
    }

    void waitingForCores() {
        if (!saidWaiting) {
            out.println("Waiting for cores that another bin/test is using.");
            saidWaiting = true;
        }
    }

    void add(RunningJob job, List<Result> itsResults) throws IOException {
        results.addAll(itsResults);
        coreSeconds += job.seconds() * job.cores.size();
        List<Result> failed = itsResults.stream()
                .filter(result -> result.status() == Status.FAILED)
                .toList();
        out.printf(
                "%3d/%d %-6s %4.0f s x %d  %s%n",
                ++ended, jobs, failed.isEmpty() ? "ok" : "FAILED", job.seconds(), job.cores.size(), job.job.name());
        if (!failed.isEmpty()) {
            String text = failed.stream()
                            .map(result -> "FAILED " + result.key() + "\n    " + result.detail() + "\n")
                            .collect(Collectors.joining())
                    + "    log: " + job.files.log() + "\n    temporary files: " + job.files.scratch();
            failures.add(text);
            out.println(text);
            excerpt(job.files.log()).forEach(line -> out.println("    | " + line));
        }
    }

    List<Result> results() {
        return List.copyOf(results);
    }

    /** Returns whether nothing failed. */
    boolean finish(Path resultsFile) throws IOException {
        Files.write(resultsFile, results.stream().map(Result::line).sorted().toList());
        results.stream()
                .filter(result -> result.status() == Status.SKIPPED)
                .map(result -> "SKIPPED " + result.key() + ": " + result.detail())
                .sorted()
                .forEach(out::println);
        failures.forEach(failure -> out.println("\n" + failure));
        out.printf(
                "%nThe jobs took %.0f s, and %.0f core-minutes. Each test's result is in %s%n",
                (System.nanoTime() - startedNanos) / 1e9, coreSeconds / 60, resultsFile);
        out.printf(
                "%d passed, %d failed, %d skipped%n",
                count(Status.PASSED), count(Status.FAILED), count(Status.SKIPPED) + count(Status.FAILED_AS_EXPECTED));
        return failures.isEmpty();
    }

    private long count(Status status) {
        return results.stream().filter(result -> result.status() == status).count();
    }

    /** From the first failure, or else the end, since CI may keep nothing but this program's output. */
    private static List<String> excerpt(Path log) throws IOException {
        List<String> lines = new String(Files.readAllBytes(log), UTF_8).lines().toList();
        List<String> fromFailure = lines.stream()
                .dropWhile(line -> !line.startsWith(Worker.FAILURE_MARK) && !line.startsWith("[ERROR]"))
                .filter(line -> !line.matches("\\s+at (org\\.junit|java\\.base)\\b.*"))
                .limit(EXCERPT_LINES)
                .toList();
        return fromFailure.isEmpty()
                ? lines.subList(Math.max(0, lines.size() - EXCERPT_LINES), lines.size())
                : fromFailure;
    }
}
