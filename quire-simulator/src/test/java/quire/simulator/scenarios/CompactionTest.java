package quire.simulator.scenarios;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofMinutes;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import quire.broker.BrokerStatus.ReplicaStatus;
import quire.feature.compaction.Cleaner;
import quire.feature.retention.TrimMessage;
import quire.model.Outcome;
import quire.model.Piece;
import quire.model.metadata.AdminCommand;
import quire.model.metadata.CleanupPolicy;
import quire.model.metadata.NodeInfo;
import quire.model.metadata.Quota;
import quire.model.metadata.TenantCommand;
import quire.model.metadata.Topic;
import quire.simulator.Attempt;
import quire.simulator.SimulatedNode;
import quire.simulator.SimulatedPartition;
import quire.simulator.TransactionalProducer;

/** The checks beneath every story hold each swap to the rules. These add what must happen, and when. */
class CompactionTest extends MovedPartitionStory {
    private void set(String name, String value) {
        cluster.administer(new AdminCommand.ConfigureTopic(orders.topic().number(), Map.of(name, value), List.of()));
    }

    private void compactPromptly() {
        configure(orders, CleanupPolicy.MAX_LAG_MS, 100);
        set(CleanupPolicy.POLICY, "compact");
    }

    private void write(String... texts) {
        Stream.of(texts).forEach(text -> orders.produce(text).awaitAcknowledged());
    }

    private List<String> readAfter(Duration wait) {
        cluster.runFor(wait);
        return orders.readRecords().stream()
                .map(record -> record.offset() + ":" + record.text())
                .toList();
    }

    @Test
    void aLeaderEpochEndsWhereItDidThoughItsLastMessagesAreCleanedAway() {
        int epoch = cleanAcrossAChangeOfLeader("jam=1");

        assertThat(readAfter(ofSeconds(5))).containsExactly("0:oat=1", "2:jam=1", "4:tea=3");
        assertThat(endOf(epoch)).isEqualTo(2);
    }

    @Test
    @ExpectedToFail("Nothing is kept of the later epoch's first message, so the end is that of its first survivor")
    void aLeaderEpochEndsWhereItDidThoughTheNextOnesFirstMessagesAreCleanedAway() {
        int epoch = cleanAcrossAChangeOfLeader("tea=2");

        cluster.runFor(ofSeconds(5));

        assertThat(endOf(epoch)).isEqualTo(2);
    }

    /** Returns the earlier epoch, which has two messages. */
    private int cleanAcrossAChangeOfLeader(String firstOfNextEpoch) {
        write("oat=1", "tea=1");
        int epoch = orders.route().clientEpoch(orders.row().epoch());
        SimulatedNode leader = orders.leader();
        leader.losePower();
        orders.awaitLeaderOtherThan(leader);
        cluster.healAndSettle();
        write(firstOfNextEpoch, "tea=2", "tea=3");
        compactPromptly();
        return epoch;
    }

    private long endOf(int epoch) {
        return cluster.await(orders.epochEndVia(orders.leader(), epoch)).offset();
    }

    @Test
    void aTableIsNotRewrittenAgainAndAgainWhileAnAbortsMarkerLiesBehindAnOpenTransaction() {
        SimulatedPartition table = cluster.createTopic(
                        "bank.table", 1, Map.of("cleanup.policy", "compact", "max.compaction.lag.ms", "100"))
                .getFirst();
        table.produce("tea=1").awaitAcknowledged();
        List<TransactionalProducer> tills = Stream.of("bank.aborts", "bank.lingers")
                .map(id ->
                        new TransactionalProducer(cluster, id, TransactionalProducer.Protocol.KIP_890, ofSeconds(60)))
                .toList();
        for (TransactionalProducer till : tills) {
            assertThat(cluster.await(till.init())).isTrue();
            assertThat(cluster.await(till.write(table, "tea=2"))).isTrue();
        }
        assertThat(cluster.await(tills.getFirst().end(false))).isTrue();
        cluster.runFor(ofSeconds(5));
        Cleaner cleaner = table.leader().broker().service(Cleaner.class);
        Cleaner.Totals before = cleaner.totals();

        cluster.runFor(ofSeconds(20));

        assertThat(cleaner.totals()).isEqualTo(before);
        assertThat(cluster.await(tills.getLast().end(true))).isTrue();
        cluster.runFor(ofSeconds(5));
        assertThat(table.consumeCommitted()).containsExactly("tea=2");
    }

    private long passes() {
        return cluster.nodes().stream()
                .map(node -> node.broker().service(Cleaner.class).totals())
                .mapToLong(totals -> totals.finishedPasses() + totals.failedPasses())
                .sum();
    }

    @Test
    void eachKeysLastValueKeepsItsOffsetAcrossMovesAndTheOldPiecesAreDropped() {
        write("a=1", "b=1");
        orders.moveTo(second);
        write("a=2", "c=1");
        orders.moveTo(third);
        write("c=2");

        compactPromptly();

        assertThat(readAfter(ofSeconds(5))).containsExactly("1:b=1", "2:a=2", "4:c=2");
        assertThat(start()).isZero();
        assertThat(piecesIn(first) + piecesIn(second)).isZero();
    }

    @Test
    void aTombstoneStaysForItsTimeThoughItsPartitionMovesAndThenCleaningEnds() {
        configure(orders, CleanupPolicy.DELETE_RETENTION_MS, 20_000);
        compactPromptly();
        write("a=1", "a=", "b=1");
        assertThat(readAfter(ofSeconds(15))).containsExactly("1:a=", "2:b=1");

        orders.moveTo(second);

        assertThat(readAfter(ofSeconds(3))).containsExactly("1:a=", "2:b=1");
        assertThat(readAfter(ofSeconds(5))).containsExactly("2:b=1");
        long passes = passes();
        cluster.runFor(ofSeconds(30));
        assertThat(passes()).isEqualTo(passes);
    }

    @Test
    void aReplicaThatMissedATombstoneDoesNotBringItsKeyBack() {
        configure(orders, CleanupPolicy.DELETE_RETENTION_MS, 100);
        compactPromptly();
        write("a=1");
        SimulatedNode absent = orders.followers().getFirst();
        absent.kill();
        cluster.runFor(ofSeconds(5));
        write("a=", "b=1");
        cluster.runFor(ofSeconds(5));

        cluster.healAndSettle();
        orders.replicas().stream()
                .filter(node -> node != absent)
                .forEach(node -> node.setDuty(NodeInfo.Duty.MAINTENANCE));
        cluster.runUntil(() -> orders.row().leader() == absent.id(), ofSeconds(20));

        assertThat(readAfter(ofSeconds(1))).containsExactly("2:b=1");
    }

    @Test
    void retentionSparesACompactedTopicAndCountsFromTheFirstWriteOnceItApplies() {
        compactPromptly();
        configure(orders, Topic.RETENTION_MS, 10_000);
        write("a=1");
        cluster.runFor(ofSeconds(15));
        write("b=1");
        assertThat(readAfter(ofSeconds(3))).containsExactly("0:a=1", "1:b=1");

        set(CleanupPolicy.POLICY, "compact,delete");

        assertThat(readAfter(ofSeconds(3))).containsExactly("1:b=1");
        assertThat(readAfter(ofSeconds(7))).isEmpty();
        assertThat(most(first, ReplicaStatus::retainedBytes)).isZero();
    }

    @Test
    void aTenantsCapOnRetentionTakesNoLastValueUnlessThePolicyDeletes() {
        compactPromptly();
        write("a=1");
        cluster.administer(new TenantCommand.SetQuotas("acme", Map.of(Quota.RETENTION_MS, 5000L)));
        assertThat(readAfter(ofSeconds(20))).containsExactly("0:a=1");

        set(CleanupPolicy.POLICY, "compact,delete");

        assertThat(readAfter(ofSeconds(5))).isEmpty();
    }

    @Test
    void aBacklogOfMoreKeysThanOnePassCanHoldIsCleanedWithoutRests() {
        write(IntStream.range(0, 1200).mapToObj(i -> "key" + i % 240 + "=" + i).toArray(String[]::new));

        compactPromptly();
        Duration began = cluster.elapsed();
        while (readAfter(ofSeconds(1)).size() > 240) {
            assertThat(cluster.elapsed().minus(began)).isLessThan(ofSeconds(200));
        }

        assertThat(cluster.elapsed().minus(began)).isLessThan(ofSeconds(passes() / 2));
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void messagesThatAreDeletedDuringACleaningAreNoLongerCounted(boolean losesTheFirstSearch) {
        var answers = new AtomicInteger();
        cluster.network()
                .hold(sent -> losesTheFirstSearch
                        && sent.message() instanceof TrimMessage.TrimsLocated
                        && answers.getAndIncrement() == 0);
        write(IntStream.range(0, 10)
                .mapToObj(i -> "key" + i + "=" + "x".repeat(9000))
                .toArray(String[]::new));
        cluster.runFor(ofSeconds(1));
        compactPromptly();
        cluster.runUntil(this::isWritingACopy, ofSeconds(5));

        cluster.await(orders.trimVia(orders.leader(), 9));
        assertThat(earlierPieces()).isEmpty();
        cluster.runFor(ofSeconds(5));

        assertThat(earlierPieces()).hasSize(1);
        assertThat(led().retainedBytes(orders.id()))
                .isLessThan(10_000)
                .isEqualTo(most(first, ReplicaStatus::retainedBytes));
    }

    @Test
    void aPartitionThatHasMovedOftenStillHasItsNewestMessagesSpared() {
        set(CleanupPolicy.POLICY, "compact");
        for (int moves = 0; moves < 40; moves++) {
            write("a=" + moves);
            orders.moveTo(moves % 2 == 0 ? second : third);
        }

        assertThat(readAfter(ofSeconds(10))).hasSize(40);
    }

    @Test
    void byDefaultTheNewestQuarterOfAnHourIsSpared() {
        set(CleanupPolicy.POLICY, "compact");
        for (int i = 0; i < 300; i++) {
            write("key" + i % 10 + "=" + "x".repeat(4000));
        }

        assertThat(readAfter(ofMinutes(14))).hasSize(300);
        assertThat(readAfter(ofMinutes(3))).hasSize(10);
    }

    @Test
    void aPartitionThatKeepsMovingIsCleanedBeforeItRunsOutOfPieces() {
        configure(orders, CleanupPolicy.SEGMENT_MS, 2000);
        set(CleanupPolicy.DIRTY_RATIO, "1");
        set(CleanupPolicy.POLICY, "compact");
        for (int moves = 0; moves < 2 * Piece.MAX_PIECES; moves++) {
            write("key" + moves + "=1");
            orders.moveTo(moves % 2 == 0 ? second : third);
            cluster.runFor(ofMillis(300));
        }

        assertThat(readAfter(Duration.ZERO)).hasSize(2 * Piece.MAX_PIECES);
    }

    @Test
    void cleaningMakesRoomForATenantThatIsAtItsLimit() {
        String value = "a=" + "x".repeat(1000);
        cluster.administer(new TenantCommand.SetQuotas("acme", Map.of(Quota.STORED_BYTES, 20_000L)));
        assertThat(Stream.generate(() -> orders.produce(value).awaitOutcome())
                        .limit(100)
                        .toList())
                .contains(Outcome.OVER_QUOTA);

        compactPromptly();
        cluster.runFor(ofSeconds(15));

        assertThat(orders.produce(value).awaitOutcome()).isEqualTo(Outcome.OK);
    }

    @Test
    void aTableThatHasMadeTheDisksScarceIsCleanedThoughItsCopyWouldNotFit() {
        writeTable("key", 6);
        cluster.nodes().forEach(node -> node.fillDisk(1_200_000));
        cluster.runFor(ofSeconds(1));

        compactPromptly();

        assertThat(readAfter(ofSeconds(60)).size()).isEqualTo(12);
    }

    @Test
    void aTableOnScarceDisksIsCleanedThoughItsOldestValuesAloneWouldNotFit() {
        writeTable("lasting", 1);
        writeTable("key", 5);
        cluster.nodes().forEach(node -> node.fillDisk(1_200_000));
        cluster.runFor(ofSeconds(1));

        compactPromptly();

        assertThat(readAfter(ofSeconds(60)).size()).isEqualTo(24);
    }

    /** Its values take 1.8 MB. A simulated pass has room for the keys of two such tables. */
    private void writeTable(String prefix, int times) {
        for (int i = 0; i < 12 * times; i++) {
            write(prefix + i % 12 + "=" + "x".repeat(150_000));
        }
    }

    @Test
    void aRepeatOfABatchThatWasCompactedAwayIsNotStoredAgain() {
        compactPromptly();
        for (int sequence = 0; sequence < 10; sequence++) {
            orders.produce(Attempt.Content.idempotent("a=" + sequence, 7, sequence))
                    .awaitAcknowledged();
        }
        cluster.runFor(ofSeconds(3));

        assertThat(orders.produce(Attempt.Content.idempotent("a=1", 7, 1)).awaitOutcome())
                .isEqualTo(Outcome.ALREADY_STORED);
        assertThat(readAfter(Duration.ZERO)).containsExactly("9:a=9");
    }

    @Test
    void deletingATopicDropsACopyThatHasStayedBehind() {
        compactPromptly();
        write("a=1", "a=2");
        cluster.runFor(ofSeconds(3));
        orders.moveTo(second);

        cluster.administer(new AdminCommand.DeleteTopic(orders.topic().number()));
        cluster.runFor(ofSeconds(5));

        assertThat(piecesIn(first) + piecesIn(second)).isZero();
    }
}
