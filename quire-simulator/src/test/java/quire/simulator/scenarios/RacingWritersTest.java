package quire.simulator.scenarios;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import quire.model.Outcome;
import quire.model.metadata.Quota;
import quire.model.metadata.TenantCommand;
import quire.protocol.StoredBytesMessage;
import quire.simulator.Attempt;
import quire.simulator.SimulatedCluster;
import quire.simulator.SimulatedPartition;

/** A tenant writes to all its partitions at once, faster than any node can count. */
class RacingWritersTest {
    private static final int LIMIT = 1_000_000;
    private static final int OVERHEAD_BYTES = 65;

    /** The largest batches are each more than a 64th of the limit. */
    @ParameterizedTest
    @CsvSource({
        "3, 500, 8",
        "3, 5000, 4",
        "3, 90000, 1",
        "6, 500, 8",
        "6, 5000, 4",
        "6, 90000, 1",
        "9, 30000, 2",
        "30, 90000, 1"
    })
    void racingWritersFillTheQuotaAndExceedItByAtMostA64th(int nodes, int textBytes, int inFlight) {
        SimulatedCluster cluster = SimulatedCluster.withNodes(nodes).start();
        List<SimulatedPartition> partitions = limitedTopic(cluster, 2 * nodes);

        List<Attempt> attempts = new ArrayList<>();
        int batchBytes = textBytes + OVERHEAD_BYTES;
        while (attempts.size() * batchBytes < 4 * LIMIT) {
            for (int i = 0; i < inFlight; i++) {
                partitions.forEach(partition -> attempts.add(partition.produce("x".repeat(textBytes))));
            }
            cluster.runFor(ofMillis(5));
        }

        assertThat(attempts.stream().map(Attempt::awaitOutcome).distinct()).contains(Outcome.OVER_QUOTA);
        long stored = attempts.stream().filter(Attempt::wasAcknowledged).count() * batchBytes;
        assertThat(stored).isBetween((long) LIMIT - batchBytes, (long) LIMIT + LIMIT / 64);
    }

    @ParameterizedTest
    @CsvSource({"3, 5000", "6, 5000", "6, 80000", "9, 50000"})
    void noneIsRefusedWhileAllFit(int nodes, int textBytes) {
        SimulatedCluster cluster = SimulatedCluster.withNodes(nodes).start();
        List<SimulatedPartition> partitions = limitedTopic(cluster, 2 * nodes);

        List<Attempt> attempts = new ArrayList<>();
        for (int i = 0; i < LIMIT / (textBytes + OVERHEAD_BYTES); i++) {
            attempts.add(partitions.get(i % partitions.size()).produce("x".repeat(textBytes)));
        }

        assertThat(attempts.stream().map(Attempt::awaitOutcome).distinct()).containsOnly(Outcome.OK);
    }

    @ParameterizedTest
    @CsvSource({"9, 600000", "30, 90000"})
    void nodesThatCompeteForTheLastRoomFillItAndRefuseTheRest(int nodes, int textBytes) {
        SimulatedCluster cluster = SimulatedCluster.withNodes(nodes).start();
        List<Attempt> attempts = onePerLeader(limitedTopic(cluster, 4 * nodes)).stream()
                .map(partition -> partition.produce("x".repeat(textBytes)))
                .toList();

        assertThat(attempts.stream().map(Attempt::awaitOutcome).distinct())
                .containsOnly(Outcome.OK, Outcome.OVER_QUOTA);
        assertThat(attempts.stream().filter(Attempt::wasAcknowledged)).hasSize(LIMIT / (textBytes + OVERHEAD_BYTES));
    }

    /** Every count then lasts, and so does its claim. The writers begin together or one after another, and retry. */
    @ParameterizedTest
    @CsvSource({"600000, 0", "600000, 100", "600000, 300", "300000, 0", "300000, 100"})
    void nodesThatCompeteForTheLastRoomFillItWhileALeaderIsSilent(int textBytes, int millisApart) {
        SimulatedCluster cluster = SimulatedCluster.withNodes(9).start();
        List<SimulatedPartition> partitions = onePerLeader(limitedTopic(cluster, 36));
        int silent = partitions.removeFirst().leader().id();
        cluster.network().hold(sent -> sent.message() instanceof StoredBytesMessage && sent.to() == silent);

        String text = "x".repeat(textBytes);
        Map<SimulatedPartition, Attempt> latest = new LinkedHashMap<>();
        for (SimulatedPartition partition : partitions.reversed()) {
            latest.put(partition, partition.produce(text));
            cluster.runFor(ofMillis(millisApart));
        }
        for (int i = 0; i < 50; i++) {
            cluster.runFor(ofMillis(100));
            latest.replaceAll(
                    (partition, attempt) -> attempt.isAnswered() && attempt.awaitOutcome() == Outcome.UNAVAILABLE
                            ? partition.produce(text)
                            : attempt);
        }

        assertThat(latest.values().stream().filter(Attempt::wasAcknowledged))
                .hasSize(LIMIT / (textBytes + OVERHEAD_BYTES));
    }

    /** All of it fits, but the stream needs many counts. Either journal may be the one that is served first. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aStreamKeepsNoLargerBatchOutOfAnotherJournalOnItsNode(boolean swapped) {
        SimulatedCluster cluster =
                SimulatedCluster.withNodes(9).journalsPerNode(2).start();
        List<SimulatedPartition> partitions = limitedTopic(cluster, 18);
        SimulatedPartition first = partitions.getFirst();
        SimulatedPartition second = partitions.stream()
                .filter(each -> each.leader().equals(first.leader()) && each.journal() != first.journal())
                .findFirst()
                .orElseThrow();

        List<Attempt> stream = new ArrayList<>();
        for (int i = 0; i < 40; i++) {
            stream.add((swapped ? second : first).produce("x".repeat(15_000)));
        }
        cluster.runFor(ofMillis(50));
        (swapped ? first : second).produce("x".repeat(200_000)).awaitAcknowledged();

        assertThat(stream.stream().filter(Attempt::isAnswered)).hasSizeLessThan(20);
    }

    @Test
    void tricklesOnOtherNodesDoNotKeepOutABatchThatNeedsMostOfTheRoom() {
        SimulatedCluster cluster = SimulatedCluster.withNodes(9).start();
        SimulatedPartition last = onePerLeader(limitedTopic(cluster, 36)).getLast();
        List<SimulatedPartition> trickles = onePerLeader(
                        cluster.createTopic("acme.ticks", 36, Map.of("retention.bytes", "3000")))
                .subList(0, 6);

        Attempt large = null;
        for (int i = 0; i < 130; i++) {
            trickles.get(i % trickles.size()).produce("x".repeat(1500));
            cluster.runFor(ofMillis(100));
            if (i >= 30 && (large == null || (large.isAnswered() && !large.wasAcknowledged()))) {
                large = last.produce("x".repeat(900_000));
            }
        }

        assertThat(large != null && large.wasAcknowledged()).isTrue();
    }

    @Test
    void aCountThatBeganUnderAHigherLimitAllowsNothingUnderTheLower() {
        SimulatedCluster cluster = SimulatedCluster.withNodes(6).start();
        List<SimulatedPartition> partitions = onePerLeader(cluster.createTopic("acme.orders", 12, Map.of()));
        cluster.administer(new TenantCommand.SetQuotas("acme", Map.of(Quota.STORED_BYTES, 100L << 30)));
        cluster.runFor(ofSeconds(1));
        int silent = partitions.getLast().leader().id();
        var hold = cluster.network().hold(sent -> sent.message() instanceof StoredBytesMessage && sent.to() == silent);
        Attempt first = partitions.getFirst().produce("x");
        cluster.runFor(ofMillis(100));
        limit(cluster);
        hold.deliver();
        first.awaitAcknowledged();

        partitions.get(1).produce("x".repeat(LIMIT - 1000)).awaitAcknowledged();
        cluster.runFor(ofSeconds(3));

        assertThat(partitions.getFirst().produce("x".repeat(50_000)).awaitOutcome())
                .isEqualTo(Outcome.OVER_QUOTA);
    }

    /** Each would otherwise add its part of the 64th, at every restart. */
    @Test
    void aNodeThatHasNeverCountedLetsNothingIn() {
        SimulatedCluster cluster = SimulatedCluster.withNodes(9).start();
        List<SimulatedPartition> partitions = cluster.createTopic("acme.orders", 18, Map.of());
        partitions.forEach(partition -> partition.produce("x".repeat(60_000)).awaitAcknowledged());
        limit(cluster);

        assertThat(partitions.stream()
                        .map(partition -> partition.produce("more").awaitOutcome()))
                .containsOnly(Outcome.OVER_QUOTA);
    }

    @Test
    void aCountThatNobodyAnswersHoldsUpOnlyItsTenantAndNotForLong() {
        SimulatedCluster cluster = SimulatedCluster.withNodes(6).start();
        SimulatedPartition orders = limitedTopic(cluster, 12).getFirst();
        SimulatedPartition neighbour = cluster.createTopic("other.orders", 200, Map.of()).stream()
                .filter(partition -> partition.journal() == orders.journal())
                .findFirst()
                .orElseThrow();
        cluster.network().hold(sent -> sent.message() instanceof StoredBytesMessage);

        Attempt large = orders.produce("x".repeat(50_000));
        neighbour.produce("paid").awaitAcknowledged();

        assertThat(large.isAnswered()).isFalse();
        large.awaitAcknowledged();
        assertThat(large.latency()).isLessThan(ofSeconds(1));
    }

    private static List<SimulatedPartition> onePerLeader(List<SimulatedPartition> partitions) {
        Map<Integer, SimulatedPartition> byLeader = new TreeMap<>();
        partitions.forEach(partition -> byLeader.putIfAbsent(partition.leader().id(), partition));
        return new ArrayList<>(byLeader.values());
    }

    private static List<SimulatedPartition> limitedTopic(SimulatedCluster cluster, int count) {
        List<SimulatedPartition> partitions = cluster.createTopic("acme.orders", count, Map.of());
        limit(cluster);
        return partitions;
    }

    private static void limit(SimulatedCluster cluster) {
        cluster.administer(new TenantCommand.SetQuotas("acme", Map.of(Quota.STORED_BYTES, (long) LIMIT)));
        cluster.runFor(ofSeconds(1));
    }
}
