package quire.testrunner;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;
import static quire.testrunner.Result.Status.CLASS_ENDED;
import static quire.testrunner.Result.Status.FAILED;
import static quire.testrunner.Result.Status.PASSED;
import static quire.testrunner.Result.Status.SKIPPED;

import java.io.OutputStream;
import java.io.PrintStream;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class PlannerTest {
    private static final String MIXED = Samples.Mixed.class.getName();
    private static final String CASES = MIXED + "#failsTheLastCase";

    @ParameterizedTest
    @ValueSource(ints = {0, 1, 3, 5, 8})
    void everyCaseRunsOnceHoweverManyWereRecorded(int recordedCases) {
        Map<String, Double> seconds = new HashMap<>(Map.of(MIXED, 1000.0));
        for (int number = 1; number <= recordedCases; number++) {
            seconds.put(CASES + "[" + number + "]", 100.0);
        }

        List<Job.Tests> jobs = plan(Samples.Mixed.class, seconds);

        assertThat(jobs).hasSize(1 + Math.max(1, recordedCases));
        assertThat(run(jobs))
                .filteredOn(result -> result.status() != CLASS_ENDED)
                .extracting(Result::key, Result::status)
                .containsExactlyInAnyOrder(
                        tuple(CASES + "[1]", PASSED),
                        tuple(CASES + "[2]", PASSED),
                        tuple(CASES + "[3]", PASSED),
                        tuple(CASES + "[4]", PASSED),
                        tuple(CASES + "[5]", FAILED),
                        tuple(MIXED + "#skips", SKIPPED));
    }

    @Test
    void aKnownIssuesTestIsNotTakenForOneThatLacksEquipment() {
        assertThat(run(plan(Samples.KnownIssue.class, Map.of())))
                .extracting(Result::status)
                .containsExactly(Result.Status.FAILED_AS_EXPECTED, CLASS_ENDED);
    }

    @Test
    void anUnrecordedClassGetsWhatItsTagsAskFor() {
        assertThat(plan(Samples.Mixed.class, Map.of()))
                .extracting(Job.Tests::needs)
                .containsExactly(new Needs(4, true));
    }

    @Test
    void aClassWithASharedFixtureStaysWholeAndFailsIfTheFixtureDoes() {
        String name = Samples.BrokenFixture.class.getName();

        List<Job.Tests> jobs = plan(Samples.BrokenFixture.class, Map.of(name, 1000.0));

        assertThat(run(jobs))
                .extracting(Result::key, Result::status, Result::detail)
                .containsExactly(tuple(name, FAILED, "java.lang.IllegalStateException: no fixture"));
    }

    @Test
    void aFilterCanSelectOneMethod() {
        assertThat(run(plan(Samples.Mixed.class, Map.of(), "Samples$Mixed#skips")))
                .extracting(Result::key)
                .containsExactly(MIXED + "#skips", MIXED);
    }

    @Test
    void aBugThatACallbackReportsFailsTheTest() {
        assertThat(run(plan(Samples.BugInACallback.class, Map.of())).getFirst().status())
                .isEqualTo(Result.Status.FAILED);
    }

    @Test
    void aQuickRunLeavesOutOnlyTheLongTestsOfAClass() {
        var durations = new Durations(Map.of(MIXED, 61.0, MIXED + "#skips", 60.0));
        var planner = new Planner(new TestModule(Path.of("quire-core")), durations, new Selection(List.of(), true), 32);

        assertThat(planner.plan(Samples.find(Samples.Mixed.class)))
                .flatExtracting(job -> ((Job.Tests) job).selectors())
                .containsExactly("method:" + CASES + "(int)");
    }

    @Test
    void newCasesOfALongSystemTestDoNotQueueUpInOneJob() {
        var durations = new Durations(Map.of(MIXED, 100.0, CASES + "[5]", 100.0));
        var module = new TestModule(Path.of("quire-system-tests"));
        var planner = new Planner(module, durations, new Selection(List.of(), false), 32);

        assertThat(planner.plan(Samples.find(Samples.Mixed.class))).hasSize(6);
    }

    @Test
    void recordingReplacesWhatRanKeepsTheRestAndForgetsDeletedClasses() {
        var old = new Durations(Map.of("Ran", 9.0, "Ran#renamed", 8.0, "NotRun", 7.0, "Deleted", 6.0));
        List<Result> results = List.of(
                new Result(PASSED, "Ran#slow", 20, ""),
                new Result(CLASS_ENDED, "Ran", 21, ""),
                new Result(PASSED, "Ran#fast", 1, ""),
                new Result(CLASS_ENDED, "Ran", 2, ""));

        assertThat(old.updatedBy(results, Set.of("Ran", "NotRun")).secondsByKey())
                .isEqualTo(Map.of("Ran", 23.0, "Ran#slow", 20.0, "NotRun", 7.0));
    }

    private static List<Job.Tests> plan(Class<?> type, Map<String, Double> seconds, String... filters) {
        var module = new TestModule(Path.of("quire-core"));
        return new Planner(module, new Durations(seconds), new Selection(List.of(filters), false), 32)
                .plan(Samples.find(type)).stream().map(Job.Tests.class::cast).toList();
    }

    private static List<Result> run(List<Job.Tests> jobs) {
        List<Result> results = new ArrayList<>();
        var nowhere = new PrintStream(OutputStream.nullOutputStream());
        jobs.forEach(job -> Worker.run(job.selectors(), result -> results.add(Result.parse(result.line())), nowhere));
        return results;
    }
}
