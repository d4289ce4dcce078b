package quire.simulator.scenarios;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import quire.broker.ProducerConnection;
import quire.feature.transactions.coordinator.TransactionDesk;
import quire.feature.transactions.protocol.ProducerSession;
import quire.feature.transactions.protocol.Ruling;
import quire.feature.transactions.protocol.TransactionMessage;
import quire.model.Outcome;
import quire.model.metadata.AdminCommand;
import quire.model.metadata.NodeInfo;
import quire.model.metadata.Quota;
import quire.model.metadata.TenantCommand;
import quire.protocol.DetourMessage;
import quire.simulator.Attempt;
import quire.simulator.KeyedRecord;
import quire.simulator.SimulatedCluster;
import quire.simulator.SimulatedNode;
import quire.simulator.SimulatedPartition;
import quire.simulator.TransactionalProducer;
import quire.simulator.TransactionalProducer.Protocol;

class TransactionTest {
    private static final int LARGE_MESSAGES = 60;

    /** So few producers that a partition lists only four aborts. */
    private final SimulatedCluster cluster =
            SimulatedCluster.withNodes(3).maxProducers(100).start();

    private final SimulatedPartition orders = cluster.createPartition("shop.orders");
    private final SimulatedPartition payments = cluster.createPartition("shop.payments");

    private TransactionalProducer start(String id, Protocol protocol) {
        var producer = new TransactionalProducer(cluster, "shop." + id, protocol, ofSeconds(30));
        succeed(producer.init());
        return producer;
    }

    private void succeed(CompletableFuture<Boolean> call) {
        assertThat(cluster.await(call)).isTrue();
    }

    private void endAndAwaitMarkers(TransactionalProducer producer, boolean commits) {
        succeed(producer.end(commits));
        cluster.runFor(ofSeconds(1));
    }

    @ParameterizedTest
    @EnumSource
    void anOpenTransactionHoldsBackLaterMessagesAndAnAbortedOneIsNeverShown(Protocol protocol) {
        TransactionalProducer till = start("till", protocol);
        succeed(till.write(orders, "cancelled"));
        succeed(till.end(false));
        orders.produce("before").awaitAcknowledged();
        succeed(till.write(orders, "ordered"));
        succeed(till.write(payments, "paid"));
        orders.produce("after").awaitAcknowledged();
        assertThat(orders.consumeCommitted()).containsExactly("before");
        assertThat(payments.consumeCommitted()).isEmpty();

        endAndAwaitMarkers(till, true);

        assertThat(orders.consumeCommitted()).containsExactly("before", "ordered", "after");
        assertThat(payments.consumeCommitted()).containsExactly("paid");
    }

    @Test
    void aDecisionThatOvertakesTheCoordinatorsPermissionKeepsTheBatchOut() {
        TransactionalProducer till = start("till", Protocol.OLDER);
        succeed(till.add(orders));
        var permissions = cluster.network().hold(envelope -> envelope.message() instanceof TransactionMessage.Enlisted);
        Attempt late = orders.produce(till.batch("cancelled", 0));
        cluster.runUntil(() -> permissions.size() > 0, ofSeconds(1));
        endAndAwaitMarkers(till, false);

        permissions.deliver();

        assertThat(late.awaitOutcome()).isEqualTo(Outcome.UNAVAILABLE);
        assertThat(orders.consumeAll()).isEmpty();
    }

    @Test
    void theNextTransactionBringsTheMarkerThatIsOwedAndTheLateDecisionLeavesItOpen() {
        TransactionalProducer till = start("till", Protocol.KIP_890);
        var decisions =
                cluster.network().hold(envelope -> envelope.message() instanceof TransactionMessage.EndTransaction);
        succeed(till.write(orders, "first"));
        succeed(till.end(true));
        succeed(till.write(orders, "second"));
        assertThat(orders.consumeCommitted()).containsExactly("first");

        decisions.deliver();
        cluster.runFor(ofSeconds(1));

        assertThat(orders.consumeCommitted()).containsExactly("first");
        endAndAwaitMarkers(till, true);
        assertThat(orders.consumeAll()).containsExactly("first", "", "second", "");
        assertThat(orders.consumeCommitted()).containsExactly("first", "second");
    }

    @Test
    void oneLateDecisionDoesNotSlowTheTransactionsAfterIt() {
        TransactionalProducer till = start("till", Protocol.KIP_890);
        var decisions =
                cluster.network().hold(envelope -> envelope.message() instanceof TransactionMessage.EndTransaction);
        commitBackToBack(till, 2);
        decisions.deliver();
        Duration afterTheDelay = commitBackToBack(till, 40);
        cluster.runFor(ofSeconds(1));

        assertThat(afterTheDelay).isLessThan(commitBackToBack(till, 1).multipliedBy(2 * 40));
        cluster.runFor(ofSeconds(1));
        assertThat(orders.consumeCommitted()).hasSize(43);
    }

    private Duration commitBackToBack(TransactionalProducer producer, int transactions) {
        Duration start = cluster.elapsed();
        for (int i = 0; i < transactions; i++) {
            succeed(producer.write(orders, "ordered"));
            succeed(producer.end(true));
        }
        return cluster.elapsed().minus(start);
    }

    @Test
    void aTransactionOutlastsAMoveAndAnOutage() {
        TransactionalProducer till = start("till", Protocol.KIP_890);
        TransactionalProducer kiosk = start("kiosk", Protocol.OLDER);
        succeed(till.write(orders, "first"));
        succeed(kiosk.write(orders, "cancelled"));
        orders.moveTo(payments.journal());
        endAndAwaitMarkers(kiosk, false);
        cluster.nodes().forEach(SimulatedNode::losePower);
        cluster.healAndSettle();
        assertThat(orders.consumeCommitted()).isEmpty();

        succeed(till.write(orders, "second"));
        endAndAwaitMarkers(till, true);

        assertThat(orders.consumeCommitted()).containsExactly("first", "second");
    }

    @Test
    void aTransactionWhoseProducerHasGoneIsAbortedAtItsTimeout() {
        succeed(start("till", Protocol.KIP_890).write(orders, "abandoned"));
        orders.produce("after").awaitAcknowledged();
        cluster.runFor(ofSeconds(29));
        assertThat(orders.consumeCommitted()).isEmpty();

        cluster.runFor(ofSeconds(2));

        assertThat(orders.consumeCommitted()).containsExactly("after");
    }

    @Test
    void aPowerCutDoesNotRenewATransactionsTimeout() {
        succeed(startApartFrom(orders).write(orders, "abandoned"));
        orders.produce("after").awaitAcknowledged();
        cluster.runFor(ofSeconds(27));

        cluster.nodes().forEach(SimulatedNode::losePower);
        cluster.healAndSettle();
        cluster.runFor(ofSeconds(6));

        assertThat(orders.consumeCommitted()).containsExactly("after");
    }

    @Test
    void aCommitIsShownThoughItsCoordinatorCannotReachThePartition() {
        TransactionalProducer till = startApartFrom(orders);
        succeed(till.write(orders, "ordered"));
        keepApart(till.coordinator(), orders.leader());

        succeed(till.end(true));
        cluster.runFor(ofSeconds(3));

        assertThat(orders.consumeCommitted()).containsExactly("ordered");
    }

    @Test
    void aTransactionBeginsThoughThePartitionCannotReachItsCoordinator() {
        TransactionalProducer till = startApartFrom(orders);
        keepApart(till.coordinator(), orders.leader());

        succeed(till.write(orders, "ordered"));
        endAndAwaitMarkers(till, true);

        assertThat(orders.consumeCommitted()).containsExactly("ordered");
    }

    /** Replication goes on, so that no leadership moves. */
    private void keepApart(SimulatedNode one, SimulatedNode other) {
        cluster.network()
                .hold(sent -> (sent.message() instanceof TransactionMessage || sent.message() instanceof DetourMessage)
                        && sent.from() != sent.to()
                        && Set.of(one.id(), other.id()).containsAll(List.of(sent.from(), sent.to())));
    }

    private TransactionalProducer startApartFrom(SimulatedPartition partition) {
        return IntStream.range(0, 20)
                .mapToObj(i -> start("till" + i, Protocol.KIP_890))
                .filter(till -> till.coordinator() != partition.leader())
                .findFirst()
                .orElseThrow();
    }

    @Test
    void aLeaderThatIsNeverToldOfADecisionAsksForIt() {
        TransactionalProducer till = start("till", Protocol.KIP_890);
        cluster.network().hold(envelope -> envelope.message() instanceof TransactionMessage.EndTransaction);
        succeed(till.write(orders, "ordered"));
        succeed(till.end(true));

        cluster.runFor(ofSeconds(11));

        assertThat(orders.consumeCommitted()).containsExactly("ordered");
    }

    @Test
    void aBatchOfAnAbortedTransactionIsNotAcknowledgedAsPartOfTheNext() {
        TransactionalProducer till = start("till", Protocol.OLDER);
        Attempt.Content aborted = till.batch("ordered", 0);
        succeed(till.write(orders, "ordered"));
        succeed(till.end(false));
        succeed(till.add(orders));

        assertThat(orders.produce(aborted).awaitOutcome()).isEqualTo(Outcome.INVALID_TRANSACTION_STATE);
    }

    @Test
    void aClientThatReusesSequencesCanRepeatAnAbortedTransactionButNotACommittedOne() {
        TransactionalProducer till = start("till", Protocol.OLDER);
        succeed(till.add(orders));
        orders.produceUnableToGoBack(till.batch("ordered", 0)).awaitAcknowledged();
        succeed(till.end(false));
        succeed(till.add(orders));
        orders.skipSequences(till.batch("ordered", 0).producerId(), 0);

        long offset = orders.produceUnableToGoBack(till.batch("ordered", 0)).awaitAcknowledged();
        assertThat(orders.produceUnableToGoBack(till.batch("ordered", 0)).awaitAcknowledged())
                .as("a retry")
                .isEqualTo(offset);
        succeed(till.end(true));
        succeed(till.add(orders));

        assertThat(orders.produceUnableToGoBack(till.batch("ordered", 0)).awaitOutcome())
                .isEqualTo(Outcome.INVALID_TRANSACTION_STATE);
        assertThat(orders.consumeCommitted()).containsExactly("ordered");
    }

    @Test
    void aLateCopyOfACommittedBatchIsNotTakenForOneOfALaterAbortedTransaction() {
        TransactionalProducer till = start("till", Protocol.OLDER);
        Attempt.Content paid = till.batch("paid", 0);
        succeed(till.add(orders));
        orders.produceUnableToGoBack(paid).awaitAcknowledged();
        succeed(till.end(true));
        succeed(till.add(orders));
        for (int i = 0; i < 8; i++) {
            orders.produceUnableToGoBack(till.batch("cancelled", i + 1)).awaitAcknowledged();
            orders.produce("other").awaitAcknowledged();
        }
        succeed(till.end(false));
        succeed(till.add(orders));

        assertThat(orders.produceUnableToGoBack(paid).awaitOutcome()).isEqualTo(Outcome.INVALID_TRANSACTION_STATE);
    }

    @Test
    void aSequenceCannotBeReusedWithinATransaction() {
        TransactionalProducer till = start("till", Protocol.OLDER);
        succeed(till.write(orders, "ordered"));

        assertThat(orders.produceUnableToGoBack(till.batch("another", 0)).awaitOutcome())
                .isEqualTo(Outcome.INVALID_TRANSACTION_STATE);
    }

    @Test
    void aBatchIsRefusedIfItsPartitionWasNotAddedOrItsProducerIsFenced() {
        TransactionalProducer till = start("till", Protocol.OLDER);
        assertThat(orders.produce(till.batch("stray", 0)).awaitOutcome()).isEqualTo(Outcome.INVALID_TRANSACTION_STATE);
        succeed(till.write(orders, "cancelled"));

        start("till", Protocol.OLDER);

        assertThat(orders.produce(till.batch("zombie", 1)).awaitOutcome()).isEqualTo(Outcome.STALE_PRODUCER_EPOCH);
        assertThat(orders.consumeCommitted()).isEmpty();
    }

    @Test
    void aFirstBatchThatMeetsAHandoverIsAnswered() {
        TransactionalProducer till = start("till", Protocol.OLDER);
        SimulatedNode leaving = orders.leader();
        List<Attempt> attempts = new ArrayList<>();
        leaving.broker().administer(List.of(new AdminCommand.SetDuty(leaving.id(), NodeInfo.Duty.MAINTENANCE)), 1000);
        cluster.runUntil(
                () -> {
                    attempts.add(orders.produceVia(leaving, till.batch("stray", 0)));
                    return orders.ledBy(leaving) == null;
                },
                ofSeconds(5));

        cluster.runFor(ofMillis(500));

        assertThat(attempts).allMatch(Attempt::isAnswered);
    }

    @Test
    void aTransactionKeepsItsSequenceThoughItsProducerIsForgottenMeanwhile() {
        TransactionalProducer till = start("till", Protocol.KIP_890);
        succeed(till.write(orders, "first"));
        IntStream.range(0, 100)
                .forEach(id -> orders.produce(Attempt.Content.idempotent("other", 100 + id, 0))
                        .awaitAcknowledged());
        cluster.runFor(ofSeconds(1));

        Attempt repeat = orders.produce(till.batch("first", 0));
        assertThat(repeat.awaitAcknowledged()).isZero();
        assertThat(repeat.searchedBytes()).isPositive();
        succeed(till.write(orders, "second"));
        endAndAwaitMarkers(till, true);

        assertThat(orders.consumeCommitted()).hasSize(102).startsWith("first").endsWith("second");
    }

    @Test
    void aTenantOverItsQuotaCanStillEndItsTransactions() {
        TransactionalProducer till = start("till", Protocol.KIP_890);
        succeed(till.write(orders, "ordered"));
        assertThat(cluster.administer(new TenantCommand.SetQuotas("shop", Map.of(Quota.STORED_BYTES, 1L)))
                        .isOk())
                .isTrue();
        cluster.runUntil(() -> payments.produce("more").awaitOutcome() == Outcome.OVER_QUOTA, ofSeconds(5));

        endAndAwaitMarkers(till, true);

        assertThat(orders.consumeCommitted()).containsExactly("ordered");
    }

    @Test
    void aSuspendedTenantsTransactionsStillGetTheirMarkers() {
        endOneAndAbandonAnotherAfter(
                Outcome.SUSPENDED,
                () -> assertThat(cluster.administer(new TenantCommand.SetSuspended("shop", true))
                                .isOk())
                        .isTrue());
    }

    @Test
    void markersAreWrittenThoughEveryDiskIsFull() {
        endOneAndAbandonAnotherAfter(Outcome.DISK_FULL, () -> cluster.nodes().forEach(node -> node.fillDisk(1000)));
    }

    private void endOneAndAbandonAnotherAfter(Outcome refusal, Runnable cause) {
        TransactionalProducer till = start("till", Protocol.KIP_890);
        succeed(start("kiosk", Protocol.OLDER).write(orders, "abandoned"));
        succeed(till.write(orders, "ordered"));
        cause.run();
        cluster.runUntil(() -> payments.produce("more").awaitOutcome() == refusal, ofSeconds(5));

        succeed(till.end(true));
        cluster.runFor(ofSeconds(31));

        assertThat(orders.consumeCommitted()).containsExactly("ordered");
        assertThat(orders.produce("more").awaitOutcome()).isEqualTo(refusal);
    }

    @Test
    void aProducerMayWriteOutsideATransactionOnlyWhileItHasNoneOpenInThePartition() {
        TransactionalProducer till = start("till", Protocol.OLDER);
        succeed(till.write(orders, "cancelled"));
        Attempt.Content inside = till.batch("stray", 1);
        var outside = new Attempt.Content("stray", 1, inside.producerId(), 1, inside.producerEpoch());

        assertThat(orders.produce(outside).awaitOutcome()).isEqualTo(Outcome.INVALID_TRANSACTION_STATE);

        endAndAwaitMarkers(till, false);
        orders.produce(outside).awaitAcknowledged();
        assertThat(orders.consumeCommitted()).containsExactly("stray");
    }

    @Test
    void aLateCopyOfACommitLeavesTheNextTransactionOpen() {
        deliverACommitAgainDuringTheNextTransaction(Protocol.KIP_890);
    }

    @Test
    void aLateCopyOfAnOlderClientsCommitLeavesItsNextTransactionOpen() {
        deliverACommitAgainDuringTheNextTransaction(Protocol.OLDER);
    }

    @Test
    @ExpectedToFail(
            value = "nothing tells it from the first write after a refused one",
            withExceptions = AssertionError.class)
    void aLateWriteOfAnOlderClientsAbortedTransactionDoesNotJoinItsNext() {
        TransactionalProducer till = start("till", Protocol.OLDER);
        ProducerConnection cutOff = connect();
        succeed(till.add(orders));
        Attempt.Content givenUp = till.batch("cancelled", 0);
        succeed(till.end(false));
        succeed(till.add(orders));

        assertThat(orders.produceOn(cutOff, givenUp).awaitOutcome()).isNotEqualTo(Outcome.OK);

        orders.produceOn(connect(), till.batch("ordered", 0)).awaitAcknowledged();
        endAndAwaitMarkers(till, true);
        assertThat(orders.consumeCommitted()).containsExactly("ordered");
    }

    @Test
    void aLateWriteDoesNotFollowTheNextTransactionsOwnThoughItsSequenceFits() {
        TransactionalProducer till = start("till", Protocol.OLDER);
        ProducerConnection cutOff = connect();
        Attempt.Content givenUp = till.batch("cancelled", 2);
        abortAfterOneWrite(till, cutOff);
        orders.produceOn(connect(), till.batch("ordered", 1)).awaitAcknowledged();

        assertThat(orders.produceOn(cutOff, givenUp).awaitOutcome()).isNotEqualTo(Outcome.OK);
    }

    @Test
    void aLateWriteDoesNotFollowTheNextTransactionsOwnThoughItsLeaderWasAwayAtTheAbort() {
        TransactionalProducer till = start("till", Protocol.OLDER);
        ProducerConnection cutOff = connect();
        Attempt.Content givenUp = till.batch("cancelled", 2);
        whileTheLeaderIsAway(() -> abortAfterOneWrite(till, connect()));
        orders.produceOn(connect(), till.batch("ordered", 1)).awaitAcknowledged();

        assertThat(orders.produceOn(cutOff, givenUp).awaitOutcome()).isNotEqualTo(Outcome.OK);
    }

    @Test
    void anOlderClientKeepsItsConnectionThroughAHandBack() {
        TransactionalProducer till = start("till", Protocol.OLDER);
        ProducerConnection connection = connect();
        whileTheLeaderIsAway(() -> abortAfterOneWrite(till, connect()));

        assertThat(orders.produceOn(connection, till.batch("ordered", 1)).awaitOutcome())
                .isEqualTo(Outcome.OK);
    }

    private void whileTheLeaderIsAway(Runnable story) {
        SimulatedNode leader = orders.leader();
        leader.setDuty(NodeInfo.Duty.MAINTENANCE);
        cluster.runUntil(() -> orders.isServed() && orders.leader() != leader, ofSeconds(10));
        story.run();
        leader.setDuty(NodeInfo.Duty.NORMAL);
        cluster.runUntil(() -> orders.isServed() && orders.leader() == leader, ofSeconds(60));
    }

    @Test
    void anOlderClientKeepsItsConnectionThroughAnOrdinaryAbort() {
        TransactionalProducer till = start("till", Protocol.OLDER);
        ProducerConnection connection = connect();
        abortAfterOneWrite(till, connection);

        assertThat(orders.produceOn(connection, till.batch("ordered", 1)).awaitOutcome())
                .isEqualTo(Outcome.OK);
    }

    @Test
    @ExpectedToFail(
            value = "nothing tells it from the first write after an ordinary abort",
            withExceptions = AssertionError.class)
    void aLateWriteDoesNotOpenTheNextTransactionThoughAnEarlierOneArrived() {
        TransactionalProducer till = start("till", Protocol.OLDER);
        ProducerConnection cutOff = connect();
        Attempt.Content givenUp = till.batch("cancelled", 1);
        abortAfterOneWrite(till, cutOff);

        assertThat(orders.produceOn(cutOff, givenUp).awaitOutcome()).isNotEqualTo(Outcome.OK);
    }

    /** As when its only message was too large. */
    @Test
    void anOlderClientKeepsItsConnectionThroughAnAbortOfNothing() {
        TransactionalProducer till = start("till", Protocol.OLDER);
        ProducerConnection connection = connect();
        succeed(till.add(orders));
        succeed(till.end(false));
        succeed(till.add(orders));

        assertThat(orders.produceOn(connection, till.batch("ordered", 0)).awaitOutcome())
                .isEqualTo(Outcome.OK);
    }

    private ProducerConnection connect() {
        cluster.runUntil(orders::isServed, ofSeconds(10));
        return new ProducerConnection(orders.leader().elapsedNanos(), () -> false);
    }

    private void abortAfterOneWrite(TransactionalProducer producer, ProducerConnection connection) {
        succeed(producer.add(orders));
        orders.produceOn(connection, producer.batch("cancelled", 0)).awaitAcknowledged();
        succeed(producer.end(false));
        succeed(producer.add(orders));
    }

    @ParameterizedTest
    @CsvSource({"true, OVERTAKEN", "false, GRANTED"})
    void aCoordinatorThatWasAwayDoubtsAnOldConnectionsCommitIfItsClientRepeatsThem(boolean repeats, Ruling expected) {
        TransactionalProducer till = start("till", Protocol.OLDER);
        Attempt.Content first = till.batch("first", 0);
        succeed(till.write(orders, "first"));
        SimulatedNode earlier = till.coordinator();
        long connectedNanos = earlier.elapsedNanos();
        earlier.setDuty(NodeInfo.Duty.MAINTENANCE);
        cluster.runUntil(() -> till.coordinatingJournal().hasLeader() && till.coordinator() != earlier, ofSeconds(10));
        // Or a node with stale metadata may send the commit to the earlier one, which then knows of a newer connection.
        cluster.runFor(ofSeconds(1));
        succeed(till.end(true));
        succeed(till.write(orders, "half of the second"));
        earlier.setDuty(NodeInfo.Duty.NORMAL);
        cluster.runUntil(() -> till.coordinatingJournal().leader() == earlier.id(), ofSeconds(25));
        cluster.runFor(ofSeconds(1));

        var sender = new ProducerSession("shop.till", first.producerId(), first.producerEpoch());
        var late = earlier.broker()
                .service(TransactionDesk.class)
                .end(sender, true, false, new TransactionDesk.Origin(connectedNanos, repeats));

        assertThat(cluster.await(late).ruling()).isEqualTo(expected);
        succeed(till.end(true));
    }

    @Test
    void aLateCopyOfAnOlderClientsCommitIsRefusedThoughAnotherCoordinatorTookItsRepeat() {
        TransactionalProducer till = start("till", Protocol.OLDER);
        Attempt.Content first = till.batch("first", 0);
        succeed(till.write(orders, "first"));
        succeed(till.end(true));
        SimulatedNode earlier = till.coordinator();
        earlier.setDuty(NodeInfo.Duty.MAINTENANCE);
        cluster.runUntil(() -> till.coordinatingJournal().hasLeader() && till.coordinator() != earlier, ofSeconds(10));
        long connectedNanos = till.coordinator().elapsedNanos() - 1;
        succeed(till.write(orders, "half of the second"));

        var sender = new ProducerSession("shop.till", first.producerId(), first.producerEpoch());
        var late = till.coordinator()
                .broker()
                .service(TransactionDesk.class)
                .end(sender, true, false, new TransactionDesk.Origin(connectedNanos, true));

        assertThat(cluster.await(late).ruling()).isNotEqualTo(Ruling.GRANTED);
    }

    private void deliverACommitAgainDuringTheNextTransaction(Protocol protocol) {
        TransactionalProducer till = start("till", protocol);
        Attempt.Content first = till.batch("first", 0);
        var sender = new ProducerSession("shop.till", first.producerId(), first.producerEpoch());
        succeed(till.write(orders, "first"));
        long connectedNanos = till.coordinator().elapsedNanos() - 1;
        succeed(till.end(true));
        succeed(till.write(orders, "half of the second"));

        TransactionDesk desk = till.coordinator().broker().service(TransactionDesk.class);
        assertThat(cluster.await(desk.end(
                                sender,
                                true,
                                protocol == Protocol.KIP_890,
                                new TransactionDesk.Origin(connectedNanos, true)))
                        .ruling())
                .isNotEqualTo(Ruling.GRANTED);

        cluster.runFor(ofSeconds(1));
        assertThat(orders.consumeCommitted()).containsExactly("first");
    }

    @Test
    void aConsumerGetsPastAbortsWhoseMarkersTakeSecondsToFind() {
        abortLongTransactionsOnSlowDisks(orders);

        assertThat(orders.consumeCommitted()).hasSize(LARGE_MESSAGES).allMatch(text -> text.startsWith("coffee="));
    }

    @Test
    void compactionGetsPastAbortsWhoseMarkersTakeSecondsToFind() {
        SimulatedPartition prices = createCompacted();
        abortLongTransactionsOnSlowDisks(prices);

        cluster.runFor(ofSeconds(200));

        assertThat(prices.consumeCommitted().size()).isOne();
    }

    private void abortLongTransactionsOnSlowDisks(SimulatedPartition partition) {
        List<TransactionalProducer> tills = IntStream.range(0, 6)
                .mapToObj(i -> start("till" + i, Protocol.KIP_890))
                .toList();
        tills.forEach(till -> succeed(till.write(partition, "tea=1")));
        for (int i = 0; i < LARGE_MESSAGES; i++) {
            partition.produce("coffee=" + "9".repeat(300_000)).awaitAcknowledged();
        }
        cluster.nodes().forEach(node -> node.slowDisk(ofMillis(100)));
        tills.forEach(till -> succeed(till.end(false)));
        cluster.runFor(ofSeconds(1));
    }

    private SimulatedPartition createCompacted() {
        return cluster.createTopic(
                        "shop.prices", 1, Map.of("cleanup.policy", "compact", "max.compaction.lag.ms", "100"))
                .getFirst();
    }

    @Test
    void whatADeletionLeavesOfATransactionStaysHiddenUntilItIsAborted() {
        TransactionalProducer till = start("till", Protocol.KIP_890);
        succeed(till.write(orders, "deleted"));
        succeed(till.write(orders, "cancelled"));
        orders.produce("after").awaitAcknowledged();
        assertThat(cluster.await(orders.trimVia(orders.leader(), 1))).isEqualTo(Outcome.OK);
        assertThat(orders.consumeCommitted()).isEmpty();

        endAndAwaitMarkers(till, false);

        assertThat(orders.consumeCommitted()).containsExactly("after");
    }

    @Test
    void abortsThatAreNoLongerListedAreFoundAcrossPieces() {
        List<TransactionalProducer> tills = List.of(start("till", Protocol.KIP_890), start("kiosk", Protocol.OLDER));
        List<String> committed = new ArrayList<>();
        for (int round = 0; round < 30; round++) {
            int winner = round % 3;
            for (int i = 0; i < tills.size(); i++) {
                succeed(tills.get(i).write(orders, round + " by " + i));
            }
            if (round % 7 == 0) {
                orders.moveTo((orders.journal() + 1) % 2);
            }
            for (int i = 0; i < tills.size(); i++) {
                succeed(tills.get(i).end(i == winner));
                committed.addAll(i == winner ? List.of(round + " by " + i) : List.of());
            }
        }
        cluster.runFor(ofSeconds(1));

        assertThat(orders.consumeCommitted()).isEqualTo(committed);
    }

    @Test
    void compactionLetsNoOpenOrAbortedValueReplaceACommittedOne() {
        SimulatedPartition prices = createCompacted();
        TransactionalProducer till = start("till", Protocol.KIP_890);
        succeed(till.write(prices, "tea=1"));
        succeed(till.write(prices, "tea=2"));
        succeed(till.end(true));
        succeed(till.write(prices, "tea=3"));
        cluster.runFor(ofSeconds(5));
        assertThat(prices.consumeCommitted()).containsExactly("tea=2");

        succeed(till.end(false));
        cluster.runFor(ofSeconds(5));

        assertThat(prices.readRecords())
                .map(KeyedRecord::text)
                .as("a value, and the last marker")
                .containsExactly("tea=2", "");
    }
}
