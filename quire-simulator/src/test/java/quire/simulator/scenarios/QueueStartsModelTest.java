package quire.simulator.scenarios;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import quire.broker.Broker;
import quire.feature.queues.QueueDesk;
import quire.feature.queues.QueueOrder;
import quire.feature.queues.QueueResult;
import quire.feature.queues.QueueStarts;
import quire.feature.queues.QueueStatus;
import quire.model.entry.SealedPiece;
import quire.model.metadata.AdminCommand;
import quire.model.metadata.CleanupPolicy;
import quire.model.metadata.Topic;
import quire.simulator.KeyedRecord;
import quire.simulator.SimulatedCluster;
import quire.simulator.SimulatedNode;
import quire.simulator.SimulatedPartition;

/**
 * Draws resets, workers, deletions, growth, moves and failovers in a compacted topic, all of whose messages have one key. A model says
 * from which offset each group is owed each partition. {@code -Dqueue.starts.seeds=400} runs more.
 */
class QueueStartsModelTest {
    static LongStream seeds() {
        return LongStream.rangeClosed(1, Long.getLong("queue.starts.seeds", 40));
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void groupsStartWhereTheModelSaysAndCompactionSparesJustThat(long seed) {
        new Run(seed).run();
    }

    private static final class Group {
        final String name;
        final Map<SimulatedPartition, Long> owedFrom = new HashMap<>();
        final Set<SimulatedPartition> started = new HashSet<>();

        Group(String name) {
            this.name = name;
        }
    }

    private static final class Run {
        private final Random random;
        private final SimulatedCluster cluster;
        private final List<SimulatedPartition> partitions;
        private final Map<SimulatedPartition, Long> ends = new HashMap<>();
        private final List<Group> groups = List.of(new Group("acme.a"), new Group("acme.b"));
        private long ticket;

        Run(long seed) {
            random = new Random(seed);
            cluster = SimulatedCluster.withNodes(4).seed(seed).start();
            var settings = Map.of(CleanupPolicy.POLICY, "compact", CleanupPolicy.MAX_LAG_MS, "100");
            partitions = new ArrayList<>(cluster.createTopic("acme.jobs", 2, settings));
        }

        void run() {
            for (int step = 0; step < 30; step++) {
                switch (random.nextInt(12)) {
                    case 0, 1, 2 -> grow();
                    case 3, 4 -> reset(oneOf(groups), oneOf(partitions));
                    case 5 -> join(oneOf(groups));
                    case 6 -> delete(oneOf(groups));
                    case 7 ->
                        oneOf(partitions)
                                .requestMove(
                                        oneOf(cluster.topology().journals()).id());
                    case 8 -> failOver();
                    default -> write(oneOf(partitions));
                }
                cluster.runFor(ofMillis(random.nextBoolean() ? random.nextInt(200) : 2500));
            }
            cluster.healAndSettle();
            cluster.runFor(ofSeconds(10));
            partitions.forEach(this::checkMessages);
            groups.forEach(this::join);
        }

        private void grow() {
            int index = partitions.size();
            cluster.healAndSettle();
            cluster.administer(new AdminCommand.GrowTopic(topic().number(), index + 1));
            SimulatedPartition added = cluster.partitions().stream()
                    .filter(each -> each.id() == topic().partitionId(index))
                    .findAny()
                    .orElseThrow();
            partitions.add(added);
            groups.stream().filter(group -> !group.started.isEmpty()).forEach(group -> group.owedFrom.put(added, 0L));
            write(added);
        }

        private void write(SimulatedPartition partition) {
            cluster.healAndSettle();
            cluster.awaitPreferredLeaders();
            cluster.runUntil(partition::isServed, ofSeconds(10));
            for (int i = 0; i < 2; i++) {
                partition.produce("key=" + endOf(partition)).awaitAcknowledged();
                ends.merge(partition, 1L, Long::sum);
            }
        }

        private void failOver() {
            cluster.healAndSettle();
            oneOf(partitions).leader().kill();
        }

        private void reset(Group group, SimulatedPartition partition) {
            start(group, List.of(new QueueOrder(partition.id(), QueueOrder.Verb.RESET, endOf(partition))));
            group.started.add(partition);
            group.owedFrom.put(partition, endOf(partition));
        }

        /** The group's setting is {@code latest}. */
        private void join(Group group) {
            start(
                    group,
                    partitions.stream()
                            .filter(each -> !group.started.contains(each))
                            .map(each -> new QueueOrder(each.id(), QueueOrder.Verb.START, QueueOrder.LATEST))
                            .toList());
            group.started.addAll(partitions);
            Map<Long, QueueStatus> statuses = orderAll(group, QueueOrder.Verb.DESCRIBE);
            for (SimulatedPartition partition : partitions) {
                assertThat(requireNonNull(statuses.get(partition.id())).startOffset())
                        .as("the start of %s in %s", group.name, partition)
                        .isEqualTo(group.owedFrom.computeIfAbsent(partition, this::endOf));
            }
        }

        private void delete(Group group) {
            orderAll(group, QueueOrder.Verb.DROP);
            group.started.clear();
            group.owedFrom.clear();
        }

        private void checkMessages(SimulatedPartition partition) {
            long from = groups.stream()
                    .mapToLong(group -> group.owedFrom.getOrDefault(partition, Long.MAX_VALUE))
                    .reduce(endOf(partition), Math::min);
            List<Long> left =
                    partition.readRecords().stream().map(KeyedRecord::offset).toList();
            assertThat(left.stream().filter(offset -> offset >= from))
                    .as("the jobs in %s", partition)
                    .hasSize((int) (endOf(partition) - from));
            // A pass takes earlier pieces whole, and its last message stays.
            long cleanedEnd = partition.earlierPieces().stream()
                    .filter(piece -> piece.endOffset() > from)
                    .mapToLong(SealedPiece::startOffset)
                    .reduce(from, Math::min);
            assertThat(left).as("the offsets in %s", partition).allMatch(offset -> offset >= cleanedEnd - 1);
        }

        private void start(Group group, List<QueueOrder> orders) {
            var wanted = List.of(new QueueStarts.InTopic(topic(), !group.started.isEmpty(), orders));
            untilConfirmed(via -> new QueueStarts(via.service(QueueDesk.class), Runnable::run, group.name, ++ticket)
                    .carryOut(wanted));
        }

        private Map<Long, QueueStatus> orderAll(Group group, QueueOrder.Verb verb) {
            List<QueueOrder> orders = partitions.stream()
                    .map(each -> new QueueOrder(each.id(), verb, 0))
                    .toList();
            return untilConfirmed(via -> via.service(QueueDesk.class).order(group.name, ++ticket, orders));
        }

        private Map<Long, QueueStatus> untilConfirmed(
                Function<Broker, CompletableFuture<Map<Long, QueueStatus>>> request) {
            for (int attempt = 0; ; attempt++) {
                SimulatedNode via = oneOf(cluster.nodes().stream()
                        .filter(SimulatedNode::isRunning)
                        .toList());
                Map<Long, QueueStatus> statuses = cluster.await(request.apply(via.broker()));
                if (statuses.values().stream().allMatch(status -> status.result() == QueueResult.OK)) {
                    return statuses;
                }
                assertThat(attempt).as("attempts that ended with %s", statuses).isLessThan(20);
                cluster.runFor(ofMillis(500));
            }
        }

        private Topic topic() {
            return partitions.getFirst().topic();
        }

        private long endOf(SimulatedPartition partition) {
            return ends.getOrDefault(partition, 0L);
        }

        private <T> T oneOf(List<T> choices) {
            return choices.get(random.nextInt(choices.size()));
        }
    }
}
