package quire.simulator.scenarios;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Map;
import org.junit.jupiter.api.Test;
import quire.broker.Host;
import quire.feature.queues.QueueDesk;
import quire.feature.queues.SqsDesk;
import quire.feature.queues.SqsResult;
import quire.feature.queues.SqsTopics;
import quire.model.metadata.HeapLimits;
import quire.model.metadata.NodeInfo;
import quire.simulator.SimulatedCluster;
import quire.simulator.SimulatedPartition;
import quire.simulator.SimulatedSqsHost;

class SqsInFlightTest extends QueueStory {
    private static final int MESSAGES = 13_000;

    /** Half of the journal's own share holds 11,800, beside the room that a queue leaves for its tenant's others. */
    @Test
    void messagesInFlightBorrowTheRoomOfOtherJournals() {
        startOn(SimulatedCluster.withNodes(3).pool(2, 0));
        int journals = jobs.leader().broker().cluster().topology().journals().size();
        int heapBytes = journals * (1 << 20) * HeapLimits.BYTES_PER_QUEUE_BYTE;
        startOn(SimulatedCluster.withNodes(3).pool(2, 0).maxProducers(heapBytes / NodeInfo.HEAP_BYTES_PER_PRODUCER));
        SimulatedPartition queue = cluster.createTopic("acme.q", 1, Map.of(SqsTopics.TYPE, SqsTopics.STANDARD))
                .getFirst();
        queue.fill(MESSAGES);
        cluster.awaitPreferredLeaders();
        queue.leader().broker().service(QueueDesk.class).attach(new Host());
        SqsDesk desk = queue.leader().broker().service(SqsDesk.class);
        desk.attach(new SimulatedSqsHost(cluster));
        var wanted = new SqsDesk.Wanted(1000, 1 << 20, 3_600_000, 0);
        int inFlight = 0;
        int received;
        do {
            received = cluster.await(desk.receive(queue.topic(), wanted, () -> SqsResult.OK)
                            .answer())
                    .deliveries()
                    .size();
            inFlight += received;
        } while (received > 0);

        assertThat(inFlight).isEqualTo(MESSAGES);
    }
}
