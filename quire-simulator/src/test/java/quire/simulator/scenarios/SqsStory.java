package quire.simulator.scenarios;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import quire.feature.queues.QueueDesk;
import quire.feature.queues.Settlement;
import quire.feature.queues.SqsAnswer;
import quire.feature.queues.SqsDesk;
import quire.feature.queues.SqsResult;
import quire.feature.queues.SqsTopics;
import quire.simulator.Attempt;
import quire.simulator.SimulatedPartition;
import quire.simulator.SimulatedSqsHost;

/** An SQS queue, whose clients ask its leader. */
abstract class SqsStory extends QueueStory {
    static final int HOUR_MILLIS = 3_600_000;
    private static final SqsDesk.Client PRESENT = () -> SqsResult.OK;

    SimulatedPartition queue = createQueue();

    final SimulatedPartition createQueue() {
        return cluster.createTopic("acme.q", 1, Map.of(SqsTopics.TYPE, SqsTopics.STANDARD))
                .getFirst();
    }

    void send(String text, int messages) {
        queue.produce(new Attempt.Content(text, messages, -1, -1)).awaitAcknowledged();
    }

    void sendDelayed(int messages, long millis) {
        queue.setClientClockAhead(millis);
        send(SimulatedSqsHost.DELAYED, messages);
        queue.setClientClockAhead(0);
    }

    List<SqsAnswer.Delivery> receive(int most, int hideMillis) {
        var wanted = new SqsDesk.Wanted(most, 1 << 20, hideMillis, 0);
        return ok(cluster.await(sqs().receive(queue.topic(), wanted, PRESENT).answer()))
                .deliveries();
    }

    void delete(long offset) {
        ok(cluster.await(sqs().settle(queue.topic(), List.of(new Settlement(offset, 1, Settlement.DELETE)), PRESENT)));
    }

    SqsAnswer.Counts count() {
        return ok(cluster.await(sqs().count(queue.topic(), PRESENT))).counts();
    }

    private static SqsAnswer ok(SqsAnswer answer) {
        assertThat(answer.result()).isEqualTo(SqsResult.OK);
        return answer;
    }

    private SqsDesk sqs() {
        queue.leader().broker().service(QueueDesk.class).attach(new Host());
        SqsDesk desk = queue.leader().broker().service(SqsDesk.class);
        desk.attach(new SimulatedSqsHost(cluster));
        return desk;
    }

    void moveQueue() {
        queue.moveTo(cluster.topology().journals().stream()
                .filter(row -> row.kind() == queue.row().kind() && row.id() != queue.journal())
                .findFirst()
                .orElseThrow()
                .id());
    }
}
