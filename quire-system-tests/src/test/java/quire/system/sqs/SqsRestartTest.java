package quire.system.sqs;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import quire.system.Await;
import quire.system.NodeProcess;
import quire.system.SqsClients;
import quire.system.TestCluster;
import software.amazon.awssdk.services.sqs.model.Message;

class SqsRestartTest {
    @RegisterExtension
    final TestCluster cluster = TestCluster.ofNodes(3);

    @Test
    void aRunningJobStaysWithItsWorkerThroughARollingRestartAndAKill() throws Exception {
        TestQueue queue =
                TestQueue.create(SqsClients.of(cluster.node(1).address(), "acme"), "jobs", "VisibilityTimeout", "900");
        queue.send("long");
        Message running = queue.receiveOne(0);

        for (NodeProcess node : cluster.nodes()) {
            assertThat(node.terminate()).isZero();
            TestQueue elsewhere = beside(node, queue);
            assertThat(elsewhere.receive(0)).isEmpty();
            elsewhere.hide(running, 900);
            node.restart();
        }

        NodeProcess leader = cluster.leaderOf("acme.jobs", 0);
        TestQueue survivor = beside(leader, queue);
        try (var threads = Executors.newVirtualThreadPerTaskExecutor()) {
            Future<List<Message>> poll = threads.submit(() -> survivor.receive(20));
            Await.sleep(Duration.ofMillis(500));
            leader.kill();
            survivor.send("next");
            assertThat(poll.get()).extracting(Message::body).containsExactly("next");
        }
        survivor.delete(running);
        assertThat(survivor.counts()).containsExactly(0, 1, 0);
    }

    private TestQueue beside(NodeProcess node, TestQueue queue) {
        return queue.through(SqsClients.of(cluster.node(node.id() % 3 + 1).address(), "acme"));
    }
}
