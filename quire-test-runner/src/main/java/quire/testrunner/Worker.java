package quire.testrunner;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.FileOutputStream;
import java.io.IOException;
import java.io.PrintStream;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.junit.platform.engine.TestExecutionResult;
import org.junit.platform.engine.UniqueId;
import org.junit.platform.engine.discovery.DiscoverySelectors;
import org.junit.platform.engine.support.descriptor.ClassSource;
import org.junit.platform.engine.support.descriptor.MethodSource;
import org.junit.platform.launcher.TestExecutionListener;
import org.junit.platform.launcher.TestIdentifier;
import org.junit.platform.launcher.TestPlan;
import org.junit.platform.launcher.core.LauncherDiscoveryRequestBuilder;
import org.junit.platform.launcher.core.LauncherFactory;
import quire.testrunner.Result.Status;

/** Runs one job's tests in this JVM: {@code Worker RESULTS_FILE SELECTOR...}. */
final class Worker implements TestExecutionListener {
    /** Says that every test has reported. Zero wouldn't: the code under test may exit with that. */
    static final int EXIT_FINISHED = 42;

    static final String FAILURE_MARK = "=== FAILED ";

    /** The product's report of one. It fails the next test to end, whatever that test has asserted. */
    private static final String BUG_IN_A_CALLBACK = "UnexpectedFailure";

    private final AtomicReference<@Nullable Throwable> bug = new AtomicReference<>();
    private final TestPlan plan;
    private final Consumer<Result> results;
    private final PrintStream log;
    private final Map<TestIdentifier, Long> startedNanos = new ConcurrentHashMap<>();

    private Worker(TestPlan plan, Consumer<Result> results, PrintStream log) {
        this.plan = plan;
        this.results = results;
        this.log = log;
    }

    static void main(String[] arguments) throws IOException {
        try (var file = new PrintStream(new FileOutputStream(arguments[0]), true, UTF_8)) {
            run(List.of(arguments).subList(1, arguments.length), result -> file.println(result.line()), System.out);
        }
        System.exit(EXIT_FINISHED);
    }

    static void run(List<String> selectors, Consumer<Result> results, PrintStream log) {
        var launcher = LauncherFactory.create();
        TestPlan plan = launcher.discover(LauncherDiscoveryRequestBuilder.request()
                .selectors(selectors.stream()
                        .map(selector -> DiscoverySelectors.parse(selector).orElseThrow())
                        .toList())
                .build());
        var worker = new Worker(plan, results, log);
        Thread.UncaughtExceptionHandler before = Thread.getDefaultUncaughtExceptionHandler();
        Thread.setDefaultUncaughtExceptionHandler(worker::onUncaught);
        launcher.execute(plan, worker);
        Thread.setDefaultUncaughtExceptionHandler(before);
    }

    private void onUncaught(Thread thread, Throwable thrown) {
        log.print("Exception in thread " + thread.getName() + ": ");
        thrown.printStackTrace(log);
        if (thrown.getClass().getSimpleName().equals(BUG_IN_A_CALLBACK)) {
            bug.compareAndSet(null, thrown);
        }
    }

    @Override
    public void executionStarted(TestIdentifier test) {
        startedNanos.put(test, System.nanoTime());
        if (test.isTest()) {
            log.println("=== " + key(test) + " " + test.getDisplayName());
        }
    }

    @Override
    public void executionSkipped(TestIdentifier test, String reason) {
        reportSkipped(test, reason);
    }

    @Override
    public void executionFinished(TestIdentifier test, TestExecutionResult own) {
        TestExecutionResult result =
                own.getStatus() != TestExecutionResult.Status.FAILED && bug.getAndSet(null) instanceof Throwable met
                        ? TestExecutionResult.failed(met)
                        : own;
        double seconds = (System.nanoTime() - startedNanos.getOrDefault(test, System.nanoTime())) / 1e9;
        String detail = result.getThrowable().map(Worker::describe).orElse("");
        switch (result.getStatus()) {
            case FAILED -> {
                log.println(FAILURE_MARK + key(test) + " " + test.getDisplayName());
                result.getThrowable().ifPresent(thrown -> thrown.printStackTrace(log));
                String which = key(test).endsWith("]") ? test.getDisplayName() + ": " : "";
                results.accept(new Result(Status.FAILED, key(test), seconds, which + detail));
            }
            case ABORTED -> {
                if (test.isTest()) {
                    results.accept(new Result(
                            hasFailedAsExpected(result) ? Status.FAILED_AS_EXPECTED : Status.SKIPPED,
                            key(test),
                            seconds,
                            detail));
                } else {
                    reportSkipped(test, detail);
                }
            }
            case SUCCESSFUL -> {
                if (test.isTest()) {
                    results.accept(new Result(Status.PASSED, key(test), seconds, ""));
                } else if (test.getSource().orElse(null) instanceof ClassSource) {
                    results.accept(new Result(Status.CLASS_ENDED, key(test), seconds, ""));
                }
            }
        }
    }

    /** {@code @ExpectedToFail} aborts a test with its failure as the cause. An unmet assumption has none. */
    private static boolean hasFailedAsExpected(TestExecutionResult aborted) {
        return aborted.getThrowable().map(Throwable::getCause).isPresent();
    }

    private void reportSkipped(TestIdentifier test, String reason) {
        if (plan.getChildren(test).isEmpty()) {
            results.accept(new Result(Status.SKIPPED, key(test), 0, reason));
        }
        plan.getChildren(test).forEach(child -> reportSkipped(child, reason));
    }

    /** With its cause, which for a test that is expected to fail is the failure itself. */
    private static String describe(Throwable thrown) {
        return thrown.getCause() == null ? thrown.toString() : thrown + "; caused by " + thrown.getCause();
    }

    private String key(TestIdentifier test) {
        UniqueId.Segment last = test.getUniqueIdObject().getLastSegment();
        String parent = plan.getParent(test).map(this::key).orElse("");
        if (last.getValue().startsWith("#")) {
            return parent + "[" + last.getValue().substring(1) + "]";
        }
        return switch (test.getSource().orElse(null)) {
            case ClassSource type -> type.getClassName();
            case MethodSource method -> parent + "#" + method.getMethodName();
            case null, default -> parent + "#" + test.getDisplayName();
        };
    }
}
