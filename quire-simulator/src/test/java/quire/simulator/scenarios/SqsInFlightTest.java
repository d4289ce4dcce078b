package quire.simulator.scenarios;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;
import quire.feature.moves.protocol.MoveMessage;
import quire.feature.queues.QueueDesk;
import quire.feature.queues.QueueResult;
import quire.feature.queues.Settlement;
import quire.feature.queues.SqsAnswer;
import quire.feature.queues.SqsDesk;
import quire.feature.queues.SqsResult;
import quire.feature.queues.SqsTopics;
import quire.feature.queues.delivery.Acknowledgement;
import quire.model.metadata.AdminCommand;
import quire.model.metadata.Build;
import quire.model.metadata.HeapLimits;
import quire.model.metadata.NodeInfo;
import quire.model.metadata.Topic;
import quire.simulator.Attempt;
import quire.simulator.SimulatedCluster;
import quire.simulator.SimulatedNode;
import quire.simulator.SimulatedPartition;
import quire.simulator.SimulatedSqsHost;
import quire.spi.HeapRoom;

class SqsInFlightTest extends QueueStory {
    private static final int HOUR_MILLIS = 3_600_000;
    private static final int MOST_IN_SQS = 120_000;
    private static final Map<String, String> SQS = Map.of(SqsTopics.TYPE, SqsTopics.STANDARD);
    private static final SqsDesk.Client PRESENT = () -> SqsResult.OK;

    /** Half of the journal's own share holds 11,800, beside the room that a queue leaves for its tenant's others. */
    @Test
    void messagesInFlightBorrowTheRoomOfOtherJournals() {
        SimulatedPartition queue = createQueueWithShareOf(1 << 20);
        queue.fill(13_000);
        cluster.awaitPreferredLeaders();

        assertThat(receiveUntil(SqsResult.OK, queue)).isEqualTo(13_000);
    }

    @Test
    void asManyAsInSqsStayHiddenThroughAMoveAndARestartThoughEachIsARange() {
        SimulatedPartition queue = createQueueWithShareOf(8 << 20);
        for (int sent = 0; sent <= MOST_IN_SQS; sent += 1000) {
            queue.produce(new Attempt.Content("jobs from " + sent, 1000, -1, -1))
                    .awaitAcknowledged();
        }
        cluster.awaitPreferredLeaders();
        assertThat(receiveUntil(SqsResult.TOO_MANY_IN_FLIGHT, queue)).isEqualTo(MOST_IN_SQS);
        for (long from = 0; from < MOST_IN_SQS; from += 2000) {
            List<Settlement> everySecond = LongStream.range(from, from + 2000)
                    .filter(offset -> offset % 2 == 0)
                    .mapToObj(offset -> new Settlement(offset, 1, 2 * HOUR_MILLIS))
                    .toList();
            assertThat(settle(queue, everySecond).notInFlight()).isEmpty();
        }

        queue.moveTo(anotherJournalFor(queue));
        cluster.nodes().forEach(SimulatedNode::restart);
        cluster.healAndSettle();

        assertThat(receiveUntil(SqsResult.TOO_MANY_IN_FLIGHT, queue)).isZero();
        settle(queue, List.of(new Settlement(7, 1, Settlement.DELETE)));
        assertThat(receiveUntil(SqsResult.TOO_MANY_IN_FLIGHT, queue)).isOne();
    }

    @Test
    void aQueueThatHasMovedAwayAndBackHasAsMuchRoomAsBefore() {
        SimulatedPartition queue = createQueueWithShareOf(1 << 20);
        queue.produce(new Attempt.Content("first", 30_000, -1, -1)).awaitAcknowledged();
        assertThat(receiveUntil(SqsResult.OK, queue)).isEqualTo(30_000);
        int home = queue.journal();
        queue.moveTo(anotherJournalFor(queue));
        cluster.await(deskOf(queue).purge(queue.topic(), PRESENT));
        queue.moveTo(home);

        queue.produce(new Attempt.Content("second", 30_000, -1, -1)).awaitAcknowledged();

        assertThat(receiveUntil(SqsResult.OK, queue)).isEqualTo(30_000);
    }

    @Test
    void theRoomOfAShareGroupsEarlierMovesComesBackWhenTheUpgradeIsFinalised() {
        startOn(SimulatedCluster.withNodes(3).pool(2, 0).unfinalisedAt(2));
        jobs.produce(new Attempt.Content("jobs", 997, -1, -1)).awaitAcknowledged();
        assertThat(take(worker, 1000)).hasSize(1000);
        assertThat(say(999, 1000, Acknowledgement.Type.ACCEPT)).isEqualTo(QueueResult.OK);
        double oneRow = queuesFullness();
        jobs.moveTo(anotherJournalFor(jobs));
        cluster.nodes().forEach(node -> node.install(Build.THIS));
        cluster.nodes().forEach(SimulatedNode::restart);
        cluster.healAndSettle();
        assertThat(queuesFullness() / oneRow).isEqualTo(2);

        assertThat(cluster.administer(new AdminCommand.FinaliseUpgrade()).isOk())
                .isTrue();

        assertThat(queuesFullness() / oneRow).isBetween(1.0, 1.01);
    }

    private double queuesFullness() {
        cluster.runFor(Duration.ofSeconds(2));
        return jobs.leader().broker().service(HeapRoom.class).fullness(HeapRoom.Use.QUEUES, jobs.journal());
    }

    @Test
    void aSlowMoveForgetsNothingThatIsInFlight() {
        SimulatedPartition queue = createQueueWithShareOf(1 << 20);
        queue.produce(new Attempt.Content("jobs", 100, -1, -1)).awaitAcknowledged();
        assertThat(receiveUntil(SqsResult.OK, queue)).isEqualTo(100);
        var handoffs = cluster.network().hold(envelope -> envelope.message() instanceof MoveMessage.WantHandoffs);

        queue.routeTo(anotherJournalFor(queue));
        cluster.runFor(Duration.ofSeconds(5));
        handoffs.deliver();
        cluster.runUntil(queue::isServed, Duration.ofSeconds(10));

        assertThat(receiveUntil(SqsResult.OK, queue)).isZero();
    }

    /** Of the deleted ones, only those after the fifth unfinished message come back. */
    @Test
    void aQueueWhoseNewJournalIsLostStillDeliversAllThatWasUnfinishedInTheOld() {
        SimulatedPartition queue = deleteMostThenMoveAndLoseTheNewJournal();

        assertThat(receiveUntil(SqsResult.OK, queue)).isEqualTo(17);
        SqsAnswer.Counts counts =
                cluster.await(deskOf(queue).count(queue.topic(), PRESENT)).counts();
        assertThat(counts.hidden()).isEqualTo(21);
    }

    @Test
    @ExpectedToFail(
            value = "The old journal keeps only the first few unfinished ranges",
            withExceptions = AssertionError.class)
    void norDoesItDeliverWhatWasDeletedInTheOld() {
        assertThat(receiveUntil(SqsResult.OK, deleteMostThenMoveAndLoseTheNewJournal()))
                .isZero();
    }

    private SimulatedPartition deleteMostThenMoveAndLoseTheNewJournal() {
        startOn(SimulatedCluster.withNodes(6));
        List<SimulatedNode> doomed = cluster.nodes().subList(3, 6);
        int lost = cluster.createPartitionOn("other.b", Map.of(), doomed).journal();
        SimulatedPartition queue =
                cluster.createPartitionOn("acme.q", SQS, cluster.nodes().subList(0, 3));
        queue.produce(new Attempt.Content("jobs", 100, -1, -1)).awaitAcknowledged();
        assertThat(receiveUntil(SqsResult.OK, queue)).isEqualTo(100);
        settle(
                queue,
                LongStream.range(1, 80)
                        .mapToObj(offset -> new Settlement(offset, 1, Settlement.DELETE))
                        .toList());
        queue.moveTo(lost);
        cluster.runFor(Duration.ofSeconds(2));

        doomed.forEach(SimulatedNode::wipeDisk);
        cluster.heal();
        cluster.runFor(Duration.ofSeconds(5));
        assertThat(cluster.administer(new AdminCommand.AcceptLoss(lost)).isOk()).isTrue();
        cluster.runUntil(queue::isServed, Duration.ofSeconds(30));
        return queue;
    }

    @Test
    void journalsOfGroupsTakeNoRoomFromQueues() {
        assertThat(mostInFlight(true)).isEqualTo(mostInFlight(false));
    }

    private int mostInFlight(boolean hasGroups) {
        SimulatedPartition queue = createQueueWithShareOf(1 << 20);
        if (hasGroups) {
            cluster.createTopic(Topic.GROUPS, 2, Map.of());
        }
        queue.produce(new Attempt.Content("jobs", 70_000, -1, -1)).awaitAcknowledged();
        cluster.awaitPreferredLeaders();
        return receiveUntil(SqsResult.TOO_MANY_IN_FLIGHT, queue);
    }

    private int anotherJournalFor(SimulatedPartition queue) {
        return cluster.topology().journals().stream()
                .filter(row -> row.kind() == queue.row().kind() && row.id() != queue.journal())
                .findFirst()
                .orElseThrow()
                .id();
    }

    private SimulatedPartition createQueueWithShareOf(int journalBytes) {
        startOn(SimulatedCluster.withNodes(3).pool(2, 0));
        int journals = jobs.leader().broker().cluster().topology().journals().size();
        int heapBytes = journals * journalBytes * HeapLimits.BYTES_PER_QUEUE_BYTE;
        startOn(SimulatedCluster.withNodes(3).pool(2, 0).maxProducers(heapBytes / NodeInfo.HEAP_BYTES_PER_PRODUCER));
        return cluster.createTopic("acme.q", 1, SQS).getFirst();
    }

    private SqsDesk deskOf(SimulatedPartition queue) {
        queue.leader().broker().service(QueueDesk.class).attach(new Host());
        SqsDesk desk = queue.leader().broker().service(SqsDesk.class);
        desk.attach(new SimulatedSqsHost(cluster));
        return desk;
    }

    private SqsAnswer settle(SimulatedPartition queue, List<Settlement> settlements) {
        SqsAnswer answer = cluster.await(deskOf(queue).settle(queue.topic(), settlements, PRESENT));
        assertThat(answer.result()).isEqualTo(SqsResult.OK);
        return answer;
    }

    /** Returns how many messages came before the first answer that had none. */
    private int receiveUntil(SqsResult last, SimulatedPartition queue) {
        var wanted = new SqsDesk.Wanted(1000, 1 << 20, HOUR_MILLIS, 0);
        int received = 0;
        SqsAnswer answer;
        do {
            answer = cluster.await(
                    deskOf(queue).receive(queue.topic(), wanted, PRESENT).answer());
            received += answer.deliveries().size();
        } while (!answer.deliveries().isEmpty());
        assertThat(answer.result()).isEqualTo(last);
        return received;
    }
}
