package quire.simulator.scenarios;

import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import quire.feature.queues.QueueDesk;
import quire.feature.queues.SqsAnswer;
import quire.feature.queues.SqsDesk;
import quire.feature.queues.SqsResult;
import quire.feature.queues.SqsTopics;
import quire.feature.tiering.SimulatedBucket;
import quire.model.Ticks;
import quire.simulator.SimulatedCluster;
import quire.simulator.SimulatedNode;
import quire.simulator.SimulatedPartition;
import quire.simulator.SimulatedSqsHost;
import quire.spi.BucketSettings;

/** Receives without a wait, of a message that became visible after it had left the disks. */
class SqsInBucketTest extends QueueStory {
    private static final int HIDDEN_MILLIS = 200_000;

    enum Hidden {
        BY_A_RECEIVE,
        BY_ITS_DELAY
    }

    private final SimulatedPartition queue;

    SqsInBucketTest() {
        startOn(SimulatedCluster.withNodes(3).bucket(new BucketSettings(1000, 1000, 4000, 1200, 1 << 20)));
        queue = cluster.createTopic("acme.q", 1, Map.of(SqsTopics.TYPE, SqsTopics.STANDARD))
                .getFirst();
        for (SimulatedNode node : cluster.nodes()) {
            node.broker().service(QueueDesk.class).attach(new Host());
            node.broker().service(SqsDesk.class).attach(new SimulatedSqsHost(cluster));
        }
    }

    @ParameterizedTest
    @EnumSource
    void theFirstReceiveFindsIt(Hidden hidden) {
        leaveOneInTheBucket(hidden);

        assertThat(offsetsIn(receive())).containsExactly(0L);
    }

    @ParameterizedTest
    @EnumSource
    void whileTheBucketIsDownNewOnesAreServedAndTheQueueIsNotCalledEmpty(Hidden hidden) {
        leaveOneInTheBucket(hidden);
        cluster.bucket().inject(SimulatedBucket.Fault.UNAVAILABLE, 1);
        queue.produce("new").awaitAcknowledged();

        assertThat(offsetsIn(receive())).containsExactly(1L);
        assertThat(receive().result()).isEqualTo(SqsResult.UNAVAILABLE);

        cluster.bucket().heal();
        assertThat(offsetsIn(receive())).containsExactly(0L);
    }

    private void leaveOneInTheBucket(Hidden hidden) {
        if (hidden == Hidden.BY_ITS_DELAY) {
            queue.setClientClockAhead(HIDDEN_MILLIS);
            queue.produce(SimulatedSqsHost.DELAYED).awaitAcknowledged();
            queue.setClientClockAhead(0);
        } else {
            queue.produce("old").awaitAcknowledged();
        }
        assertThat(offsetsIn(receive())).hasSize(hidden == Hidden.BY_ITS_DELAY ? 0 : 1);
        cluster.runFor(ofSeconds(HIDDEN_MILLIS / 1000 + 10));
    }

    private SqsAnswer receive() {
        var wanted = new SqsDesk.Wanted(10, 1000, HIDDEN_MILLIS, 0);
        var answer = queue.leader()
                .broker()
                .service(SqsDesk.class)
                .receive(queue.topic(), wanted, () -> SqsResult.OK)
                .answer();
        // A receive is tried again for ten seconds, and refused at the next tick.
        cluster.runUntil(answer::isDone, ofSeconds(10).plusMillis(2 * Ticks.MILLIS));
        return answer.join();
    }

    private static List<Long> offsetsIn(SqsAnswer answer) {
        assertThat(answer.result()).isEqualTo(SqsResult.OK);
        return answer.deliveries().stream().map(SqsAnswer.Delivery::offset).toList();
    }
}
