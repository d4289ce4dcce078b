package quire.feature.queues;

import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.SequencedSet;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import quire.model.WatchedFuture;
import quire.model.metadata.Routing;
import quire.model.metadata.Topic;
import quire.spi.NodeContext;

/**
 * The receives of this node's SQS clients. A long poll that finds nothing waits here, and not at the leader, so nothing is hidden for a
 * client that has left. Each of its tries leaves a watch at the leader, whose {@link SqsMessage.Wake} has the oldest poll try again.
 */
final class WaitingPolls {

    /** One queue's long polls. */
    private static final class Line {
        final Topic topic;
        final SequencedSet<LongPoll> waiting = new LinkedHashSet<>(2);
        SqsCalls.Leader leader;

        /** With those whose tries are under way. */
        int polls;

        long wakes;

        Line(Topic topic, SqsCalls.Leader leader) {
            this.topic = topic;
            this.leader = leader;
        }
    }

    private final NodeContext node;
    private final SqsCalls calls;
    private final Map<Long, Line> lines = new LinkedHashMap<>();
    private final NavigableSet<LongPoll> byDeadline = new TreeSet<>(
            Comparator.<LongPoll>comparingLong(poll -> poll.deadlineMillis).thenComparingLong(poll -> poll.number));
    private @Nullable Routing routing;
    private long lastNumber;

    WaitingPolls(NodeContext node, SqsCalls calls) {
        this.node = node;
        this.calls = calls;
    }

    /** Any thread may call it. */
    SqsDesk.Poll begin(Topic topic, SqsDesk.Wanted wanted, SqsDesk.Client client) {
        var poll = new LongPoll(topic, wanted, client);
        node.engine().execute(poll::start);
        return poll;
    }

    void wake(long partitionId) {
        if (lines.get(partitionId) instanceof Line line) {
            wake(line);
        }
    }

    /** A poll that is refused at once has no watch renewed, so the next one takes its turn. */
    private static void wake(Line line) {
        line.wakes++;
        boolean isAsking = false;
        while (!isAsking && !line.waiting.isEmpty()) {
            LongPoll oldest = line.waiting.removeFirst();
            oldest.ask(line);
            isAsking = !oldest.answer.isDone();
        }
    }

    /** A leader that has failed takes its watches with it. */
    @SuppressWarnings("ReferenceEquality")
    void onMetadata() {
        if (node.cluster().routing() == routing) {
            return;
        }
        routing = node.cluster().routing();
        for (Line line : List.copyOf(lines.values())) {
            SqsCalls.Leader leader = calls.leaderOf(line.topic);
            if (!leader.equals(line.leader)) {
                line.leader = leader;
                wake(line);
            }
        }
    }

    void tick() {
        while (!byDeadline.isEmpty() && byDeadline.getFirst().deadlineMillis <= nowMillis()) {
            byDeadline.removeFirst().endWait();
        }
    }

    void endWaits() {
        List.copyOf(byDeadline).forEach(LongPoll::endWait);
    }

    private long nowMillis() {
        return Math.floorDiv(node.elapsedNanos(), 1_000_000);
    }

    private final class LongPoll implements SqsDesk.Poll {
        final CompletableFuture<SqsAnswer> answer = new WatchedFuture<>();
        private final Topic topic;
        private final SqsDesk.Wanted wanted;
        private final SqsDesk.Client client;
        long deadlineMillis;
        long number;
        private boolean isWaitOver;
        private boolean isCallingOut;

        LongPoll(Topic topic, SqsDesk.Wanted wanted, SqsDesk.Client client) {
            this.topic = topic;
            this.wanted = wanted;
            this.client = client;
        }

        @Override
        public CompletableFuture<SqsAnswer> answer() {
            return answer;
        }

        @Override
        public void hurry() {
            node.engine().execute(this::endWait);
        }

        void start() {
            if (wanted.waitMillis() == 0) {
                call(answer::complete);
                return;
            }
            number = ++lastNumber;
            deadlineMillis = nowMillis() + 1 + wanted.waitMillis();
            byDeadline.add(this);
            Line line = lines.computeIfAbsent(topic.partitionId(0), _ -> new Line(topic, calls.leaderOf(topic)));
            line.polls++;
            ask(line);
        }

        private void call(Consumer<SqsAnswer> done) {
            calls.begin(
                    topic,
                    client,
                    new SqsOperation.Order(
                            SqsOperation.Kind.RECEIVE,
                            to -> new SqsMessage.Receive(
                                    to,
                                    wanted.most(),
                                    wanted.maxBytes(),
                                    wanted.hideMillis(),
                                    wanted.waitMillis() > 0)),
                    done);
        }

        void ask(Line line) {
            long wakesBefore = line.wakes;
            isCallingOut = true;
            call(given -> take(given, line, line.wakes != wakesBefore));
            isCallingOut = false;
        }

        /** @param wasWoken whether the watch has ended while the try was under way. A wake may overtake a reply. */
        private void take(SqsAnswer given, Line line, boolean wasWoken) {
            if (given.result() != SqsResult.OK) {
                finish(given, line);
                if (!isCallingOut) {
                    wake(line);
                }
            } else if (!given.deliveries().isEmpty() || isWaitOver) {
                finish(given, line);
            } else if (wasWoken) {
                ask(line);
            } else {
                line.waiting.add(this);
            }
        }

        void endWait() {
            isWaitOver = true;
            if (lines.get(topic.partitionId(0)) instanceof Line line && line.waiting.remove(this)) {
                finish(SqsAnswer.of(SqsResult.OK), line);
            }
        }

        private void finish(SqsAnswer given, Line line) {
            byDeadline.remove(this);
            if (--line.polls == 0) {
                lines.remove(topic.partitionId(0));
            }
            answer.complete(given);
        }
    }
}
