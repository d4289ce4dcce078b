package quire.simulator.scenarios;

import static java.time.Duration.ofSeconds;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import quire.feature.queues.Claim;
import quire.feature.queues.QueueBudget;
import quire.feature.queues.QueueOrder;
import quire.feature.queues.QueueResult;
import quire.feature.queues.QueueStatus;
import quire.feature.queues.QueueWorker;
import quire.feature.queues.delivery.Acknowledgement;
import quire.feature.queues.delivery.Lease;
import quire.feature.queues.delivery.QueueSettings;
import quire.feature.queues.state.Range;
import quire.feature.tiering.SimulatedBucket;
import quire.model.entry.BatchBytes;
import quire.model.metadata.NodeInfo;
import quire.simulator.SimulatedCluster;
import quire.simulator.SimulatedNode;
import quire.spi.BucketSettings;
import quire.spi.ReadBarrier;

class QueueTest extends QueueStory {
    @Test
    void plannedHandoverWaitsForAJobOfASecondAndLendsNothingMeanwhile() {
        SimulatedNode leader = jobs.leader();
        assertThat(take(worker, 1)).containsExactly("0#1");
        leader.setDuty(NodeInfo.Duty.MAINTENANCE);
        cluster.runFor(ofSeconds(1));

        assertThat(take(new QueueWorker("g", "member"), 1)).isEmpty();
        assertThat(say(0, 1, Acknowledgement.Type.ACCEPT)).isEqualTo(QueueResult.OK);
        jobs.awaitLeaderOtherThan(leader);
        assertThat(take(new QueueWorker("g", "member"), 9)).containsExactly("1#1", "2#1");
    }

    @Test
    void locksOutlastTheReplacementOfAFollower() {
        configure(QueueSettings.LOCK_MS, "600000");
        take(worker, 3);
        SimulatedNode follower = jobs.followers().getFirst();
        int epoch = jobs.row().epoch();
        follower.setDuty(NodeInfo.Duty.DECOMMISSION);
        cluster.runUntil(
                () -> !jobs.replicas().contains(follower) && jobs.row().epoch() > epoch && jobs.isServed(),
                ofSeconds(60));

        assertThat(say(0, 3, Acknowledgement.Type.ACCEPT)).isEqualTo(QueueResult.OK);
    }

    /** A leader that wakes from a pause can commit on old acknowledgements, long after its successor has finished those messages. */
    @Test
    void fetchThatHasWaitedNeedsProofOfLeadershipFromAfterItsMessagesCommitted() {
        take(worker, 3);
        ReadBarrier barrier = jobs.leader().broker().barrier();
        var waiting = new Claim(List.of(jobs.id()), 1, true, barrier.moment());
        desk().claim(new QueueWorker("g", "member"), waiting);
        cluster.runFor(ofSeconds(1));
        long beforeTheWrite = barrier.moment();

        jobs.fill(1);

        assertThat(cluster.await(waiting.grant()).moment()).isGreaterThan(beforeTheWrite);
    }

    @Test
    void messageOnItsLastDeliveryComesAlone() {
        configure(QueueSettings.MAX_DELIVERIES, "2");
        take(worker, 3);
        desk().leave(worker);

        assertThat(take(new QueueWorker("g", "member"), 3)).containsExactly("0#2");
    }

    @Test
    void loanThatIsNeverSentNeitherRunsOutNorCountsAsADelivery() {
        Lease unsent = claim(worker, 3).loans().getFirst().lease();
        cluster.runFor(ofSeconds(40));
        desk().leave(worker);

        assertThat(take(new QueueWorker("g", "member"), 1)).containsExactly("0#1");
        assertThat(unsent.trySend()).isFalse();
    }

    @Test
    void messagesThatAreDeletedFirstAreCountedAsExpired() {
        take(worker, 1);
        say(0, 1, Acknowledgement.Type.RELEASE);
        cluster.await(jobs.trimVia(jobs.leader(), 2));

        assertThat(order("g", 0, QueueOrder.Verb.DESCRIBE).totals().expired()).isEqualTo(2);
        assertThat(take(worker, 3)).containsExactly("2#1");
    }

    @Test
    void rejectedMessageStaysDyingAndSaysWhyWhileItsDeadLetterTopicIsMissing() {
        configure(QueueSettings.DEAD_LETTER_TOPIC, "missing");
        take(worker, 1);
        say(0, 1, Acknowledgement.Type.REJECT);
        cluster.runFor(ofSeconds(5));

        QueueStatus status = order("g", 0, QueueOrder.Verb.DESCRIBE);
        assertThat(status.dying()).isEqualTo(1);
        assertThat(status.problem()).contains("doesn't exist");
        assertThat(take(worker, 3)).containsExactly("1#1", "2#1");
    }

    @Test
    void partitionWithAllItsGroupsRefusesAnotherUntilOneIsDropped() {
        for (int i = 1; i < QueueBudget.MAX_GROUPS_PER_PARTITION; i++) {
            assertThat(order("g" + i, 1, QueueOrder.Verb.START).result()).isEqualTo(QueueResult.OK);
        }

        assertThat(order("late", 1, QueueOrder.Verb.START).result()).isEqualTo(QueueResult.TOO_MANY);
        order("g", 2, QueueOrder.Verb.DROP);
        assertThat(order("late", 1, QueueOrder.Verb.START).result()).isEqualTo(QueueResult.OK);
    }

    @Test
    void byDefaultAMessageThatKeepsFailingKeepsComingAloneAndIsNamed() {
        for (int delivery = 1; delivery <= 4; delivery++) {
            assertThat(takeAndLeave()).containsExactly("0#" + delivery, "1#" + delivery, "2#" + delivery);
        }
        for (int delivery = 5; delivery <= 8; delivery++) {
            assertThat(takeAndLeave()).isEmpty();
            cluster.runFor(ofSeconds(65));
            assertThat(Stream.generate(this::takeAndLeave).limit(3))
                    .containsExactlyInAnyOrder(
                            List.of("0#" + delivery), List.of("1#" + delivery), List.of("2#" + delivery));
        }

        QueueStatus status = order("g", 0, QueueOrder.Verb.DESCRIBE);
        assertThat(status.totals().dropped()).isZero();
        assertThat(status.problem()).isEqualTo("3 messages keep failing, the first at offset 0");
    }

    @Test
    void dyingMessageComesAgainIfItsGroupGivesUpItsDeadLetterTopic() {
        configure(QueueSettings.DEAD_LETTER_TOPIC, "missing");
        configure(QueueSettings.BACKOFF_MS, "0");
        for (int delivery = 1; delivery <= 5; delivery++) {
            take(worker, 1);
            say(0, 1, Acknowledgement.Type.RELEASE);
        }
        assertThat(order("g", 0, QueueOrder.Verb.DESCRIBE).dying()).isOne();

        configure(QueueSettings.DEAD_LETTER_TOPIC, "");
        cluster.runFor(ofSeconds(3));

        assertThat(take(worker, 3)).containsExactly("0#6");
    }

    @Test
    void acceptanceThatIsRepeatedToANewLeaderIsNotSaidToHaveChangedNothing() {
        SimulatedNode leader = jobs.leader();
        take(worker, 2);
        say(0, 1, Acknowledgement.Type.ACCEPT);
        leader.kill();
        jobs.awaitLeaderOtherThan(leader);
        worker = new QueueWorker("g", "member");

        assertThat(say(0, 1, Acknowledgement.Type.ACCEPT)).isEqualTo(QueueResult.NOT_LEADER);
        assertThat(say(1, 2, Acknowledgement.Type.ACCEPT)).isEqualTo(QueueResult.NOT_LOCKED);
    }

    @Test
    void delayedQueueExaminesAMessageThatCameWhileNoFetchWaited() {
        configure(QueueSettings.DELAYS, "true");
        configure(QueueSettings.LOCK_MS, "3600000");
        desk().attach(new Host());
        take(worker, 3);
        cluster.runFor(ofSeconds(1));
        assertThat(take(worker, 3)).hasSize(3);
        say(0, 3, Acknowledgement.Type.ACCEPT);
        cluster.runFor(ofSeconds(1));

        jobs.fill(1);
        cluster.runFor(ofSeconds(1));

        assertThat(take(worker, 3)).containsExactly("3#1");
    }

    @Test
    void oldMessageInABucketThatIsDownHoldsUpNoNewOne() {
        startOn(SimulatedCluster.withNodes(3).bucket(new BucketSettings(1000, 1000, 4000, 1200, 1 << 20)));
        take(worker, 3);
        say(0, 1, Acknowledgement.Type.RELEASE);
        say(1, 3, Acknowledgement.Type.ACCEPT);
        cluster.runFor(ofSeconds(120));
        cluster.bucket().inject(SimulatedBucket.Fault.UNAVAILABLE, 1);
        jobs.fill(1);

        assertThat(take(worker, 9)).containsExactly("3#1");
        cluster.runFor(ofSeconds(5));
        assertThat(take(worker, 9)).isEmpty();

        cluster.bucket().heal();
        assertThat(takeWaiting(worker, ofSeconds(20))).containsExactly("0#2");
    }

    @Test
    void aWorkerThatSeldomAsksGetsAnOldMessageFromTheBucket() {
        startOn(SimulatedCluster.withNodes(3).bucket(new BucketSettings(1000, 1000, 4000, 1200, 1 << 20)));
        take(worker, 3);
        say(0, 1, Acknowledgement.Type.RELEASE);
        say(1, 3, Acknowledgement.Type.ACCEPT);
        cluster.runFor(ofSeconds(120));
        jobs.fill(1);
        List<String> taken = new ArrayList<>(take(worker, 1));

        cluster.runFor(ofSeconds(5));
        taken.addAll(take(worker, 1));

        assertThat(taken).containsExactlyInAnyOrder("0#2", "3#1");
    }

    @Test
    void acceptanceThatIsRepeatedAfterATimeoutIsConfirmed() {
        configure(QueueSettings.LOCK_MS, "600000");
        take(worker, 1);
        var accept = List.of(new Acknowledgement(0, 1, Acknowledgement.Type.ACCEPT));
        // As the journal answers if it can't commit in time.
        desk().acknowledge(worker, jobs.id(), accept).complete(QueueResult.UNAVAILABLE);
        cluster.runFor(ofSeconds(1));

        assertThat(say(0, 1, Acknowledgement.Type.ACCEPT)).isEqualTo(QueueResult.OK);
        assertThat(say(0, 1, Acknowledgement.Type.REJECT)).isEqualTo(QueueResult.NOT_LOCKED);
    }

    @Test
    void unfinishedMessagesAreBoundedByTheNodesHeaps() {
        // Heaps of 2 MB leave a tenant the least that it gets in a journal.
        startOn(SimulatedCluster.withNodes(3).maxProducers(1000));
        jobs.fill(4096);
        int taken = 0;
        for (String group : List.of("a", "b", "c")) {
            order(group, 1, QueueOrder.Verb.START);
            taken += take(new QueueWorker(group, "member"), 4096).size();
        }

        assertThat(taken).isBetween(7000, (256 << 10) / Range.BYTES);
    }

    @Test
    void deadLetterTopicHasRoomForTheLargestMessageOfAnyOther() {
        cluster.createPartition("failed");

        configure(QueueSettings.DEAD_LETTER_TOPIC, "failed");

        assertThat(requireNonNull(jobs.leader().broker().cluster().catalog().topic("failed"))
                        .largestBatchBytes())
                .isEqualTo(BatchBytes.MAX_BYTES);
    }

    @Test
    void anyNumberOfMessagesThatCannotFinishKeepNoNewOneOut() {
        startOn(SimulatedCluster.withNodes(3).maxProducers(1000));
        configure(QueueSettings.DEAD_LETTER_TOPIC, "missing");
        jobs.fill(9000);

        for (int from = 0; from < 9000; from += 1000) {
            assertThat(take(worker, 1000)).hasSize(1000);
            say(from, from + 1000, Acknowledgement.Type.REJECT);
        }
    }
}
