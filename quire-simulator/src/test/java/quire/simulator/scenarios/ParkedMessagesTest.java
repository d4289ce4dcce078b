package quire.simulator.scenarios;

import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;
import static quire.feature.queues.delivery.Acknowledgement.Type.ACCEPT;
import static quire.feature.queues.delivery.Acknowledgement.Type.REJECT;
import static quire.feature.queues.delivery.Acknowledgement.Type.RELEASE;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import quire.feature.queues.QueueDesk;
import quire.feature.queues.QueueMessage;
import quire.feature.queues.QueueOrder;
import quire.feature.queues.QueueService;
import quire.feature.queues.QueueStatus;
import quire.feature.queues.QueueWorker;
import quire.feature.queues.delivery.QueueSettings;
import quire.feature.queues.state.Totals;
import quire.model.metadata.AdminCommand;
import quire.model.metadata.Build;
import quire.simulator.SimulatedCluster;
import quire.simulator.SimulatedNode;
import quire.simulator.SimulatedPartition;

/** The group has a limit of one delivery, and no dead-letter topic. */
class ParkedMessagesTest extends QueueStory {
    ParkedMessagesTest() {
        configure(QueueSettings.MAX_DELIVERIES, "1");
    }

    @Test
    void onlyARejectionDropsAMessageAndTheQueuePassesTheOthers() {
        failThree();

        QueueStatus status = describe();

        assertThat(status.totals()).isEqualTo(new Totals(0, 0, 1, 0));
        assertThat(status.parked()).isEqualTo(2);
        assertThat(status.startOffset()).isEqualTo(3);
        assertThat(status.unfinished()).isZero();
        assertThat(takeWaiting(worker, ofSeconds(90))).isEmpty();
    }

    @Test
    void queueWithParkedMessagesIsIdle() {
        failThree();
        var active = jobs.leader().broker().service(QueueService.class).counters().activeQueues;

        configure(QueueSettings.LOCK_MS, "5000");

        for (int i = 0; i < 100; i++) {
            cluster.runFor(ofSeconds(1).dividedBy(20));
            assertThat(active.sum()).isZero();
        }
    }

    @Test
    void redriveRevivesThemAfterAMoveAndAFailover() {
        failThree();
        jobs.moveTo(cluster.createPartition("elsewhere").journal());
        SimulatedNode leader = jobs.leader();
        leader.kill();
        jobs.awaitLeaderOtherThan(leader);

        redriveAllBut(0);

        assertThat(describe().waiting()).isEqualTo(2);
        assertThat(describe().startOffset()).isZero();
        assertThat(takeWaiting(worker, ofSeconds(1))).containsExactly("0#1", "2#1");
    }

    @Test
    void redriveOfSomeMayBeRepeated() {
        failThree();

        redriveAllBut(1);
        redriveAllBut(1);

        assertThat(describe().parked()).isOne();
        assertThat(takeWaiting(worker, ofSeconds(1))).containsExactly("0#1");
    }

    @Test
    void higherLimitRevivesThem() {
        failThree();

        configure(QueueSettings.MAX_DELIVERIES, "3");

        assertThat(describe().waiting()).isEqualTo(2);
        assertThat(takeWaiting(worker, ofSeconds(1))).containsExactly("0#2", "2#2");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void deadLetterTopicTakesThem(boolean hasWorker) {
        failThree();
        if (hasWorker) {
            take(worker, 1);
        }
        SimulatedPartition letters = cluster.createPartition("letters");
        desk().attach(new Host());

        configure(QueueSettings.DEAD_LETTER_TOPIC, "letters");
        cluster.runFor(ofSeconds(3));

        assertThat(letters.consumeAll()).containsExactly("[0-1]", "[2-3]");
        assertThat(describe().parked()).isZero();
    }

    @Test
    void retentionTakesThem() {
        failThree();

        retainBriefly();

        assertThat(jobs.startOffset()).isEqualTo(3);
        assertThat(describe().totals()).isEqualTo(new Totals(0, 0, 1, 2));
        assertThat(describe().parked()).isZero();
    }

    @Test
    void workerThatStoppedPollingGivesItsMessagesBackByClosingButNotForEver() {
        for (int delivery = 1; delivery <= 4; delivery++) {
            assertThat(takeWaiting(worker, ofSeconds(1))).contains("0#" + delivery);
            if (delivery == 1) {
                say(1, 3, ACCEPT);
            }
            cluster.runFor(ofSeconds(31));
            worker.markAsClosing();
            replaceWorker();
        }

        assertThat(takeWaiting(worker, ofSeconds(90))).isEmpty();
        assertThat(describe().parked()).isOne();
    }

    @Test
    void workerThatAnswersTooLateHasSeenItsMessages() {
        take(worker, 3);
        cluster.runFor(ofSeconds(31));
        say(0, 3, ACCEPT);

        worker.markAsClosing();
        replaceWorker();

        assertThat(describe().parked()).isEqualTo(3);
    }

    @Test
    void manyParkedMessagesKeepNoNewOneOutAndAllComeBackOnce() {
        startOn(SimulatedCluster.withNodes(3).maxProducers(1000));
        configure(QueueSettings.MAX_DELIVERIES, "1");
        jobs.fill(11_997);
        for (int from = 0; from < 12_000; from += 1000) {
            assertThat(take(worker, 1000)).hasSize(1000);
            say(from, from + 1000, RELEASE);
            cluster.runFor(ofSeconds(1));
        }

        redriveAllBut(0);
        List<String> taken = new ArrayList<>();
        while (describe().waiting() > 0) {
            int before = taken.size();
            taken.addAll(take(worker, 1000));
            say(before, taken.size(), ACCEPT);
        }

        assertThat(taken)
                .isEqualTo(IntStream.range(0, 12_000)
                        .mapToObj(offset -> offset + "#1")
                        .toList());
    }

    @Test
    void beforeAnUpgradeIsFinalisedTheyAreKeptAsDying() {
        startBeforeFinalising();

        assertThat(describe().totals().dropped()).isOne();
        assertThat(describe().dying()).isEqualTo(2);
        assertThat(describe().problem()).contains("finalised");

        for (SimulatedNode node : cluster.nodes()) {
            node.install(Build.THIS);
            node.restart();
            cluster.healAndSettle();
        }
        cluster.administer(new AdminCommand.FinaliseUpgrade());
        cluster.runFor(ofSeconds(3));
        assertThat(describe().parked()).isEqualTo(2);
    }

    @Test
    void beforeAnUpgradeIsFinalisedRetentionDoesNotWaitForThem() {
        startBeforeFinalising();

        retainBriefly();

        assertThat(jobs.startOffset()).isEqualTo(3);
    }

    @Test
    @ExpectedToFail(value = "A redrive has no ticket", withExceptions = AssertionError.class)
    void redriveThatArrivesLateRevivesNothingThatWasParkedSince() {
        SimulatedNode other = cluster.nodes().stream()
                .filter(node -> node != jobs.leader())
                .findFirst()
                .orElseThrow();
        var isFirst = new AtomicBoolean(true);
        var late = cluster.network()
                .hold(sent -> sent.message() instanceof QueueMessage.OrderQueues && isFirst.getAndSet(false));
        var redriven = other.broker()
                .service(QueueDesk.class)
                .order("g", 0, List.of(new QueueOrder(jobs.id(), QueueOrder.Verb.REDRIVE, 0)));
        cluster.runUntil(redriven::isDone, ofSeconds(30));
        failThree();

        late.deliver();
        cluster.runFor(ofSeconds(1));

        assertThat(describe().parked()).isEqualTo(2);
    }

    private void startBeforeFinalising() {
        startOn(SimulatedCluster.withNodes(4).unfinalisedAt(2));
        configure(QueueSettings.MAX_DELIVERIES, "1");
        failThree();
    }

    /** The second is rejected. The last is sent to a worker that crashes. */
    private void failThree() {
        take(worker, 3);
        say(0, 1, RELEASE);
        say(1, 2, REJECT);
        replaceWorker();
    }

    private void replaceWorker() {
        desk().leave(worker);
        worker = new QueueWorker("g", "member");
        cluster.runFor(ofSeconds(3));
    }

    private void redriveAllBut(long kept) {
        cluster.await(desk().order("g", 0, List.of(new QueueOrder(jobs.id(), QueueOrder.Verb.REDRIVE, kept))));
    }
}
