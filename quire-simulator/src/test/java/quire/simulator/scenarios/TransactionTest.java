package quire.simulator.scenarios;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import quire.feature.transactions.protocol.TransactionMessage;
import quire.model.Outcome;
import quire.model.metadata.AdminCommand;
import quire.model.metadata.NodeInfo;
import quire.model.metadata.Quota;
import quire.model.metadata.TenantCommand;
import quire.simulator.Attempt;
import quire.simulator.KeyedRecord;
import quire.simulator.SimulatedCluster;
import quire.simulator.SimulatedNode;
import quire.simulator.SimulatedPartition;
import quire.simulator.TransactionalProducer;
import quire.simulator.TransactionalProducer.Protocol;

class TransactionTest {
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
        succeed(till.write(orders, "ordered"));
        succeed(till.end(false));
        succeed(till.add(orders));

        assertThat(orders.produceUnableToGoBack(till.batch("ordered", 0)).awaitOutcome())
                .isEqualTo(Outcome.INVALID_TRANSACTION_STATE);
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
        SimulatedPartition prices = cluster.createTopic(
                        "shop.prices", 1, Map.of("cleanup.policy", "compact", "max.compaction.lag.ms", "100"))
                .getFirst();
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
