package quire.simulator;

import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.Test;
import quire.feature.queues.Settlement;
import quire.feature.queues.SqsAnswer;
import quire.feature.queues.SqsDesk;
import quire.feature.queues.SqsResult;
import quire.feature.queues.SqsTopics;
import quire.spi.BucketSettings;

class SqsBackupTest {
    private static final int HIDDEN_SECONDS = 300;
    private static final SqsDesk.Client PRESENT = () -> SqsResult.OK;

    @Test
    void aRestoredQueueKeepsItsDeletionsItsTimeoutsAndItsCounts() {
        SimulatedCluster old = SimulatedCluster.withNodes(3)
                .bucket(new BucketSettings(500, 300, 16 << 10, 2 << 10, 1 << 20, 12_000))
                .start();
        SimulatedPartition jobs = old.createTopic("shop.jobs", 1, Map.of(SqsTopics.TYPE, SqsTopics.STANDARD))
                .getFirst();
        jobs.fill(2);
        assertThat(receive(jobs)).containsExactly("0#1", "1#1");
        old.await(deskOf(jobs).settle(jobs.topic(), List.of(new Settlement(0, 1, Settlement.DELETE)), PRESENT));
        jobs.fill(1);
        old.runFor(ofSeconds(5));

        SimulatedCluster restored = Remains.of(old)
                .restore(-1, OptionalLong.of(Long.MAX_VALUE), UnaryOperator.identity())
                .cluster();

        SimulatedPartition again = restored.partitions().getFirst();
        assertThat(receive(again)).containsExactly("2#1");
        restored.runFor(ofSeconds(HIDDEN_SECONDS + 1));
        assertThat(receive(again)).containsExactly("1#2", "2#2");
    }

    private static SqsDesk deskOf(SimulatedPartition queue) {
        queue.cluster.runUntil(queue::isServed, ofSeconds(100));
        new QueueWorkload(queue.cluster).attachHosts();
        SqsDesk desk = queue.leader().broker().service(SqsDesk.class);
        desk.attach(new SimulatedSqsHost(queue.cluster));
        return desk;
    }

    /** Each as its offset and its count of deliveries. */
    private static List<String> receive(SimulatedPartition queue) {
        var wanted = new SqsDesk.Wanted(10, 1 << 20, 1000 * HIDDEN_SECONDS, 0);
        SqsAnswer answer = queue.cluster.await(
                deskOf(queue).receive(queue.topic(), wanted, PRESENT).answer());
        return answer.deliveries().stream()
                .map(each -> each.offset() + "#" + each.number())
                .toList();
    }
}
