package quire.feature.queues;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import quire.model.WatchedFuture;
import quire.model.metadata.Topic;
import quire.spi.Inbox;

/** A node's two parts in SQS queues: it asks their leaders for its own clients, and it answers for the queues that it leads. */
final class SqsService implements SqsDesk {
    private final QueueNode node;
    private final SqsCalls calls;
    private final WaitingPolls polls;
    private final SqsExecutor executor;

    SqsService(QueueNode node) {
        this.node = node;
        this.calls = new SqsCalls(node.context);
        this.polls = new WaitingPolls(node.context, calls);
        this.executor = new SqsExecutor(node);
    }

    @Override
    public void subscribe(Inbox inbox) {
        inbox.on(SqsMessage.Request.class, executor::receive);
        inbox.on(SqsMessage.Wake.class, (_, wake) -> polls.wake(wake.partitionId()));
    }

    @Override
    public void tick() {
        calls.tick();
        polls.tick();
    }

    @Override
    public void onMetadata() {
        executor.onMetadata();
        calls.retryResting();
        polls.onMetadata();
    }

    @Override
    public void attach(SqsHost host) {
        node.sqsHost = host;
    }

    @Override
    public CompletableFuture<SqsAnswer> send(Topic topic, byte[] batch, Client client) {
        return call(topic, client, SqsCalls.Kind.sending(batch.length), to -> new SqsMessage.Send(to, batch));
    }

    @Override
    public Poll receive(Topic topic, Wanted wanted, Client client) {
        return polls.begin(topic, wanted, client);
    }

    @Override
    public void giveBack(Topic topic, List<SqsAnswer.Delivery> deliveries) {
        node.context.engine().execute(() -> calls.giveBack(topic, deliveries));
    }

    @Override
    public CompletableFuture<SqsAnswer> settle(Topic topic, List<Settlement> settlements, Client client) {
        boolean onlyDeletes = settlements.stream().allMatch(each -> each.hideMillis() == Settlement.DELETE);
        return call(
                topic,
                client,
                onlyDeletes ? SqsCalls.Kind.HARMLESS_IF_LATE : SqsCalls.Kind.HARMFUL_IF_LATE,
                to -> new SqsMessage.Settle(to, settlements));
    }

    @Override
    public CompletableFuture<SqsAnswer> count(Topic topic, Client client) {
        return call(topic, client, SqsCalls.Kind.HARMLESS_IF_LATE, SqsMessage.Count::new);
    }

    @Override
    public CompletableFuture<SqsAnswer> purge(Topic topic, Client client) {
        return call(topic, client, SqsCalls.Kind.HARMFUL_IF_LATE, SqsMessage.Purge::new);
    }

    private CompletableFuture<SqsAnswer> call(
            Topic topic, Client client, SqsCalls.Kind kind, Function<SqsMessage.Envelope, SqsMessage> request) {
        CompletableFuture<SqsAnswer> answer = new WatchedFuture<>();
        node.context.engine().execute(() -> calls.begin(topic, client, kind, request, answer::complete));
        return answer;
    }
}
