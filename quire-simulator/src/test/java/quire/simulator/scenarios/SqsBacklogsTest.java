package quire.simulator.scenarios;

import static java.time.Duration.ofMillis;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import quire.feature.queues.QueueDesk;
import quire.feature.queues.SqsAnswer;
import quire.feature.queues.SqsDesk;
import quire.feature.queues.SqsResult;
import quire.feature.queues.SqsTopics;
import quire.simulator.SimulatedCluster;
import quire.simulator.SimulatedNode;
import quire.simulator.SimulatedPartition;
import quire.simulator.SimulatedSqsHost;

class SqsBacklogsTest extends QueueStory {
    @Test
    void aCrowdThatWaitsForTheDiskHoldsUpNoFreshMessage() {
        startOn(SimulatedCluster.withNodes(3));
        List<SimulatedPartition> backlogs =
                IntStream.range(0, 45).mapToObj(i -> createQueue("t" + i)).toList();
        backlogs.forEach(backlog -> backlog.fill(1));
        // That empties their caches.
        cluster.nodes().forEach(SimulatedNode::restart);
        cluster.healAndSettle();
        cluster.awaitPreferredLeaders();
        SimulatedPartition quiet = createQueue("quiet");
        quiet.fill(1);
        for (SimulatedNode node : cluster.nodes()) {
            node.broker().service(QueueDesk.class).attach(new Host());
            node.broker().service(SqsDesk.class).attach(new SimulatedSqsHost(cluster));
            node.stallReaders(true);
        }

        List<CompletableFuture<SqsAnswer>> crowd =
                backlogs.stream().map(this::receive).toList();
        cluster.runFor(ofMillis(500));

        assertThat(cluster.await(receive(quiet)).deliveries()).hasSize(1);
        assertThat(crowd).noneMatch(CompletableFuture::isDone);
        cluster.nodes().forEach(node -> node.stallReaders(false));
        crowd.forEach(each -> assertThat(cluster.await(each).deliveries()).hasSize(1));
    }

    private SimulatedPartition createQueue(String tenant) {
        return cluster.createTopic(tenant + ".q", 1, Map.of(SqsTopics.TYPE, SqsTopics.STANDARD))
                .getFirst();
    }

    private CompletableFuture<SqsAnswer> receive(SimulatedPartition queue) {
        return queue.leader()
                .broker()
                .service(SqsDesk.class)
                .receive(queue.topic(), new SqsDesk.Wanted(1, 1000, 3_600_000, 0), () -> SqsResult.OK)
                .answer();
    }
}
