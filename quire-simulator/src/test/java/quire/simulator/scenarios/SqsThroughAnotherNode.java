package quire.simulator.scenarios;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import quire.feature.queues.QueueDesk;
import quire.feature.queues.Settlement;
import quire.feature.queues.SqsAnswer;
import quire.feature.queues.SqsDesk;
import quire.feature.queues.SqsResult;
import quire.feature.queues.SqsTopics;
import quire.model.metadata.JournalRow;
import quire.simulator.Blueprint;
import quire.simulator.SimulatedCluster;
import quire.simulator.SimulatedNetwork;
import quire.simulator.SimulatedNode;
import quire.simulator.SimulatedPartition;
import quire.simulator.SimulatedSqsHost;

/** An SQS queue, whose clients never retry, and ask a node that has no replica of it. */
abstract class SqsThroughAnotherNode extends QueueStory {
    static final SqsDesk.Client PRESENT = () -> SqsResult.OK;
    static final int HOUR_MILLIS = 3_600_000;

    SimulatedPartition queue;
    SimulatedNode asked;
    int paddingBytes;

    SqsThroughAnotherNode() {
        queue = createQueue("acme.q");
        asked = prepare();
    }

    final void beginAgainOn(Blueprint blueprint) {
        startOn(blueprint);
        queue = createQueue("acme.q");
        asked = prepare();
    }

    final void beginAgainUnfinalised() {
        beginAgainOn(SimulatedCluster.withNodes(4).unfinalisedAt(3));
    }

    final SimulatedPartition createQueue(String name) {
        return cluster.createTopic(name, 1, Map.of(SqsTopics.TYPE, SqsTopics.STANDARD))
                .getFirst();
    }

    private SimulatedNode prepare() {
        cluster.awaitPreferredLeaders();
        attachHosts();
        SimulatedNode other = cluster.nodes().stream()
                .filter(node -> !queue.replicas().contains(node))
                .findFirst()
                .orElseThrow();
        cluster.await(deskOf(other).count(queue.topic(), PRESENT));
        return other;
    }

    final void attachHosts() {
        cluster.nodes().stream().filter(SimulatedNode::isRunning).forEach(node -> {
            node.broker().service(QueueDesk.class).attach(new Host());
            deskOf(node).attach(new SimulatedSqsHost(cluster, paddingBytes));
        });
    }

    static SqsDesk deskOf(SimulatedNode node) {
        return node.broker().service(SqsDesk.class);
    }

    CompletableFuture<SqsAnswer> send(String text) {
        return deskOf(asked)
                .send(queue.topic(), queue.batchWrittenBy(asked, text).array(), PRESENT);
    }

    CompletableFuture<SqsAnswer> poll(SimulatedPartition from, int waitMillis) {
        return deskOf(asked)
                .receive(from.topic(), new SqsDesk.Wanted(10, 1000, HOUR_MILLIS, waitMillis), PRESENT)
                .answer();
    }

    CompletableFuture<SqsAnswer> settle(SqsAnswer.Delivery delivery, int hideMillis) {
        var settlement = new Settlement(delivery.offset(), delivery.number(), hideMillis);
        return deskOf(asked).settle(queue.topic(), List.of(settlement), PRESENT);
    }

    SqsAnswer answerTo(CompletableFuture<SqsAnswer> request) {
        cluster.runUntil(request::isDone, ofSeconds(15));
        return request.join();
    }

    /** Each as its text and its count of deliveries. */
    List<String> messagesIn(CompletableFuture<SqsAnswer> receive) {
        SqsAnswer answer = answerTo(receive);
        assertThat(answer.result()).isEqualTo(SqsResult.OK);
        return answer.deliveries().stream()
                .map(each -> textOf(each) + "#" + each.number())
                .toList();
    }

    static String textOf(SqsAnswer.Delivery delivery) {
        return new String(delivery.content(), UTF_8).strip();
    }

    SimulatedNetwork.Hold holdFirst(Class<?> kind) {
        var isFirst = new AtomicBoolean(true);
        return cluster.network().hold(sent -> kind.isInstance(sent.message()) && isFirst.getAndSet(false));
    }

    /** Those of the queue's kind that neither its leader nor the asked node leads. */
    List<Integer> journalsElsewhere() {
        return cluster.topology().journals().stream()
                .filter(row -> row.kind() == queue.row().kind()
                        && row.leader() != queue.row().leader()
                        && row.leader() != asked.id())
                .map(JournalRow::id)
                .toList();
    }
}
