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
import org.junitpioneer.jupiter.ExpectedToFail;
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
    @ExpectedToFail(
            value = "A manifest names only the batches that it saves itself",
            withExceptions = AssertionError.class)
    void aRetryOfABatchFromBeforeAMoveIsNotStoredAgain() {
        oldOrders.produce(batch(0)).awaitAcknowledged();
        moveOrders();
        old.runFor(ofSeconds(30));
        SimulatedPartition orders = restore();

        deliver(orders, 0);

        assertThat(Remains.readAll(orders)).hasSize(1);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aRetryOfABatchThatTheEarlierJournalsBackupLacksIsStored(boolean isItsGapDeleted) {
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

        deliver(orders, 0);

        assertThat(Remains.readAll(orders).values())
                .map(KeyedRecord::text)
                .isEqualTo(isItsGapDeleted ? List.of("order 0") : List.of("later", "order 0"));
    }

    @Test
    void aProducerIsStillKnownOnceACleaningHasLeaptOverItsBatch() {
        SimulatedPartition oldTable = old.createTopic(
                        "shop.table", 1, Map.of("cleanup.policy", "compact", "max.compaction.lag.ms", "500"))
                .getFirst();
        oldTable.produce("kept=1").awaitAcknowledged();
        old.runFor(ofSeconds(10));
        SimulatedPartition table = restore().cluster.partition(oldTable.id());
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
    @ExpectedToFail(value = "Backups lack the archives of forgotten producers", withExceptions = AssertionError.class)
    void aForgottenProducersRetryIsNotStoredAgain() {
        oldOrders.produce(batch(0)).awaitAcknowledged();
        IntStream.range(0, 2 * MAX_PRODUCERS)
                .forEach(i -> oldOrders
                        .produce(Attempt.Content.idempotent("other " + i, 100 + i, 0))
                        .awaitAcknowledged());
        old.runFor(ofSeconds(30));
        SimulatedPartition orders = restore();

        deliver(orders, 0);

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
        return Remains.of(old)
                .restore(2, OptionalLong.empty(), UnaryOperator.identity())
                .cluster()
                .partitions()
                .stream()
                .filter(each -> each.topic().name().equals("shop.orders"))
                .findFirst()
                .orElseThrow();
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
