package quire.feature.queues;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.SequencedSet;
import java.util.function.Consumer;
import quire.model.entry.BatchBytes;
import quire.model.metadata.JournalRow;
import quire.model.metadata.Member;
import quire.model.metadata.Route;
import quire.model.metadata.Topic;
import quire.spi.LinkRoom;
import quire.spi.NodeContext;

/** Takes this node's SQS requests to their queues' leaders. Each is an {@link SqsOperation}, and this has what they share. */
final class SqsCalls {
    /** For the requests that no client waits for. */
    static final SqsDesk.Client THIS_NODE = () -> SqsResult.OK;

    /** @param epoch the partition's, as clients see it */
    record Leader(Member member, int epoch) {
        private static final Member NOBODY = Member.placeholder(JournalRow.NOBODY);
        static final Leader OF_DELETED_TOPIC = new Leader(NOBODY, -1);

        int node() {
            return member.node();
        }
    }

    private enum Phase {
        SERVING,
        FINISHING,
        STOPPED
    }

    final NodeContext node;
    final LinkRoom links;
    final CallWindows windows = new CallWindows();
    final OpenReceives receives = new OpenReceives(this);
    private final BatchNumbers numbers;

    /** In the order of their deadlines. */
    private final SequencedSet<SqsOperation> open = new LinkedHashSet<>();

    private Map<Long, List<SqsOperation>> restingByPartition = new LinkedHashMap<>();
    private long tick;

    /** Clients' requests that have come since the node began to stop. */
    private final List<Consumer<SqsAnswer>> heldForStop = new ArrayList<>();

    private Phase phase = Phase.SERVING;

    SqsCalls(NodeContext node, LinkRoom links, BatchNumbers numbers) {
        this.node = node;
        this.links = links;
        this.numbers = numbers;
    }

    void begin(Topic topic, SqsDesk.Client client, SqsOperation.Order order, Consumer<SqsAnswer> done) {
        if (phase != Phase.SERVING && !client.equals(THIS_NODE)) {
            heldForStop.add(done);
            if (phase == Phase.STOPPED) {
                refuseHeld();
            }
            return;
        }
        var operation = new SqsOperation(this, topic, client, order, done);
        open.add(operation);
        operation.tryNow();
    }

    void send(Topic topic, SqsDesk.Client client, byte[] batch, Consumer<SqsAnswer> done) {
        long partitionId = topic.partitionId(0);
        var _ = numbers.take(topic.tenant(), partitionId).thenAccept(taken -> {
            if (taken.isEmpty()) {
                done.accept(SqsAnswer.of(SqsResult.UNAVAILABLE));
                return;
            }
            taken.get().stamp(new BatchBytes(batch));
            var order = new SqsOperation.Order(
                    SqsOperation.Kind.REPEATABLE, batch.length, to -> new SqsMessage.Send(to, batch));
            begin(topic, client, order, answer -> {
                if (answer.result() == SqsResult.OK) {
                    numbers.onStored(partitionId, taken.get());
                }
                done.accept(answer);
            });
        });
    }

    /** If its leader fails just then, the messages may come again only when their time has run out. */
    void giveBack(Topic topic, List<SqsAnswer.Delivery> deliveries) {
        if (!deliveries.isEmpty()) {
            List<Settlement> settlements = deliveries.stream()
                    .map(each -> new Settlement(each.offset(), each.number(), Settlement.GIVE_BACK))
                    .toList();
            var order =
                    new SqsOperation.Order(SqsOperation.Kind.GIVE_BACK, to -> new SqsMessage.Settle(to, settlements));
            begin(topic, THIS_NODE, order, _ -> {});
        }
    }

    Leader leaderOf(Topic topic) {
        if (!(node.cluster().catalog().routeOf(topic.partitionId(0)) instanceof Route route)) {
            return Leader.OF_DELETED_TOPIC;
        }
        JournalRow row = node.cluster().topology().journal(route.journal());
        return new Leader(
                row.hasLeader() && row.memberOn(row.leader()) instanceof Member member ? member : Leader.NOBODY,
                route.clientEpoch(row.epoch()));
    }

    long currentTick() {
        return tick;
    }

    /** Until the next tick at most. */
    void rest(SqsOperation operation, Topic topic) {
        restingByPartition
                .computeIfAbsent(topic.partitionId(0), _ -> new ArrayList<>())
                .add(operation);
    }

    void onFinished(SqsOperation operation) {
        open.remove(operation);
    }

    void tick() {
        tick++;
        if (!open.isEmpty() && open.getFirst().isOverdue()) {
            open.stream().takeWhile(SqsOperation::isOverdue).toList().forEach(SqsOperation::endUnlessTrying);
        }
        retryResting();
        receives.tick();
    }

    /** Most refusals are for metadata that this node has yet to get. */
    void retryResting() {
        if (!restingByPartition.isEmpty()) {
            Map<Long, List<SqsOperation>> due = restingByPartition;
            restingByPartition = new LinkedHashMap<>();
            due.values().forEach(operations -> operations.forEach(SqsOperation::tryNow));
        }
    }

    void retryResting(Topic topic) {
        if (restingByPartition.remove(topic.partitionId(0)) instanceof List<SqsOperation> due) {
            due.forEach(SqsOperation::tryNow);
        }
    }

    void beginStop() {
        phase = Phase.FINISHING;
    }

    /** Every client gets its answer now. */
    void endStop() {
        phase = Phase.STOPPED;
        List.copyOf(open).forEach(SqsOperation::endForStop);
        refuseHeld();
    }

    boolean hasStopped(SqsDesk.Client client) {
        return phase == Phase.STOPPED && !client.equals(THIS_NODE);
    }

    private void refuseHeld() {
        while (!heldForStop.isEmpty()) {
            heldForStop.removeLast().accept(SqsAnswer.of(SqsResult.UNAVAILABLE));
        }
    }

    /** Whether no request is under way, and so no message is hidden that this node would still give back. */
    boolean isIdle() {
        return open.isEmpty() && receives.isEmpty();
    }
}
