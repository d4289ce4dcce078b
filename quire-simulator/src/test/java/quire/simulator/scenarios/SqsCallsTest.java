package quire.simulator.scenarios;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import quire.broker.Host;
import quire.feature.queues.QueueDesk;
import quire.feature.queues.QueueMessage;
import quire.feature.queues.QueueOrder;
import quire.feature.queues.QueueService;
import quire.feature.queues.Settlement;
import quire.feature.queues.SqsAnswer;
import quire.feature.queues.SqsDesk;
import quire.feature.queues.SqsMessage;
import quire.feature.queues.SqsResult;
import quire.feature.queues.SqsTopics;
import quire.model.metadata.AdminCommand;
import quire.model.metadata.Login;
import quire.model.metadata.NodeInfo;
import quire.model.metadata.Tenant;
import quire.model.metadata.TenantCommand;
import quire.simulator.SimulatedNetwork;
import quire.simulator.SimulatedNode;
import quire.simulator.SimulatedPartition;
import quire.simulator.SimulatedSqsHost;

/** Requests about an SQS queue that are late, repeated or asked of a node that is behind. */
class SqsCallsTest extends QueueStory {
    private static final SqsDesk.Client PRESENT = () -> SqsResult.OK;
    private static final int HOUR_MILLIS = 3_600_000;

    private final SimulatedPartition queue = cluster.createTopic(
                    "acme.q", 1, Map.of(SqsTopics.TYPE, SqsTopics.STANDARD))
            .getFirst();
    private final SimulatedNode asked;

    SqsCallsTest() {
        queue.fill(1);
        cluster.awaitPreferredLeaders();
        asked = queue.followers().stream()
                .filter(node -> node != cluster.activeController())
                .findFirst()
                .orElseThrow();
        for (SimulatedNode node : cluster.nodes()) {
            node.broker().service(QueueDesk.class).attach(new Host());
            deskOf(node).attach(new SimulatedSqsHost(cluster));
        }
        cluster.await(deskOf(asked).count(queue.topic(), PRESENT));
    }

    private static SqsDesk deskOf(SimulatedNode node) {
        return node.broker().service(SqsDesk.class);
    }

    private CompletableFuture<SqsAnswer> poll(SimulatedNode via, int waitMillis) {
        return deskOf(via)
                .receive(queue.topic(), new SqsDesk.Wanted(10, 1000, HOUR_MILLIS, waitMillis), PRESENT)
                .answer();
    }

    /** Each as its offset and its count of deliveries. */
    private static List<String> namesIn(SqsAnswer answer) {
        assertThat(answer.result()).isEqualTo(SqsResult.OK);
        return answer.deliveries().stream()
                .map(each -> each.offset() + "#" + each.number())
                .toList();
    }

    private List<String> receive() {
        return namesIn(cluster.await(poll(asked, 0)));
    }

    private CompletableFuture<SqsAnswer> hide(int millis) {
        return deskOf(asked).settle(queue.topic(), List.of(new Settlement(0, 1, millis)), PRESENT);
    }

    private SimulatedNetwork.Hold holdFirst(Class<?> kind) {
        var isFirst = new AtomicBoolean(true);
        return cluster.network().hold(sent -> kind.isInstance(sent.message()) && isFirst.getAndSet(false));
    }

    @Test
    void aReceiveIsNotEmptyBecauseTheSweepIsSlow() {
        assertThat(receive()).containsExactly("0#1");
        queue.setClientClockAhead(60_000); // A timestamp that lies ahead makes the queue sweep.
        debtMillis = 4000;
        queue.produce("after this read, the sweep rests").awaitAcknowledged();
        assertThat(receive()).containsExactly("1#1");
        queue.produce("confirmed and visible").awaitAcknowledged();

        assertThat(receive()).containsExactly("2#1");
        assertThat(receive()).isEmpty();
    }

    @Test
    void aRepeatedChangeDoesNotUndoALaterOne() {
        assertThat(receive()).containsExactly("0#1");
        SimulatedNetwork.Hold first = holdFirst(SqsMessage.Settle.class);
        CompletableFuture<SqsAnswer> shortened = hide(2000);
        cluster.runFor(ofMillis(10));
        first.duplicateOldest();
        assertThat(cluster.await(shortened).result()).isEqualTo(SqsResult.OK);
        assertThat(cluster.await(hide(HOUR_MILLIS)).notInFlight()).isEmpty();

        first.deliver();
        cluster.runFor(ofSeconds(5));

        assertThat(receive()).isEmpty();
    }

    @Test
    void aPurgeThatIsHeldUpIsNotConfirmedByAnotherTry() {
        holdFirst(SqsMessage.Purge.class);

        assertThat(cluster.await(deskOf(asked).purge(queue.topic(), PRESENT)).result())
                .isEqualTo(SqsResult.UNAVAILABLE);
    }

    @Test
    void aPurgeFromAnEarlierEpochTakesNoLaterMessage() {
        SimulatedNetwork.Hold late = holdFirst(SqsMessage.Purge.class);
        CompletableFuture<SqsAnswer> purged = deskOf(asked).purge(queue.topic(), PRESENT);
        cluster.runFor(ofMillis(10));
        SimulatedNode leader = queue.leader();
        leader.setDuty(NodeInfo.Duty.MAINTENANCE);
        assertThat(cluster.await(purged).result()).isEqualTo(SqsResult.OK);
        leader.setDuty(NodeInfo.Duty.NORMAL);
        cluster.runUntil(() -> queue.isServed() && queue.leader() == leader, ofSeconds(120));
        queue.fill(1);

        late.deliver();
        cluster.runFor(ofSeconds(1));

        assertThat(receive()).containsExactly("1#1");
    }

    @Test
    void messagesInAReplyThatComesTooLateAreGivenBackUncounted() {
        SimulatedNetwork.Hold late = holdFirst(SqsMessage.Reply.class);
        assertThat(receive()).containsExactly("0#1");

        late.deliver();
        cluster.runFor(ofSeconds(1));

        assertThat(receive()).isEmpty();
    }

    @Test
    void aNodeThatHasNotHeardOfARevocationServesNothing() {
        cluster.administer(
                new TenantCommand.Create(new Tenant("acme", List.of(new Login("acme", "verifier")), Map.of()), 1));
        cluster.runFor(ofSeconds(1));
        SimulatedNetwork.Hold news = cluster.network().holdMetadataFor(asked);
        cluster.administer(new TenantCommand.Revoke("acme"));
        cluster.await(queue.leader().broker().sync());
        SqsDesk.Client client = () ->
                asked.broker().cluster().catalog().tenants().login("acme") == null ? SqsResult.DENIED : SqsResult.OK;

        CompletableFuture<SqsAnswer> answer = deskOf(asked)
                .receive(queue.topic(), new SqsDesk.Wanted(1, 1, 0, 0), client)
                .answer();
        cluster.runFor(ofMillis(500));
        news.deliver();

        assertThat(cluster.await(answer).result()).isEqualTo(SqsResult.DENIED);
    }

    @Test
    void anotherTenantsNewLoginHoldsARequestUpOnlyUntilItsNodeHasHeard() {
        for (int turn = 0; turn < 5; turn++) {
            SimulatedNetwork.Hold news = cluster.network().holdMetadataFor(asked);
            cluster.administer(new TenantCommand.Create(new Tenant("other" + turn, List.of(), Map.of()), turn));
            cluster.await(queue.leader().broker().sync());
            CompletableFuture<SqsAnswer> answer = deskOf(asked).count(queue.topic(), PRESENT);
            cluster.runFor(ofMillis(5));

            news.deliver();
            cluster.runFor(ofMillis(10));

            assertThat(answer).isDone();
        }
    }

    /** A link drops what waits beyond 32 MiB, and hot journals' entries with it. */
    @Test
    void largeMessagesAreAskedForAFewAtATime() {
        assertThat(repliesOnTheirWayAfterTheFirstTen(1 << 20)).isEqualTo(4);
    }

    @Test
    void smallMessagesAreAskedForManyAtATime() {
        assertThat(repliesOnTheirWayAfterTheFirstTen(0)).isBetween(50, 64);
    }

    private int repliesOnTheirWayAfterTheFirstTen(int paddingBytes) {
        queue.fill(80);
        deskOf(queue.leader()).attach(new SimulatedSqsHost(cluster, paddingBytes));
        var replies = new AtomicInteger();
        cluster.network().hold(sent -> sent.message() instanceof SqsMessage.Reply && replies.incrementAndGet() > 10);
        for (int i = 0; i < 80; i++) {
            var _ = deskOf(asked).receive(queue.topic(), new SqsDesk.Wanted(1, 1 << 20, HOUR_MILLIS, 0), PRESENT);
        }
        cluster.runFor(ofSeconds(1));
        return replies.get() - 10;
    }

    @Test
    void aLeaderThatIsCutOffDoesNotCallTheQueueEmpty() {
        assertThat(receive()).hasSize(1);
        SimulatedNode leader = queue.leader();
        cluster.isolate(leader);

        CompletableFuture<SqsAnswer> answer = poll(leader, 0);
        cluster.runFor(ofSeconds(15));

        assertThat(answer.join().result()).isEqualTo(SqsResult.UNAVAILABLE);
    }

    @Test
    void aPollIsWokenByALeaderThatHasTakenOver() {
        assertThat(receive()).hasSize(1);
        CompletableFuture<SqsAnswer> answer = poll(asked, 20_000);
        cluster.runFor(ofSeconds(1));
        SimulatedNode leader = queue.leader();
        leader.kill();
        queue.awaitLeaderOtherThan(leader);

        queue.fill(1);
        cluster.runFor(ofMillis(500));

        assertThat(answer).isDone();
        assertThat(namesIn(answer.join())).containsExactly("1#1");
    }

    @Test
    void aMessageThatIsDeletedWhileItAwaitsItsDeadLetterDoesNotComeBack() {
        SimulatedPartition dead = cluster.createTopic("acme.dead", 1, Map.of(SqsTopics.TYPE, SqsTopics.STANDARD))
                .getFirst();
        cluster.administer(new AdminCommand.ConfigureTopic(
                queue.topic().number(),
                Map.of(SqsTopics.DEAD_LETTER_TOPIC, "acme.dead", SqsTopics.MAX_RECEIVES, "1"),
                List.of()));
        cluster.network().hold(sent -> sent.message() instanceof QueueMessage.AppendLetters);
        assertThat(receive()).hasSize(1);
        cluster.await(hide(0));
        assertThat(receive()).isEmpty();

        assertThat(cluster.await(hide(Settlement.DELETE)).result()).isEqualTo(SqsResult.OK);
        cluster.administer(new AdminCommand.DeleteTopic(dead.topic().number()));
        cluster.runFor(ofSeconds(10));

        assertThat(receive()).isEmpty();
    }

    @Test
    void anEmptyPollSendsOneRequestAndTheQueueIsSoonOnlyItsRowAgain() {
        assertThat(receive()).hasSize(1);
        List<Object> sent = new ArrayList<>();
        cluster.network().hold(each -> each.message() instanceof SqsMessage && !sent.add(each.message()));

        CompletableFuture<SqsAnswer> answer = poll(asked, 20_000);
        cluster.runFor(ofSeconds(19));
        assertThat(answer).isNotDone();
        cluster.runFor(ofSeconds(12));

        assertThat(namesIn(answer.join())).isEmpty();
        assertThat(sent).hasExactlyElementsOfTypes(SqsMessage.Receive.class, SqsMessage.Reply.class);
        assertThat(queue.leader()
                        .broker()
                        .service(QueueService.class)
                        .counters()
                        .activeQueues
                        .sum())
                .isZero();
    }

    @Test
    void aShareGroupOfTheQueuesNameCannotTouchItsRow() {
        assertThat(receive()).hasSize(1);

        for (QueueOrder.Verb verb : List.of(QueueOrder.Verb.RESET, QueueOrder.Verb.DROP)) {
            cluster.await(desk().order("acme.q", 9, List.of(new QueueOrder(queue.id(), verb, 0))));
        }

        assertThat(receive()).isEmpty();
    }
}
