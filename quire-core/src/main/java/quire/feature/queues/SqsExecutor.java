package quire.feature.queues;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import quire.feature.queues.state.QueueEntry;
import quire.feature.queues.state.QueueState;
import quire.model.entry.BatchBytes;
import quire.model.metadata.Member;
import quire.model.metadata.Route;
import quire.model.metadata.Topic;

/** Carries out the requests that nodes send to the leader of an SQS queue. A queue's row is started when it is first needed. */
final class SqsExecutor {
    private static final long FIRST_TICKET = 1;
    private static final long COUNTING_MILLIS = 1000;

    private final QueueNode node;
    private final RecentCalls recent = new RecentCalls();
    private long tenantsRevision = -1;

    /**
     * The version of the metadata that last changed a login or a right. A revocation is confirmed once the leaders have it, so they
     * take no request that was checked by an older one.
     */
    private long rightsVersion;

    SqsExecutor(QueueNode node) {
        this.node = node;
    }

    void onMetadata() {
        long version = node.context.cluster().version();
        if (tenantsRevision != node.catalog().tenants().version() || version < rightsVersion) {
            tenantsRevision = node.catalog().tenants().version();
            rightsVersion = version;
        }
    }

    void receive(Member from, SqsMessage.Request request) {
        SqsMessage.Envelope envelope = request.envelope();
        RecentCalls.Verdict verdict = recent.note(from, envelope.id());
        if (verdict == RecentCalls.Verdict.REPEAT) {
            return;
        }
        Consumer<SqsAnswer> reply =
                answer -> node.context.network().send(from.node(), new SqsMessage.Reply(envelope.id(), answer));
        // Large sends are overtaken all the time, and a repeated one only duplicates messages.
        if (verdict == RecentCalls.Verdict.TOO_OLD && !(request instanceof SqsMessage.Send)) {
            reply.accept(SqsAnswer.of(SqsResult.UNAVAILABLE));
        } else {
            execute(from.node(), request, reply, true);
        }
    }

    private void execute(int from, SqsMessage.Request request, Consumer<SqsAnswer> reply, boolean mayStartRow) {
        SqsMessage.Envelope envelope = request.envelope();
        onMetadata();
        if (envelope.metadataVersion() < rightsVersion
                || !(node.catalog().topicOfPartition(envelope.partitionId()) instanceof Topic topic)
                || !SqsTopics.isQueue(topic)) {
            reply.accept(SqsAnswer.of(SqsResult.UNAVAILABLE));
            return;
        }
        if (request instanceof SqsMessage.Send send) {
            append(topic, send, reply);
            return;
        }
        Route route = node.catalog().routeOf(topic, 0);
        if (!(node.ledQueuesOf(route.journal()) instanceof LedQueues led)
                || !led.serves(route)
                || route.clientEpoch(led.row().epoch()) != envelope.epoch()) {
            reply.accept(SqsAnswer.of(SqsResult.UNAVAILABLE));
        } else if (led.committed().find(route.pieceId(), topic.name()) instanceof QueueState row) {
            serve(from, request, led.activate(route, row), reply);
        } else if (mayStartRow) {
            var _ = start(led, route, topic.name(), FIRST_TICKET, 0)
                    .thenAcceptAsync(
                            result -> {
                                if (result == SqsResult.OK) {
                                    execute(from, request, reply, false);
                                } else {
                                    reply.accept(SqsAnswer.of(result));
                                }
                            },
                            node.context.engine());
        } else {
            reply.accept(SqsAnswer.of(SqsResult.UNAVAILABLE));
        }
    }

    /** The journal stamps the copy, since this node's own next try may send the same bytes. */
    private void append(Topic topic, SqsMessage.Send send, Consumer<SqsAnswer> reply) {
        var _ = node.context
                .partitions()
                .append(topic, 0, new BatchBytes(send.batch().clone()), false)
                .thenAccept(outcome -> reply.accept(SqsAnswer.of(SqsResult.of(outcome))));
    }

    private static CompletableFuture<SqsResult> start(
            LedQueues led, Route route, String name, long ticket, long offset) {
        return new OrderExecutor(led, name, ticket)
                .appendRow(
                        route, new QueueEntry.StartQueue(route.pieceId(), name, ticket, offset, ticket > FIRST_TICKET))
                .thenApply(status -> SqsResult.of(status.result()));
    }

    private static void serve(int from, SqsMessage.Request request, ActiveQueue queue, Consumer<SqsAnswer> reply) {
        if (!(queue.sqs instanceof SqsQueue sqs) || queue.refresh() == null) {
            reply.accept(SqsAnswer.of(SqsResult.UNAVAILABLE));
            return;
        }
        sqs.noteUse();
        switch (request) {
            case SqsMessage.Receive receive -> sqs.receive(from, receive, reply);
            case SqsMessage.Settle settle -> sqs.settle(settle.settlements(), reply);
            case SqsMessage.Count _ -> count(queue, reply);
            case SqsMessage.Purge _ -> {
                var _ = start(queue.led, queue.route, queue.group, queue.committed.generation() + 1, QueueOrder.LATEST)
                        .thenAccept(result -> reply.accept(SqsAnswer.of(result)));
            }
            case SqsMessage.Send _ -> throw new IllegalArgumentException("a send needs no row");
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
