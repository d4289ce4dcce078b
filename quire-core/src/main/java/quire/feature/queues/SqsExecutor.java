package quire.feature.queues;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import quire.feature.queues.state.QueueEntry;
import quire.feature.queues.state.QueueState;
import quire.model.Outcome;
import quire.model.entry.BatchBytes;
import quire.model.metadata.Member;
import quire.model.metadata.Route;
import quire.model.metadata.Topic;
import quire.spi.LinkRoom;

/** Carries out the requests that nodes send to the leader of an SQS queue. A queue's row is started when it is first needed. */
final class SqsExecutor {
    private static final long FIRST_TICKET = 1;
    private static final long COUNTING_MILLIS = 1000;

    private record CallId(Member from, long id) {}

    private final QueueNode node;
    private final LinkRoom links;
    private final Wakes wakes;
    private final CheckedVersions checked;
    private final Permits permits;
    private final RecentCalls recent = new RecentCalls();

    /** The receives that may be withdrawn, until their answers. */
    private final Map<CallId, ServedCall> inHand = new HashMap<>();

    SqsExecutor(QueueNode node, LinkRoom links) {
        this.node = node;
        this.links = links;
        this.wakes = new Wakes(node);
        this.permits = new Permits(node.context::elapsedNanos);
        this.checked = new CheckedVersions(node.context.cluster());
    }

    void onMetadata() {
        checked.onMetadata();
    }

    void tenantChanged(String tenant) {
        checked.tenantChanged(tenant);
    }

    void tick() {
        wakes.tick();
        permits.tick();
    }

    void receive(Member from, SqsMessage.Request request) {
        SqsMessage.Envelope envelope = request.envelope();
        var id = new CallId(from, envelope.id());
        if (inHand.containsKey(id)) {
            return;
        }
        RecentCalls.Verdict verdict = recent.note(from, envelope.id());
        // Large sends are overtaken all the time, and their numbers tell their repeats.
        if (verdict == RecentCalls.Verdict.NEW
                || (verdict == RecentCalls.Verdict.TOO_OLD && request instanceof SqsMessage.Send)) {
            var call = new ServedCall(from.node(), envelope, links, (served, answer) -> reply(id, served, answer));
            if (envelope.isWithdrawable()) {
                inHand.put(id, call);
            }
            execute(from, request, call, true);
        } else if (verdict == RecentCalls.Verdict.TOO_OLD || envelope.isWithdrawable()) {
            // It follows any earlier reply on that reply's lane, so it arrives first only if that one is lost.
            boolean followsLarge = envelope.isWithdrawable() && verdict != RecentCalls.Verdict.REPEAT;
            send(
                    from,
                    new SqsMessage.Reply(
                            envelope.id(), SqsAnswer.of(SqsResult.UNAVAILABLE), 0, followsLarge, Permits.NONE));
        }
    }

    private void reply(CallId id, ServedCall call, SqsAnswer answer) {
        inHand.remove(id);
        if (answer.sizeBytes() > SqsMessage.SMALL_BYTES) {
            recent.noteLargeReply(id.from, id.id);
        }
        boolean isRefused = answer.result() == SqsResult.UNAVAILABLE && !call.mayHaveEffect() && isAtVersion4();
        send(
                id.from,
                new SqsMessage.Reply(
                        id.id, answer, isRefused ? node.context.config().self().incarnation() : 0, false, call.permit));
    }

    private void send(Member to, SqsMessage.Reply reply) {
        node.context.network().send(to.node(), reply);
    }

    private boolean isAtVersion4() {
        return node.context.cluster().versions().allows(SqsMessage.Withdraw.FIRST_VERSION);
    }

    private void execute(Member from, SqsMessage.Request request, ServedCall call, boolean mayStartRow) {
        SqsMessage.Envelope envelope = request.envelope();
        if (!(node.catalog().topicOfPartition(envelope.partitionId()) instanceof Topic topic)
                || !SqsTopics.isQueue(topic)
                || envelope.metadataVersion() < checked.of(topic.tenant())
                || ((envelope.isWithdrawable() || request instanceof SqsMessage.AskPermit) && !isAtVersion4())) {
            call.answer(SqsResult.UNAVAILABLE);
            return;
        }
        if (request instanceof SqsMessage.Send send) {
            append(topic, send, call);
            return;
        }
        Route route = node.catalog().routeOf(topic, 0);
        if (!(node.ledQueuesOf(route.journal()) instanceof LedQueues led)
                || !led.serves(route)
                || route.clientEpoch(led.row().epoch()) != envelope.epoch()) {
            call.answer(SqsResult.UNAVAILABLE);
        } else if (led.committed().find(route.pieceId(), topic.name()) instanceof QueueState row) {
            serve(from, request, led.activate(route, row), call);
        } else if (mayStartRow) {
            var _ = start(led, route, topic.name(), FIRST_TICKET, 0)
                    .thenAcceptAsync(
                            result -> {
                                if (result == SqsResult.OK) {
                                    execute(from, request, call, false);
                                } else {
                                    call.answer(result);
                                }
                            },
                            node.context.engine());
        } else {
            call.answer(SqsResult.UNAVAILABLE);
        }
    }

    /** The journal stamps the copy, since this node's own next try may send the same bytes. */
    private void append(Topic topic, SqsMessage.Send send, ServedCall call) {
        var _ = node.context
                .partitions()
                .append(topic, 0, new BatchBytes(send.batch().clone()), false)
                .thenAccept(outcome -> {
                    if (outcome == Outcome.NOT_LEADER || outcome == Outcome.TIMED_OUT) {
                        call.beginEffect();
                    }
                    call.answer(SqsResult.of(outcome));
                });
    }

    private static CompletableFuture<SqsResult> start(
            LedQueues led, Route route, String name, long ticket, long offset) {
        return new OrderExecutor(led, name, ticket)
                .appendRow(
                        route,
                        new QueueEntry.StartQueue(route.pieceId(), name, ticket, offset, ticket > FIRST_TICKET, 0))
                .thenApply(status -> SqsResult.of(status.result()));
    }

    private void serve(Member from, SqsMessage.Request request, ActiveQueue queue, ServedCall call) {
        if (!(queue.sqs instanceof SqsQueue sqs)
                || queue.refresh() == null
                || (isAtVersion4() && !permits.tryUse(request))) {
            call.answer(SqsResult.UNAVAILABLE);
            return;
        }
        sqs.noteUse();
        switch (request) {
            case SqsMessage.Receive receive ->
                sqs.receive(receive, call, () -> wakes.watch(from.node(), queue.route.partitionId()));
            case SqsMessage.Settle settle -> sqs.settle(settle.settlements(), call);
            case SqsMessage.Withdraw withdrawal -> {
                withdrawal.ids().forEach(id -> forestall(new CallId(from, id)));
                sqs.withdraw(withdrawal.ids(), call);
            }
            case SqsMessage.AskPermit _ -> {
                call.permit = permits.issue();
                call.answer(SqsResult.OK);
            }
            case SqsMessage.Count _ -> count(queue, call::answer);
            case SqsMessage.Purge _ -> {
                call.beginEffect();
                var _ = start(queue.led, queue.route, queue.group, queue.committed.generation() + 1, QueueOrder.LATEST)
                        .thenAccept(call::answer);
            }
            case SqsMessage.Send _ -> throw new IllegalArgumentException("a send needs no row");
        }
    }

    /** The receive hides nothing from now on, even if it has yet to arrive. */
    private void forestall(CallId receive) {
        recent.note(receive.from, receive.id);
        if (inHand.get(receive) instanceof ServedCall call) {
            call.withdraw();
        }
    }

    /** A deposed leader would describe the past, so the answer waits for a confirmation. */
    private static void count(ActiveQueue queue, Consumer<SqsAnswer> reply) {
        var _ = new QueueDescriber(queue.led, queue.group, queue.route)
                .describe(COUNTING_MILLIS)
                .thenCombine(
                        queue.led.log().confirm(),
                        (status, leads) -> new SqsAnswer(
                                leads ? SqsResult.of(status.result()) : SqsResult.UNAVAILABLE,
                                List.of(),
                                List.of(),
                                new SqsAnswer.Counts(
                                        status.waiting(), status.inFlight() + status.dying(), status.delayed())))
                .thenAccept(reply);
    }
}
