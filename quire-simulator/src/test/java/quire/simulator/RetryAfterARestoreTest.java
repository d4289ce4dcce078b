package quire.simulator;

import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import quire.model.Outcome;
import quire.spi.BucketSettings;

class RetryAfterARestoreTest {
    private static final long PRODUCER = 7;
    private static final int WRITTEN = 100;
    private static final int MAX_PRODUCERS = 30;

    private final SimulatedCluster old = SimulatedCluster.withNodes(3)
            .maxProducers(MAX_PRODUCERS)
            .bucket(new BucketSettings(500, 300, 16 << 10, 2 << 10, 1 << 20, 12_000))
            .start();
    private final SimulatedPartition oldOrders = old.createPartition("shop.orders");

    @Test
    void aRetryOfARestoredBatchIsNotStoredAgain() {
        oldOrders.produce(batch(0)).awaitAcknowledged();
        old.runFor(ofSeconds(30));
        SimulatedPartition orders = restore();

        deliver(orders, 0);

        assertThat(Remains.readAll(orders)).hasSize(1);
    }

    @Test
    void aRetryOfABatchFromBeforeAMoveIsNotStoredAgain() {
        oldOrders.produce(batch(0)).awaitAcknowledged();
        moveOrders();
        old.runFor(ofSeconds(30));
        SimulatedPartition orders = restore();

        assertItIsRefusedForGood(orders, batch(0));

        assertThat(Remains.readAll(orders)).hasSize(1);
    }

    private SimulatedPartition restoreWithoutTheRow() {
        deliver(oldOrders, 0);
        deliver(oldOrders, 1);
        moveOrders();
        old.runFor(ofSeconds(30));
        return restore();
    }

    @Test
    void aProducerWithoutARowGoesOnWithNewerMessagesThoughOthersHaveWrittenSince() {
        SimulatedPartition orders = restoreWithoutTheRow();
        orders.skipSequences(PRODUCER, 2);
        assertThat(orders.produce(batch(2)).awaitOutcome()).isEqualTo(Outcome.UNAVAILABLE);
        orders.cluster.runFor(ofSeconds(1));
        orders.produce("other").awaitAcknowledged();

        deliver(orders, 2);

        assertThat(Remains.readAll(orders)).hasSize(4);
    }

    @Test
    void aClientThatStampsItsRetriesAfreshIsRefusedUntilItHasANewId() {
        SimulatedPartition orders = restoreWithoutTheRow();

        assertThat(orders.produceUnableToGoBack(batch(0)).awaitOutcome()).isEqualTo(Outcome.MAY_BE_STORED);

        long newId = orders.cluster.consensus.committed().restoration().firstNewProducerId();
        orders.produceUnableToGoBack(Attempt.Content.idempotent("new", newId, 0))
                .awaitAcknowledged();
    }

    @Test
    void theRefusalOutlastsAMoveAnOutageAndTheDeletionOfTheMessages() {
        SimulatedPartition orders = restoreWithoutTheRow();
        SimulatedCluster restored = orders.cluster;
        orders.produce("other").awaitAcknowledged();
        orders.moveTo((orders.journal() + 1) % restored.topology().journals().size());
        restored.runFor(ofSeconds(10));
        restored.nodes().forEach(SimulatedNode::losePower);
        restored.healAndSettle();
        assertItIsRefusedForGood(orders, batch(1));

        assertThat(restored.await(orders.trimVia(orders.leader(), 2))).isEqualTo(Outcome.OK);

        assertItIsRefusedForGood(orders, batch(1));
    }

    @Test
    void aSecondRestoreRefusesTheSameRetry() {
        SimulatedPartition first = restoreWithoutTheRow();
        first.produce("other").awaitAcknowledged();
        first.cluster.runFor(ofSeconds(30));

        assertItIsRefusedForGood(restore(first), batch(1));
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aRetryOfABatchThatTheEarlierJournalsBackupLacksIsNotConfirmed(boolean isItsGapDeleted) {
        old.runFor(ofSeconds(10));
        String earlierBackups = "/" + oldOrders.journal() + "/";
        old.bucket().refuse(key -> key.startsWith("backup/") && key.contains(earlierBackups));
        deliver(oldOrders, 0);
        moveOrders();
        oldOrders.produce("later").awaitAcknowledged();
        old.runFor(ofSeconds(5));
        SimulatedPartition orders = restore();
        assertThat(Remains.readAll(orders)).containsOnlyKeys(1L);
        if (isItsGapDeleted) {
            assertThat(orders.cluster.await(orders.trimVia(orders.leader(), 2))).isEqualTo(Outcome.OK);
        }

        assertItIsRefusedForGood(orders, batch(0));

        assertThat(Remains.readAll(orders).values())
                .map(KeyedRecord::text)
                .isEqualTo(isItsGapDeleted ? List.of() : List.of("later"));
    }

    @Test
    void aProducerIsStillKnownOnceACleaningHasLeaptOverItsBatch() {
        SimulatedPartition oldTable = old.createTopic(
                        "shop.table", 1, Map.of("cleanup.policy", "compact", "max.compaction.lag.ms", "500"))
                .getFirst();
        oldTable.produce("kept=1").awaitAcknowledged();
        old.runFor(ofSeconds(10));
        SimulatedPartition table = restore(oldTable);
        var first = Attempt.Content.idempotent("price=old", PRODUCER, 0);
        deliver(table, first);
        table.produce("price=new").awaitAcknowledged();
        table.produce("other=1").awaitAcknowledged();
        table.cluster.runUntil(() -> Remains.readAll(table).size() == 3, ofSeconds(60));

        deliver(table, first);

        assertThat(Remains.readAll(table).values())
                .map(KeyedRecord::text)
                .containsExactly("kept=1", "price=new", "other=1");
    }

    @Test
    void aRetryOfABatchFromOverAnHourBeforeTheLastBackupIsNotStoredAgain() {
        oldOrders.produce(batch(0)).awaitAcknowledged();
        old.runFor(Duration.ofMinutes(65));
        oldOrders.produce("later").awaitAcknowledged();
        old.runFor(ofSeconds(30));
        SimulatedPartition orders = restore();

        deliver(orders, 0);

        assertThat(Remains.readAll(orders)).hasSize(2);
    }

    @Test
    void aForgottenProducersRetryIsNotStoredAgain() {
        oldOrders.produce(batch(0)).awaitAcknowledged();
        IntStream.range(0, 2 * MAX_PRODUCERS)
                .forEach(i -> oldOrders
                        .produce(Attempt.Content.idempotent("other " + i, 100 + i, 0))
                        .awaitAcknowledged());
        old.runFor(ofSeconds(30));
        SimulatedPartition orders = restore();

        assertItIsRefusedForGood(orders, batch(0));

        assertThat(Remains.readAll(orders)).hasSize(1 + 2 * MAX_PRODUCERS);
    }

    private void moveOrders() {
        oldOrders.moveTo(old.createTopic("shop.others", 8, Map.of()).stream()
                .mapToInt(SimulatedPartition::journal)
                .filter(journal -> journal != oldOrders.journal())
                .findFirst()
                .orElseThrow());
    }

    /** Each backup is made while the producer's latest batches have yet to be uploaded. */
    @ParameterizedTest
    @ValueSource(ints = {150, 200, 300})
    void retriesOfSavedAndLostBatchesLeaveEachOnce(int pauseMillis) {
        writeSteadily(pauseMillis);
        SimulatedPartition orders = restore();
        int saved = Remains.readAll(orders).size();
        assertThat(saved).isBetween(1, WRITTEN - 1);

        orders.skipSequences(PRODUCER, saved);
        IntStream.range(saved - 1, WRITTEN).forEach(sequence -> deliver(orders, sequence));

        assertThat(Remains.readAll(orders).values())
                .map(KeyedRecord::text)
                .isEqualTo(IntStream.range(0, WRITTEN)
                        .mapToObj(sequence -> batch(sequence).text())
                        .toList());
    }

    @Test
    void aProducerWhoseAcknowledgedBatchesWereLostGoesOn() {
        writeSteadily(300);
        SimulatedPartition orders = restore();

        orders.skipSequences(PRODUCER, WRITTEN);
        deliver(orders, WRITTEN);

        assertThat(Remains.readAll(orders).values())
                .map(KeyedRecord::text)
                .endsWith(batch(WRITTEN).text());
    }

    private static Attempt.Content batch(int sequence) {
        return Attempt.Content.idempotent("order " + sequence, PRODUCER, sequence);
    }

    private void writeSteadily(int pauseMillis) {
        for (int sequence = 0; sequence < WRITTEN; sequence++) {
            old.runFor(Duration.ofMillis(pauseMillis));
            oldOrders.produce(batch(sequence)).awaitAcknowledged();
        }
    }

    private SimulatedPartition restore() {
        return restore(oldOrders);
    }

    private static SimulatedPartition restore(SimulatedPartition before) {
        SimulatedPartition after = Remains.of(before.cluster)
                .restore(2, OptionalLong.empty(), UnaryOperator.identity())
                .cluster()
                .partitions()
                .stream()
                .filter(each -> each.id() == before.id())
                .findFirst()
                .orElseThrow();
        after.takeProducersOf(before);
        return after;
    }

    /** A first try may be called early. */
    private static void assertItIsRefusedForGood(SimulatedPartition orders, Attempt.Content batch) {
        assertThat(orders.produce(batch).awaitOutcome()).isIn(Outcome.UNAVAILABLE, Outcome.MAY_BE_STORED);
        assertThat(orders.produce(batch).awaitOutcome()).isEqualTo(Outcome.MAY_BE_STORED);
    }

    private static void deliver(SimulatedPartition orders, int sequence) {
        deliver(orders, batch(sequence));
    }

    private static void deliver(SimulatedPartition orders, Attempt.Content batch) {
        for (int tries = 0; orders.produce(batch).awaitOutcome() != Outcome.OK; tries++) {
            assertThat(tries).isLessThan(10);
            orders.cluster.runFor(ofSeconds(1));
        }
    }
}
