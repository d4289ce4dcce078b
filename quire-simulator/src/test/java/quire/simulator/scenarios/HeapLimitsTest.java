package quire.simulator.scenarios;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import quire.feature.heap.HeapMessage.HeapUsage;
import quire.feature.queues.QueueDesk;
import quire.feature.queues.QueueOrder;
import quire.feature.queues.QueueResult;
import quire.model.Outcome;
import quire.model.metadata.AdminResult;
import quire.model.metadata.ClusterState;
import quire.model.metadata.PartitionLimits;
import quire.simulator.SimulatedCluster;
import quire.simulator.SimulatedNode;
import quire.simulator.SimulatedPartition;
import quire.simulator.TransactionalProducer;

/** The nodes report the least heap, 64 MiB, which has room for 87,381 written partitions and 43,690 topics. */
class HeapLimitsTest {
    private final SimulatedCluster cluster =
            SimulatedCluster.withNodes(3).maxProducers(100).start();

    @Test
    void aFirstWriteThatTheHeapHasNoRoomForIsRefusedWhileOtherPartitionsGoOn() {
        List<SimulatedPartition> partitions = cluster.createTopic("wide", 90_000, Map.of());
        for (int from = 0; from < 89_000; from += 500) {
            partitions.subList(from, from + 500).forEach(partition -> partition.produce("first"));
            cluster.runFor(ofMillis(300));
        }

        assertThat(partitions.getLast().produce("first").awaitOutcome()).isEqualTo(Outcome.HEAP_FULL);
        partitions.getFirst().produce("second").awaitAcknowledged();
        assertThat(startQueueOn(partitions.getLast())).isEqualTo(QueueResult.TOO_MANY);
        assertThat(startQueueOn(partitions.getFirst())).isEqualTo(QueueResult.OK);
        var reports =
                cluster.network().hold(sent -> sent.message() instanceof HeapUsage usage && usage.partitions() >= 100);
        cluster.runUntil(() -> reports.size() > 0, ofSeconds(1));
    }

    @Test
    void aFollowerThatHoldsTooMuchStopsItsLeaderFromAddingMore() {
        SimulatedPartition orders = cluster.createPartition("shop.orders");
        var till =
                new TransactionalProducer(cluster, "shop.till", TransactionalProducer.Protocol.KIP_890, ofSeconds(30));
        assertThat(cluster.await(till.init())).isTrue();
        for (SimulatedNode from : cluster.nodes()) {
            cluster.nodes().forEach(to -> to.broker().receive(from.broker().self(), new HeapUsage(100, 0, 200, 0)));
        }
        cluster.runFor(ofMillis(100));

        assertThat(orders.produce("first").awaitOutcome()).isEqualTo(Outcome.HEAP_FULL);
        assertThat(cluster.await(new TransactionalProducer(
                                cluster, "shop.new", TransactionalProducer.Protocol.KIP_890, ofSeconds(30))
                        .init()))
                .isFalse();

        cluster.runFor(ofSeconds(11));
        orders.produce("first").awaitAcknowledged();
    }

    private QueueResult startQueueOn(SimulatedPartition partition) {
        QueueDesk desk = partition.leader().broker().service(QueueDesk.class);
        var start = new QueueOrder(partition.id(), QueueOrder.Verb.START, 0);
        return cluster.await(desk.order("g", 1, List.of(start)))
                .values()
                .iterator()
                .next()
                .result();
    }

    @Test
    void aTopicThatTheHeapHasNoRoomForIsRefused() {
        assertThat(creationAmong(43_689)).matches(AdminResult::isOk);
        assertThat(creationAmong(43_690).message()).contains("heap");
    }

    private AdminResult creationAmong(int topics) {
        var counts = new PartitionLimits.Counts(topics, topics);
        return PartitionLimits.check(
                "new", 0, 1, counts, _ -> 0, new ClusterState().catalog().tenants(), cluster.topology());
    }
}
