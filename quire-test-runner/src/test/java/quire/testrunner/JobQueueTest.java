package quire.testrunner;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class JobQueueTest {
    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3, 7, 32})
    void everyJobStartsOnceAndTheCoresAreNeverOversubscribed(int cores) {
        var random = new Random(cores);
        List<Job> jobs = IntStream.range(0, 200)
                .mapToObj(i -> job("job " + i, 1 + random.nextInt(8), random.nextInt(100)))
                .toList();
        var queue = new JobQueue(jobs, cores);
        List<Job> running = new ArrayList<>();
        List<Job> ended = new ArrayList<>();

        while (!queue.isEmpty() || !running.isEmpty()) {
            startWhatFits(queue, running);
            assertThat(running.stream().mapToInt(queue::width).sum()).isBetween(1, cores);
            ended.add(running.remove(random.nextInt(running.size())));
        }

        assertThat(ended).containsExactlyInAnyOrderElementsOf(jobs);
    }

    @Test
    void narrowJobsTakeOnlyTheCoresThatWideOnesCannotUse() {
        Job first = job("first", 4, 90);
        Job second = job("second", 4, 60);
        Job narrow = job("narrow", 1, 100);
        var queue = new JobQueue(List.of(job("waits", 1, 10), narrow, second, first), 5);
        List<Job> running = new ArrayList<>();

        startWhatFits(queue, running);
        assertThat(running).containsExactly(first, narrow);
        running.remove(first);
        startWhatFits(queue, running);
        assertThat(running).containsExactly(narrow, second);
    }

    @Test
    void onlyComputationRunsInIdleTimeAndOnlyWhileClustersAreToCome() {
        Job cluster = testsOf("quire-system-tests");
        Job computation = testsOf("quire-core");
        var queue = new JobQueue(List.of(cluster, testsOf("quire-node"), computation), 8);

        assertThat(queue.nextForIdleTime()).contains(computation);
        queue.remove(cluster);
        assertThat(queue.nextForIdleTime()).isEmpty();
    }

    private static Job testsOf(String module) {
        return new Job.Tests(module, new TestModule(Path.of(module)), new Needs(1, false), false, 1, List.of());
    }

    private static void startWhatFits(JobQueue queue, List<Job> running) {
        for (var next = queue.next(running); next.isPresent(); next = queue.next(running)) {
            queue.remove(next.get());
            running.add(next.get());
        }
    }

    private static Job job(String name, int cores, double seconds) {
        return new Job.Analysis(name, cores, seconds);
    }
}
