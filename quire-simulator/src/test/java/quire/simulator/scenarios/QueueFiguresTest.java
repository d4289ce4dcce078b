package quire.simulator.scenarios;

import static java.time.Duration.ofMinutes;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;
import static quire.feature.queues.delivery.Acknowledgement.Type.ACCEPT;
import static quire.feature.queues.delivery.Acknowledgement.Type.RELEASE;

import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import quire.feature.queues.QueueOrder;
import quire.feature.queues.QueueResult;
import quire.feature.queues.QueueService;
import quire.feature.queues.QueueStarts;
import quire.feature.queues.QueueStatus;
import quire.feature.queues.delivery.QueueSettings;
import quire.model.metadata.AdminCommand;

/** What a leader says of queues that have no worker. */
class QueueFiguresTest extends QueueStory {
    private final long soonMillis = cluster.elapsed().plusMinutes(1).toMillis();
    private final long lateMillis = cluster.elapsed().plusHours(1).toMillis();

    QueueFiguresTest() {
        desk().attach(new Host());
    }

    @Test
    void jobsThatAreNotDueCountAsDelayed() {
        configure(QueueSettings.DELAYS, "true");
        timestampAt = offset -> offset % 10 == 0 ? 0 : lateMillis;
        jobs.fill(97);

        assertThat(figuresOf(describe())).containsExactly(10L, 90L, 0L);
    }

    @Test
    void theInventoryCountsThemToo() {
        configure(QueueSettings.DELAYS, "true");
        timestampAt = _ -> lateMillis;

        List<Map.Entry<String, QueueStatus>> all = cluster.await(service().describeAll(List.of(jobs.route())));

        assertThat(figuresOf(all.getFirst().getValue())).containsExactly(0L, 3L, 0L);
    }

    @Test
    void jobsThatHaveFallenDueCountAsWaiting() {
        configure(QueueSettings.DELAYS, "true");
        timestampAt = offset -> offset == 1 ? soonMillis : lateMillis;
        assertThat(figuresOf(describe())).containsExactly(0L, 3L, 0L);

        cluster.runFor(ofMinutes(2));

        assertThat(figuresOf(describe())).containsExactly(1L, 2L, 0L);
        assertThat(take(worker, 9)).containsExactly("1#1");
    }

    @Test
    void nothingIsReadUntilSomebodyAsksAndThenOnlyOnce() {
        configure(QueueSettings.DELAYS, "true");
        timestampAt = _ -> lateMillis;
        jobs.fill(10);
        cluster.runFor(ofSeconds(5));
        assertThat(reads).isZero();
        describe();
        cluster.runFor(ofSeconds(1));
        reads = 0;

        describe();

        assertThat(reads).isZero();
        assertThat(service().counters().activeQueues.sum()).isZero();
    }

    @Test
    void behindAThousandThatAreDueTheCountSaysWhatItHasNotExamined() {
        configure(QueueSettings.DELAYS, "true");
        timestampAt = offset -> offset < 1500 ? 0 : lateMillis;
        jobs.fill(1997);
        describe();
        cluster.runFor(ofSeconds(10));

        assertThat(figuresOf(describe())).containsExactly(2000L, 0L, 2000L - 1024);
        assertThat(service().counters().activeQueues.sum()).isZero();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aJobThatIsDatedAheadDoesNotHideTheAgeOfThoseBehindIt(boolean isDelayed) {
        take(worker, 3);
        say(0, 3, ACCEPT);
        configure(QueueSettings.DELAYS, "" + isDelayed);
        timestampAt = offset -> offset == 3 ? lateMillis : 0;
        jobs.setClientClockAhead(3_000_000);
        jobs.fill(1);
        jobs.setClientClockAhead(0);
        cluster.runFor(ofSeconds(20));
        jobs.fill(3);
        cluster.runFor(ofSeconds(60));

        long oldest = order("g", 0, QueueOrder.Verb.DESCRIBE_WITH_AGE).oldestTimestamp();

        assertThat((new Host().wallMillis() - oldest) / 1000).isEqualTo(isDelayed ? 60 : 80);
    }

    @Test
    void queueThatIsFullOfBackOffsSaysSo() {
        configure(QueueSettings.BACKOFF_MS, "60000");
        jobs.fill(4097);
        take(worker, 4096);
        say(0, 4096, RELEASE);
        desk().leave(worker);
        cluster.runFor(ofSeconds(1));

        assertThat(describe().problem()).isEqualTo("new messages wait until some of its 4096 unfinished ones are done");
    }

    @Test
    void whatLeavesAnAddedPartitionBeforeItsFirstWorkerCountsAsExpired() {
        turnToAnAddedPartition();
        jobs.fill(3);
        cluster.await(jobs.trimVia(jobs.leader(), 2));

        assertThat(describe().totals().expired()).isEqualTo(2);
        startAsForAWorker();

        assertThat(describe().result()).isEqualTo(QueueResult.OK);
        assertThat(describe().totals().expired()).isEqualTo(2);
        assertThat(describe().waiting()).isOne();
    }

    @Test
    @ExpectedToFail(value = "Nothing examines a partition that has no row", withExceptions = AssertionError.class)
    void jobsThatAreNotDueCountAsDelayedInAnAddedPartitionToo() {
        configure(QueueSettings.DELAYS, "true");
        timestampAt = _ -> lateMillis;
        turnToAnAddedPartition();
        desk().attach(new Host());
        jobs.fill(3);

        assertThat(figuresOf(describe())).startsWith(0L, 3L);
    }

    private void turnToAnAddedPartition() {
        startAsForAWorker();
        cluster.administer(new AdminCommand.GrowTopic(jobs.topic().number(), 2));
        cluster.runFor(ofSeconds(1));
        long addedId = jobs.topic().partitionId(1);
        jobs = cluster.partitions().stream()
                .filter(each -> each.id() == addedId)
                .findAny()
                .orElseThrow();
    }

    private void startAsForAWorker() {
        var latest = new QueueOrder(jobs.id(), QueueOrder.Verb.START, QueueOrder.LATEST);
        cluster.await(new QueueStarts(desk(), Runnable::run, "g", 2)
                .carryOut(List.of(new QueueStarts.InTopic(jobs.topic(), false, List.of(latest)))));
    }

    private QueueService service() {
        return jobs.leader().broker().service(QueueService.class);
    }

    private static List<Long> figuresOf(QueueStatus status) {
        return List.of(status.waiting(), status.delayed(), status.unexamined());
    }
}
