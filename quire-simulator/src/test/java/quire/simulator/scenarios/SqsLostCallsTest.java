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
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import quire.feature.queues.SqsAnswer;
import quire.feature.queues.SqsDesk;
import quire.feature.queues.SqsMessage;
import quire.feature.queues.SqsResult;
import quire.model.metadata.Login;
import quire.model.metadata.Tenant;
import quire.model.metadata.TenantCommand;
import quire.simulator.SimulatedNetwork;
import quire.simulator.SimulatedNode;
import quire.simulator.SimulatedPartition;

/** Requests about an SQS queue whose replies are lost or slow, or find the link full. */
class SqsLostCallsTest extends SqsThroughAnotherNode {

    /** What follows the loss of a reply. */
    enum Then {
        NOTHING,
        A_MOVE,
        A_FAILOVER
    }

    private CompletableFuture<SqsAnswer> withReplyLost(CompletableFuture<SqsAnswer> request, Then then) {
        SimulatedNetwork.Hold lost =
                cluster.network().hold(sent -> sent.message() instanceof SqsMessage.Reply reply && reply.permit() == 0);
        cluster.runUntil(() -> lost.size() == 1, ofSeconds(1));
        lost.close();
        switch (then) {
            case NOTHING -> {}
            case A_MOVE -> queue.routeTo(journalsElsewhere().getFirst());
            case A_FAILOVER -> queue.leader().kill();
        }
        return request;
    }

    @ParameterizedTest
    @CsvSource({"NOTHING,true", "A_MOVE,true", "A_FAILOVER,true", "NOTHING,false", "A_MOVE,false", "A_FAILOVER,false"})
    void aSendWhoseReplyIsLostIsConfirmedAndStoredOnce(Then then, boolean isFinalised) {
        if (!isFinalised) {
            beginAgainUnfinalised();
        }

        assertThat(answerTo(withReplyLost(send("job"), then)).result()).isEqualTo(SqsResult.OK);

        assertThat(messagesIn(poll(queue, 0))).containsExactly("job#1");
    }

    @Test
    void aSendThatArrivesAfterItsRepeatAndLaterSendsIsNotStoredAgain() {
        SimulatedNetwork.Hold late = holdFirst(SqsMessage.Send.class);
        for (int job = 0; job < 8; job++) {
            assertThat(answerTo(send("job " + job)).result()).isEqualTo(SqsResult.OK);
        }

        late.deliver();
        cluster.runFor(ofSeconds(1));

        assertThat(messagesIn(poll(queue, 0))).hasSize(8);
    }

    @Test
    void aSendThatIsStoredIsNotCalledDenied() {
        var isAllowed = new AtomicBoolean(true);
        CompletableFuture<SqsAnswer> sent = deskOf(asked)
                .send(
                        queue.topic(),
                        queue.batchWrittenBy(asked, "job").array(),
                        () -> isAllowed.getAndSet(false) ? SqsResult.OK : SqsResult.DENIED);

        assertThat(answerTo(withReplyLost(sent, Then.NOTHING)).result()).isEqualTo(SqsResult.UNAVAILABLE);
    }

    @ParameterizedTest
    @EnumSource
    void aReceiveWhoseReplyIsLostGetsItsMessageAllTheSame(Then then) {
        answerTo(send("job"));

        assertThat(messagesIn(withReplyLost(poll(queue, 0), then))).containsExactly("job#1");
    }

    @Test
    void messagesAreGivenBackHoweverLongTheirNodeIsCutOff() {
        answerTo(send("job"));
        CompletableFuture<SqsAnswer> first = withReplyLost(poll(queue, 0), Then.NOTHING);
        cluster.isolate(asked);
        assertThat(answerTo(first).result()).isEqualTo(SqsResult.UNAVAILABLE);
        cluster.runFor(ofSeconds(100));

        cluster.healAndSettle();

        assertThat(messagesIn(poll(queue, 0))).containsExactly("job#1");
    }

    @Test
    @ExpectedToFail(value = "No other node can tell whether its client got them", withExceptions = AssertionError.class)
    void messagesAreGivenBackThoughTheirNodeDies() {
        answerTo(send("job"));
        var _ = withReplyLost(poll(queue, 0), Then.NOTHING);

        asked.kill();
        cluster.runFor(ofSeconds(15));

        asked = queue.leader();
        assertThat(messagesIn(poll(queue, 0))).containsExactly("job#1");
    }

    @Test
    @ExpectedToFail(
            value = "Every delivery would have to wait for the last one's confirmation",
            withExceptions = AssertionError.class)
    void aLostDeliveryIsNotCountedThoughItsTimeoutEndsFirst() {
        answerTo(send("job"));
        var brief = new SqsDesk.Wanted(1, 1000, 500, 0);
        var _ = withReplyLost(
                deskOf(asked).receive(queue.topic(), brief, PRESENT).answer(), Then.NOTHING);
        cluster.runFor(ofSeconds(1));

        asked = queue.leader();
        assertThat(messagesIn(poll(queue, 0))).containsExactly("job#1");
    }

    @Test
    void aReceiveThatArrivesAfterItWasGivenUpHidesNothing() {
        answerTo(send("job"));
        SimulatedNetwork.Hold late = cluster.network().hold(sent -> sent.message() instanceof SqsMessage.Receive);
        assertThat(answerTo(poll(queue, 0)).result()).isEqualTo(SqsResult.UNAVAILABLE);
        cluster.runFor(ofSeconds(1));

        late.deliver();
        cluster.runFor(ofSeconds(1));

        assertThat(messagesIn(poll(queue, 0))).containsExactly("job#1");
    }

    @Test
    void beforeTheUpgradeIsFinalisedALostReplyIsNotTakenForAnEmptyQueue() {
        beginAgainUnfinalised();
        answerTo(send("job"));
        SimulatedNetwork.Hold late = holdFirst(SqsMessage.Reply.class);
        assertThat(answerTo(poll(queue, 0)).result()).isEqualTo(SqsResult.UNAVAILABLE);

        late.deliver();
        cluster.runFor(ofSeconds(1));

        assertThat(messagesIn(poll(queue, 0))).containsExactly("job#1");
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void aReceiveThatMeetsAMoveIsAnsweredByTheNewLeader(boolean isFinalised) {
        if (!isFinalised) {
            beginAgainUnfinalised();
        }
        SimulatedNetwork.Hold slow = holdFirst(SqsMessage.Receive.class);
        CompletableFuture<SqsAnswer> receive = poll(queue, 0);
        cluster.runUntil(() -> slow.size() == 1, ofSeconds(1));
        queue.moveTo(journalsElsewhere().getFirst());

        slow.deliver();

        assertThat(messagesIn(receive)).isEmpty();
    }

    @ParameterizedTest
    @EnumSource
    void aReleaseThatHasTakenEffectIsNotRefused(Then then) {
        answerTo(send("job"));
        SqsAnswer.Delivery received = answerTo(poll(queue, 0)).deliveries().getFirst();

        SqsAnswer answer = answerTo(withReplyLost(settle(received, 0), then));

        assertThat(answer.notInFlight()).isEmpty();
        assertThat(messagesIn(poll(queue, 0))).containsExactly("job#2");
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void aLongPollWhoseWakeIsLostGetsItsMessageSoon(boolean isFinalised) {
        if (!isFinalised) {
            beginAgainUnfinalised();
        }
        CompletableFuture<SqsAnswer> waiting = poll(queue, 20_000);
        cluster.runFor(ofSeconds(1));
        holdFirst(SqsMessage.Wake.class);

        answerTo(send("job"));
        cluster.runFor(ofSeconds(2));

        assertThat(waiting).isDone();
        assertThat(messagesIn(waiting)).containsExactly("job#1");
    }

    /** Each may have 4 MiB on its way, and the link holds 32. */
    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void manyTenantsLargeRepliesAllArrive(boolean isFinalised) {
        if (!isFinalised) {
            beginAgainUnfinalised();
        }
        List<SimulatedPartition> queues = IntStream.range(0, 16)
                .mapToObj(tenant -> createQueueBesideTheFirst("tenant" + tenant + ".q", 4))
                .toList();
        paddingBytes = 1 << 20;
        attachHosts();
        cluster.network().limitLink(queue.leader(), asked, 40 << 20);
        var largeReplies = new AtomicInteger();
        cluster.network()
                .hold(sent -> sent.message() instanceof SqsMessage.Reply reply
                        && reply.answer().sizeBytes() > 0
                        && largeReplies.incrementAndGet() < 0);

        List<CompletableFuture<SqsAnswer>> polls = new ArrayList<>();
        queues.forEach(each -> IntStream.range(0, 4).forEach(_ -> polls.add(poll(each, 0))));

        assertThat(polls)
                .allSatisfy(each ->
                        assertThat(messagesIn(each)).singleElement().asString().endsWith("#1"));
        assertThat(largeReplies).hasValue(polls.size());
    }

    @Test
    void aReplyThatIsOnlySlowIsWaitedFor() {
        answerTo(send("job"));
        paddingBytes = 1 << 20;
        attachHosts();
        cluster.network().limitLink(queue.leader(), asked, 150_000);

        assertThat(messagesIn(poll(queue, 0))).containsExactly("job#1");
    }

    @Test
    void aQueueWhoseReceivesAreStuckHoldsUpNoOtherOfItsTenant() {
        SimulatedPartition stuck = createQueueBesideTheFirst("acme.stuck", 1);
        cluster.network()
                .hold(sent -> sent.message() instanceof SqsMessage.Receive receive
                        && receive.envelope().partitionId() == stuck.id());
        IntStream.range(0, 100)
                .forEach(_ -> deskOf(asked).receive(stuck.topic(), new SqsDesk.Wanted(1, 1, 0, 0), PRESENT));
        answerTo(send("job"));

        CompletableFuture<SqsAnswer> fresh = poll(queue, 0);
        cluster.runFor(ofMillis(100));

        assertThat(fresh).isDone();
        assertThat(messagesIn(fresh)).containsExactly("job#1");
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void anotherTenantsChangesHoldUpNoRequest(boolean hasLogin) {
        if (hasLogin) {
            cluster.administer(
                    new TenantCommand.Create(new Tenant("acme", List.of(new Login("acme", "verifier")), Map.of()), 1));
        }
        cluster.runFor(ofSeconds(1));
        SimulatedNetwork.Hold slow = holdFirst(SqsMessage.Count.class);
        CompletableFuture<SqsAnswer> counted = deskOf(asked).count(queue.topic(), PRESENT);
        cluster.runFor(ofMillis(10));
        cluster.administer(new TenantCommand.Create(new Tenant("other", List.of(), Map.of()), 2));
        SimulatedNode leader = queue.leader();
        cluster.await(leader.broker().sync());
        holdFirst(SqsMessage.Count.class);

        slow.deliver();
        cluster.runFor(ofMillis(100));

        assertThat(counted).isDone();
    }

    @Test
    @ExpectedToFail(value = "That waits for cluster version 4", withExceptions = AssertionError.class)
    void beforeTheUpgradeIsFinalisedMessagesAreGivenBackToo() {
        beginAgainUnfinalised();

        messagesAreGivenBackHoweverLongTheirNodeIsCutOff();
    }

    @Test
    @ExpectedToFail(value = "Only the leader that made the delivery is told", withExceptions = AssertionError.class)
    void messagesOfAClientThatHasLeftAreGivenBackThoughTheLeaderFails() {
        answerTo(send("job"));
        List<SqsAnswer.Delivery> unsent = answerTo(poll(queue, 0)).deliveries();

        SimulatedNode leader = queue.leader();
        leader.losePower();
        deskOf(asked).giveBack(queue.topic(), unsent);
        queue.awaitLeaderOtherThan(leader);
        cluster.runFor(ofSeconds(15));

        assertThat(messagesIn(poll(queue, 0))).containsExactly("job#1");
    }

    private SimulatedPartition createQueueBesideTheFirst(String name, int messages) {
        SimulatedPartition other = createQueue(name);
        if (other.journal() != queue.journal()) {
            other.moveTo(queue.journal());
        }
        other.fill(messages);
        return other;
    }
}
