package quire.feature.queues;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import quire.model.Ticks;
import quire.model.metadata.JournalRow;
import quire.model.metadata.Route;
import quire.model.metadata.Topic;
import quire.spi.NodeContext;
import quire.spi.PeerCalls;

/** Takes this node's SQS requests to their queues' leaders, and tries again after a refusal, a change of leader or a long silence. */
final class SqsCalls {
    private static final int HOLD_TICKS = Ticks.ofMillis(10_000);

    /** Longer than a leader takes to refuse what it can't commit. */
    private static final int SILENCE_TICKS = Ticks.ofMillis(4000);

    /** A leader that hands over answers all that it has, and asking its successor before those answers came would store messages twice. */
    private static final int HANDOVER_TICKS = 3;

    private static final PeerCalls.Patience PATIENCE = new PeerCalls.Patience(HOLD_TICKS, 1);

    /** Of what one tenant may have on its way to or from one leader. So many bytes of a send or a reply weigh 1. */
    private static final int WINDOW_WEIGHT = 64;

    private static final int BYTES_PER_WEIGHT = 64 << 10;

    /** @param isHarmfulIfLate whether a try could undo a later request, if it arrived after another try had been confirmed */
    record Kind(boolean isHarmfulIfLate, boolean isSend, int weight) {
        static final Kind HARMLESS_IF_LATE = new Kind(false, false, 0);
        static final Kind HARMFUL_IF_LATE = new Kind(true, false, 0);
        static final Kind RECEIVING = new Kind(false, false, 1);

        static Kind sending(int bytes) {
            return new Kind(false, true, bytes > SqsMessage.SMALL_BYTES ? weightOf(bytes) : 0);
        }
    }

    /** @param epoch the partition's, as clients see it */
    record Leader(int node, int epoch) {
        static final Leader OF_DELETED_TOPIC = new Leader(JournalRow.NOBODY, -1);
    }

    private record Path(String tenant, int node, boolean isSend) {}

    private static final class CallWindow {
        final ArrayDeque<Operation> line = new ArrayDeque<>(0);
        int weight;

        /** What a receive is expected to bring. It starts at the most, and follows the replies, up at once and down by halves. */
        int replyWeight = weightOf(1 << 20);

        void noteReply(SqsAnswer answer) {
            replyWeight = Math.max(weightOf(answer.sizeBytes()), Math.ceilDiv(replyWeight, 2));
        }
    }

    private final NodeContext node;
    private final Map<Path, CallWindow> windows = new HashMap<>();
    private List<Operation> resting = new ArrayList<>();
    private long tick;

    SqsCalls(NodeContext node) {
        this.node = node;
    }

    private static int weightOf(int bytes) {
        return Math.ceilDiv(bytes, BYTES_PER_WEIGHT);
    }

    void begin(
            Topic topic,
            SqsDesk.Client client,
            Kind kind,
            Function<SqsMessage.Envelope, SqsMessage> request,
            Consumer<SqsAnswer> done) {
        new Operation(topic, client, kind, request, done).tryNow();
    }

    /** It is sent only once, and its reply is ignored. If it is lost, the messages come again when their time has run out. */
    void giveBack(Topic topic, List<SqsAnswer.Delivery> deliveries) {
        Leader leader = leaderOf(topic);
        if (!deliveries.isEmpty() && leader.node != JournalRow.NOBODY) {
            List<Settlement> settlements = deliveries.stream()
                    .map(each -> new Settlement(each.offset(), each.number(), Settlement.GIVE_BACK))
                    .toList();
            node.network()
                    .send(
                            leader.node,
                            new SqsMessage.Settle(envelope(node.calls().nextId(), topic, leader), settlements));
        }
    }

    Leader leaderOf(Topic topic) {
        if (!(node.cluster().catalog().routeOf(topic.partitionId(0)) instanceof Route route)) {
            return Leader.OF_DELETED_TOPIC;
        }
        JournalRow row = node.cluster().topology().journal(route.journal());
        return new Leader(row.leader(), route.clientEpoch(row.epoch()));
    }

    private SqsMessage.Envelope envelope(long id, Topic topic, Leader leader) {
        return new SqsMessage.Envelope(
                id, topic.partitionId(0), leader.epoch, node.cluster().version());
    }

    void tick() {
        tick++;
        retryResting();
    }

    /** Most refusals are for metadata that this node has yet to get. */
    void retryResting() {
        if (!resting.isEmpty()) {
            List<Operation> due = resting;
            resting = new ArrayList<>();
            due.forEach(Operation::tryNow);
        }
    }

    private final class Operation {
        final Topic topic;
        final Kind kind;
        final Function<SqsMessage.Envelope, SqsMessage> request;
        private final SqsDesk.Client client;
        private final Consumer<SqsAnswer> done;
        private final long deadlineTick = tick + HOLD_TICKS;
        private SqsResult lastRefusal = SqsResult.UNAVAILABLE;
        boolean isDone;

        Operation(
                Topic topic,
                SqsDesk.Client client,
                Kind kind,
                Function<SqsMessage.Envelope, SqsMessage> request,
                Consumer<SqsAnswer> done) {
            this.topic = topic;
            this.client = client;
            this.kind = kind;
            this.request = request;
            this.done = done;
        }

        void tryNow() {
            if (isDone) {
                return;
            }
            Leader leader = leaderOf(topic);
            SqsResult admission = client.admit();
            if (tick >= deadlineTick) {
                finish(SqsAnswer.of(lastRefusal));
            } else if (admission != SqsResult.OK) {
                take(SqsAnswer.of(admission));
            } else if (leader.equals(Leader.OF_DELETED_TOPIC)) {
                finish(SqsAnswer.of(SqsResult.NO_QUEUE));
            } else if (leader.node == JournalRow.NOBODY
                    || !node.cluster().versions().allows(SqsMessage.FIRST_VERSION)) {
                take(SqsAnswer.of(SqsResult.UNAVAILABLE));
            } else if (kind.weight == 0) {
                new Attempt(this, leader, null, 0).send();
            } else {
                var path = new Path(topic.tenant(), leader.node, kind.isSend);
                CallWindow window = windows.computeIfAbsent(path, _ -> new CallWindow());
                if (window.weight < WINDOW_WEIGHT) {
                    int weight = kind.isSend ? kind.weight : window.replyWeight;
                    window.weight += weight;
                    new Attempt(this, leader, path, weight).send();
                } else {
                    window.line.add(this);
                }
            }
        }

        void take(SqsAnswer answer) {
            if (answer.result().isWorthRetrying()) {
                lastRefusal = answer.result();
                resting.add(this);
            } else {
                finish(answer);
            }
        }

        void finish(SqsAnswer answer) {
            if (!isDone) {
                isDone = true;
                done.accept(answer);
            }
        }
    }

    /** One that has been given up stays open, so that messages which it brings after all aren't left hidden. */
    private final class Attempt implements PeerCalls.Caller<SqsMessage.Reply> {
        private final Operation operation;
        private final Leader leader;
        private final @Nullable Path path;
        private final int weight;
        private final long sentTick = tick;
        private final long sentVersion = node.cluster().version();
        private int ticksSinceHandover;
        private boolean isAwaited = true;

        Attempt(Operation operation, Leader leader, @Nullable Path path, int weight) {
            this.weight = weight;
            this.operation = operation;
            this.leader = leader;
            this.path = path;
        }

        void send() {
            long id = node.calls().open(SqsMessage.Reply.class, PATIENCE, this).id();
            node.network().send(leader.node, operation.request.apply(envelope(id, operation.topic, leader)));
        }

        @Override
        public void onReply(PeerCalls.Call call, int from, SqsMessage.Reply reply) {
            call.end();
            SqsAnswer answer = reply.answer();
            boolean isOfUse = isAwaited || (answer.result() == SqsResult.OK && !operation.kind.isHarmfulIfLate);
            if (path != null && windows.get(path) instanceof CallWindow window) {
                window.noteReply(answer);
            }
            stopAwaiting();
            if (!isOfUse || operation.isDone) {
                giveBack(operation.topic, answer.deliveries());
            } else if (answer.result() == SqsResult.UNAVAILABLE
                    && node.cluster().version() != sentVersion) {
                operation.tryNow();
            } else {
                operation.take(answer);
            }
        }

        @Override
        public void onRepeat(PeerCalls.Call call) {
            if (!isAwaited) {
                return;
            }
            Leader now = leaderOf(operation.topic);
            if ((now.node != leader.node && ++ticksSinceHandover >= HANDOVER_TICKS)
                    || tick - sentTick >= SILENCE_TICKS) {
                stopAwaiting();
                // Only the end of its epoch makes sure that it can't arrive after the next try.
                if (operation.kind.isHarmfulIfLate && now.epoch == leader.epoch) {
                    operation.finish(SqsAnswer.of(SqsResult.UNAVAILABLE));
                } else {
                    operation.tryNow();
                }
            }
        }

        private void stopAwaiting() {
            if (isAwaited && path != null && windows.get(path) instanceof CallWindow window) {
                window.weight -= weight;
                while (window.weight < WINDOW_WEIGHT && !window.line.isEmpty()) {
                    window.line.remove().tryNow();
                }
                if (window.weight == 0) {
                    windows.remove(path);
                }
            }
            isAwaited = false;
        }
    }
}
