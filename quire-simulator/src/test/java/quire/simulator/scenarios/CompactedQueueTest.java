package quire.simulator.scenarios;

import static java.time.Duration.ofMinutes;
import static java.time.Duration.ofSeconds;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Nested;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import quire.feature.queues.Claim;
import quire.feature.queues.QueueDesk;
import quire.feature.queues.QueueMessage;
import quire.feature.queues.QueueOrder;
import quire.feature.queues.QueueResult;
import quire.feature.queues.QueueStarts;
import quire.feature.queues.QueueStatus;
import quire.feature.queues.QueueWorker;
import quire.feature.queues.delivery.Acknowledgement;
import quire.feature.queues.delivery.QueueSettings;
import quire.model.metadata.AdminCommand;
import quire.model.metadata.CleanupPolicy;
import quire.model.metadata.TenantId;
import quire.model.metadata.Topic;
import quire.simulator.Blueprint;
import quire.simulator.KeyedRecord;
import quire.simulator.SimulatedCluster;
import quire.simulator.SimulatedPartition;
import quire.simulator.TransactionalProducer;

/** The simulator's cleaners wait ten minutes for a worker, not a week. */
class CompactedQueueTest {
    @Nested
    class Finalised extends Story {
        Finalised() {
            super(SimulatedCluster.withNodes(6));
        }

        @Test
        void anUnfinishedJobStaysWithItsTombstoneWhileThoseAroundItGo() {
            order(QueueOrder.Verb.START);
            write("a=1", "b=1", "b=2", "a=", "c=1", "c=", "b=3");
            take();
            say(0, 1, Acknowledgement.Type.RELEASE);
            say(1, 7, Acknowledgement.Type.ACCEPT);

            compactPromptly();
            assertThat(readAfter(ofSeconds(10))).containsExactly("a=1", "a=", "b=3");

            desk().leave(worker);
            orders.moveTo(second);
            assertThat(readAfter(ofSeconds(10))).containsExactly("a=1", "a=", "b=3");
            order(QueueOrder.Verb.DROP);
            assertThat(readAfter(ofSeconds(10))).containsExactly("b=3");
        }

        @Test
        void bundledJobsStayWhileThoseBetweenThemGo() {
            configureGroup(QueueSettings.DEAD_LETTER_TOPIC, "acme.missing");
            order(QueueOrder.Verb.START);
            write(IntStream.range(0, 500).mapToObj(i -> "key=" + i).toArray(String[]::new));
            take();
            say(0, 200, Acknowledgement.Type.REJECT);
            say(200, 300, Acknowledgement.Type.ACCEPT);
            say(300, 500, Acknowledgement.Type.REJECT);

            compactPromptly();

            assertThat(readAfter(ofSeconds(30))).hasSize(400);
        }

        @Test
        void aPartitionIsCleanedThoughADyingMessageKeepsItAboveItsSizeLimit() {
            configureGroup(QueueSettings.DEAD_LETTER_TOPIC, "acme.missing");
            order(QueueOrder.Verb.START);
            write(IntStream.range(0, 200)
                    .mapToObj(i -> "key" + i % 100 + "=" + "x".repeat(9000))
                    .toArray(String[]::new));
            take();
            say(0, 1, Acknowledgement.Type.REJECT);
            say(1, 200, Acknowledgement.Type.ACCEPT);

            var settings = Map.of(
                    CleanupPolicy.POLICY,
                    "compact,delete",
                    CleanupPolicy.MAX_LAG_MS,
                    "100",
                    Topic.RETENTION_BYTES,
                    "10000");
            cluster.administer(new AdminCommand.ConfigureTopic(orders.topic().number(), settings, List.of()));

            assertThat(readAfter(ofSeconds(60))).hasSize(101);
        }

        @ParameterizedTest
        @CsvSource({"read_uncommitted, 1", "read_committed, 0"})
        void anAbortedJobThatIsCleanedAwayCountsAsExpiredIfItsQueueWantedIt(String isolation, long expired) {
            configureGroup(QueueSettings.ISOLATION, isolation);
            order(QueueOrder.Verb.START);
            var till = new TransactionalProducer(
                    cluster, "acme.till", TransactionalProducer.Protocol.KIP_890, ofSeconds(30));
            cluster.await(till.init());
            cluster.await(till.write(orders, "a=1"));
            cluster.await(till.end(false));
            cluster.runFor(ofSeconds(1));
            write("b=1");
            take();
            say(1, 3, Acknowledgement.Type.ACCEPT);

            compactPromptly();

            assertThat(readAfter(ofSeconds(10))).containsExactly("b=1");
            assertThat(order(QueueOrder.Verb.DESCRIBE).totals().expired()).isEqualTo(expired);
        }

        @Test
        void partitionThatIsAddedWhileAQueueHasNoWorkerIsSparedAsLongAsTheOthers() {
            order(QueueOrder.Verb.START);
            compactPromptly();
            SimulatedPartition added = addPartition();
            Stream.of("a=1", "a=2").forEach(text -> added.produce(text).awaitAcknowledged());

            cluster.runFor(ofSeconds(10));
            assertThat(added.readRecords()).hasSize(2);

            var questions = new AtomicInteger();
            cluster.network()
                    .hold(sent ->
                            sent.message() instanceof QueueMessage.ListGroups && questions.incrementAndGet() > 20);
            cluster.runFor(ofMinutes(16));
            assertThat(questions).hasValueBetween(1, 20);
            assertThat(added.readRecords()).hasSize(1);
        }

        @Test
        void addedPartitionIsSparedForAGroupThatHasNoQueueInTheFirst() {
            compactPromptly();
            var reset = new QueueOrder(addPartition().id(), QueueOrder.Verb.RESET, 0);
            var starts = new QueueStarts(desk(), Runnable::run, "acme.workers", 1);
            cluster.await(starts.carryOut(List.of(new QueueStarts.InTopic(orders.topic(), false, List.of(reset)))));
            SimulatedPartition added = addPartition();
            Stream.of("a=1", "a=2").forEach(text -> added.produce(text).awaitAcknowledged());
            write("a=1", "a=2");

            assertThat(readAfter(ofSeconds(10))).containsExactly("a=2");
            assertThat(added.readRecords()).hasSize(2);
            assertThat(order(QueueOrder.Verb.DESCRIBE).result()).isEqualTo(QueueResult.NO_QUEUE);
        }

        /** A bare order enrols nothing, as at cluster version 1. */
        @Test
        void addedPartitionIsSparedForAGroupThatNeverEnrolledThoughTheJournalOfItsOnlyQueueIsSilentAtFirst() {
            compactPromptly();
            SimulatedPartition withQueue = addPartition();
            order(withQueue, QueueOrder.Verb.RESET);
            withQueue.moveTo(second);
            var questions = cluster.network()
                    .hold(sent -> sent.message() instanceof QueueMessage.ListQueues question
                            && question.partitionIds().contains(withQueue.id()));
            SimulatedPartition added = addPartition();
            Stream.of("a=1", "a=2").forEach(text -> added.produce(text).awaitAcknowledged());

            cluster.runFor(ofSeconds(10));
            assertThat(added.readRecords()).hasSize(2);
            questions.close();
            cluster.runFor(ofMinutes(9));
            assertThat(added.readRecords()).hasSize(2);

            cluster.runFor(ofMinutes(2));
            assertThat(added.readRecords()).hasSize(1);
            order(added, QueueOrder.Verb.START);
            assertThat(order(added, QueueOrder.Verb.DESCRIBE).totals().expired())
                    .isOne();
        }

        @Test
        void aTopicWhoseGroupsHaveAllEnrolledIsSearchedOnce() {
            compactPromptly();
            SimulatedPartition added = addPartition();
            Stream.of("a=1", "a=2").forEach(text -> added.produce(text).awaitAcknowledged());
            cluster.runFor(ofSeconds(10));
            var questions = cluster.network().hold(sent -> sent.message() instanceof QueueMessage.ListQueues);

            added.produce("a=3").awaitAcknowledged();
            cluster.runFor(ofSeconds(10));

            assertThat(added.readRecords()).hasSize(1);
            assertThat(questions.size()).isZero();
        }

        @Test
        void addedPartitionAsksNoMoreWhileItWaitsAndCountsWhatItsAbsentGroupLoses() {
            order(QueueOrder.Verb.START);
            compactPromptly();
            SimulatedPartition added = addPartition();
            var questions = new AtomicInteger();
            cluster.network()
                    .hold(sent -> sent.message() instanceof QueueMessage.ListGroups && questions.incrementAndGet() < 0);
            Stream.of("a=1", "a=2").forEach(text -> added.produce(text).awaitAcknowledged());

            cluster.runFor(ofMinutes(9));
            assertThat(questions)
                    .as("one for its groups, and one to check the row that it reserved")
                    .hasValue(2);
            cluster.runFor(ofSeconds(70));

            assertThat(added.readRecords()).hasSize(1);
            order(added, QueueOrder.Verb.START);
            assertThat(order(added, QueueOrder.Verb.DESCRIBE).totals().expired())
                    .isOne();
        }

        /** Dropping the first partition's row stands for what the loss took. */
        @ParameterizedTest
        @CsvSource({"true, 2", "false, 1"})
        void groupThatLeavesTheListBetweenTwoQuestionsKeepsItsJobsOnlyIfALossWasAccepted(boolean isLost, int left) {
            order(QueueOrder.Verb.START);
            SimulatedPartition added = addPartition();
            Stream.of("a=1", "a=2").forEach(text -> added.produce(text).awaitAcknowledged());
            var hasAsked = new AtomicBoolean();
            var answers = cluster.network().hold(sent -> {
                hasAsked.compareAndSet(false, sent.message() instanceof QueueMessage.ListGroups);
                return hasAsked.get() && sent.message() instanceof QueueMessage.GroupsListed;
            });
            compactPromptly();
            cluster.runUntil(() -> answers.size() > 0, ofSeconds(30));

            order(QueueOrder.Verb.DROP);
            if (isLost) {
                assertThat(cluster.administer(new AdminCommand.AcceptLoss(AdminCommand.AcceptLoss.OF_PIECES))
                                .isOk())
                        .isTrue();
            }
            answers.deliver();
            cluster.runFor(ofSeconds(30));

            assertThat(added.readRecords()).hasSize(left);
        }

        @Test
        void reservationThatADeletionOvertakesGivesANamesakeNothing() {
            order(QueueOrder.Verb.START);
            SimulatedPartition added = addPartition();
            Stream.of("a=1", "a=2").forEach(text -> added.produce(text).awaitAcknowledged());
            order(added, QueueOrder.Verb.DROP);
            compactPromptly();
            cluster.runFor(ofSeconds(10));
            order(QueueOrder.Verb.DROP);
            assertThat(added.readRecords()).hasSize(2);

            var atEnd = new QueueOrder(added.id(), QueueOrder.Verb.START, QueueOrder.LATEST);
            cluster.await(desk().order("acme.workers", cluster.elapsed().toMillis(), List.of(atEnd)));

            assertThat(order(added, QueueOrder.Verb.DESCRIBE).startOffset()).isEqualTo(2);
        }

        private void configureGroup(String name, String value) {
            cluster.administer(
                    new AdminCommand.ConfigureGroup("acme.workers", TenantId.NONE, Map.of(name, value), List.of()));
        }

        @Test
        void aTombstonesTimeBeginsWhenTheValueThatAJobHeldBackGoes() {
            order(QueueOrder.Verb.START);
            write("a=1", "a=", "b=1");
            take();
            say(0, 1, Acknowledgement.Type.RELEASE);
            say(1, 3, Acknowledgement.Type.ACCEPT);
            compactPromptly();
            cluster.administer(new AdminCommand.ConfigureTopic(
                    orders.topic().number(), Map.of(CleanupPolicy.DELETE_RETENTION_MS, "30000"), List.of()));
            assertThat(readAfter(ofSeconds(45))).containsExactly("a=1", "a=", "b=1");

            order(QueueOrder.Verb.DROP);

            assertThat(readAfter(ofSeconds(28))).containsExactly("a=", "b=1");
            assertThat(readAfter(ofSeconds(20))).containsExactly("b=1");
        }

        @Test
        void jobsThatNoWorkerHasSeenStayUntilTheyAreFinished() {
            order(QueueOrder.Verb.START);
            write("a=1", "a=2", "a=3");
            compactPromptly();
            assertThat(readAfter(ofSeconds(10))).hasSize(3);

            take();
            say(0, 3, Acknowledgement.Type.ACCEPT);

            assertThat(readAfter(ofSeconds(10))).containsExactly("a=3");
        }

        @Test
        void moreLeftoversThanOnePassHasRoomForAllGoInTheEnd() {
            order(QueueOrder.Verb.START);
            write(IntStream.range(0, 600)
                    .mapToObj(i -> "key" + i % 300 + (i < 300 ? "=1" : "="))
                    .toArray(String[]::new));
            take();
            say(0, 600, Acknowledgement.Type.RELEASE);
            compactPromptly();
            assertThat(readAfter(ofSeconds(30))).hasSize(600);

            order(QueueOrder.Verb.DROP);

            assertThat(readAfter(ofSeconds(90))).containsExactly("key299=");
        }

        @Test
        void aQueueThatStartsDuringAPassLosesNothingToIt() {
            write(IntStream.range(0, 20)
                    .mapToObj(i -> "key" + i % 10 + "=" + "x".repeat(9000))
                    .toArray(String[]::new));
            cluster.runFor(ofSeconds(1));
            compactPromptly();
            cluster.runUntil(this::isWritingACopy, ofSeconds(5));

            order(QueueOrder.Verb.START);

            assertThat(readAfter(ofSeconds(10))).hasSize(20);
        }

        @Test
        void anAbandonedQueuesJobsExpireButOnlyLongAfterItsLastWorker() {
            order(QueueOrder.Verb.START);
            write("a=1", "a=2", "b=1", "a=3");
            compactPromptly();
            cluster.runFor(ofMinutes(2));
            take();
            desk().leave(worker);
            cluster.runFor(ofMinutes(5));
            orders.moveTo(second);
            assertThat(readAfter(ofMinutes(4))).hasSize(4);

            assertThat(readAfter(ofMinutes(2))).containsExactly("b=1", "a=3");
            assertThat(order(QueueOrder.Verb.DESCRIBE).totals().expired()).isEqualTo(2);
        }
    }

    private abstract static class Story extends MovedPartitionStory {
        final QueueWorker worker = new QueueWorker("acme.workers", "member");

        Story(Blueprint blueprint) {
            super(blueprint);
        }

        void compactPromptly() {
            var settings = Map.of(
                    CleanupPolicy.POLICY,
                    "compact",
                    CleanupPolicy.MAX_LAG_MS,
                    "100",
                    CleanupPolicy.DELETE_RETENTION_MS,
                    "100");
            cluster.administer(new AdminCommand.ConfigureTopic(orders.topic().number(), settings, List.of()));
        }

        SimulatedPartition addPartition() {
            int index = orders.topic().partitionCount();
            cluster.administer(new AdminCommand.GrowTopic(orders.topic().number(), index + 1));
            cluster.runFor(ofSeconds(1));
            return cluster.partitions().stream()
                    .filter(each -> each.id() == orders.topic().partitionId(index))
                    .findAny()
                    .orElseThrow();
        }

        void write(String... texts) {
            Stream.of(texts).forEach(text -> orders.produce(text).awaitAcknowledged());
        }

        List<String> readAfter(Duration wait) {
            cluster.runFor(wait);
            return orders.readRecords().stream().map(KeyedRecord::text).toList();
        }

        QueueDesk desk() {
            return orders.leader().broker().service(QueueDesk.class);
        }

        QueueStatus order(QueueOrder.Verb verb) {
            return order(orders, verb);
        }

        QueueStatus order(SimulatedPartition partition, QueueOrder.Verb verb) {
            long ticket = cluster.elapsed().toMillis();
            var orderList = List.of(new QueueOrder(partition.id(), verb, 0));
            return requireNonNull(cluster.await(desk().order("acme.workers", ticket, orderList))
                    .get(partition.id()));
        }

        void take() {
            var claim = new Claim(List.of(orders.id()), 1000, false, 0);
            desk().claim(worker, claim);
            assertThat(cluster.await(claim.grant()).loans().getFirst().lease().trySend())
                    .isTrue();
        }

        void say(long from, long to, Acknowledgement.Type type) {
            var verdicts = List.of(new Acknowledgement(from, to, type));
            assertThat(cluster.await(desk().acknowledge(worker, orders.id(), verdicts)))
                    .isEqualTo(QueueResult.OK);
        }
    }
}
