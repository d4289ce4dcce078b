package quire.feature.queues;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import quire.model.WatchedFuture;
import quire.model.metadata.Topic;
import quire.spi.Inbox;
import quire.spi.LinkRoom;

/** A node's two parts in SQS queues: it asks their leaders for its own clients, and it answers for the queues that it leads. */
public final class SqsService implements SqsDesk {
    private final QueueNode node;
    private final LinkRoom links;
    private final SqsCalls calls;
    private final WaitingPolls polls;
    private final SqsExecutor executor;

    SqsService(QueueNode node) {
        this.node = node;
        this.links = new LinkRoom(node.context.network());
        this.calls = new SqsCalls(node.context, links, node.numbers);
        this.polls = new WaitingPolls(node.context, calls);
        this.executor = new SqsExecutor(node, links);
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
        executor.tick();
        links.tick();
    }

    @Override
    public void onMetadata() {
        executor.onMetadata();
        calls.retryResting();
        polls.onMetadata();
    }

    @Override
    public void tenantChanged(String tenant) {
        executor.tenantChanged(tenant);
    }

    @Override
    public void topicChanged(@Nullable Topic before, @Nullable Topic after) {
        if (before != null
                && after != null
                && SqsTopics.isQueue(after)
                && !before.settings().equals(after.settings())) {
            executor.tenantChanged(after.tenant());
        }
    }

    @Override
    public void attach(SqsHost host) {
        node.sqsHost = host;
    }

    @Override
    public CompletableFuture<SqsAnswer> send(Topic topic, byte[] batch, Client client) {
        return onEngine(done -> calls.send(topic, client, batch, done));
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
                onlyDeletes ? SqsOperation.Kind.REPEATABLE : SqsOperation.Kind.CHANGE,
                to -> new SqsMessage.Settle(to, settlements));
    }

    @Override
    public CompletableFuture<SqsAnswer> count(Topic topic, Client client) {
        return call(topic, client, SqsOperation.Kind.REPEATABLE, SqsMessage.Count::new);
    }

    @Override
    public CompletableFuture<SqsAnswer> purge(Topic topic, Client client) {
        return call(topic, client, SqsOperation.Kind.CHANGE, SqsMessage.Purge::new);
    }

    /** For the engine thread. Long polls end, the requests under way go on, and later ones wait for {@link #endStop}. */
    public void beginStop() {
        calls.beginStop();
        polls.endWaits();
    }

    /** For the engine thread. It refuses clients' requests from now on, and withdraws the receives that are still under way. */
    public void endStop() {
        calls.endStop();
    }

    /** For the engine thread. Whether the node could stop now, and leave no message hidden that it would have given back. */
    public boolean isIdle() {
        return calls.isIdle();
    }

    private CompletableFuture<SqsAnswer> call(
            Topic topic,
            Client client,
            SqsOperation.Kind kind,
            Function<SqsMessage.Envelope, SqsMessage.Request> request) {
        return onEngine(done -> calls.begin(topic, client, new SqsOperation.Order(kind, request), done));
    }

    private CompletableFuture<SqsAnswer> onEngine(Consumer<Consumer<SqsAnswer>> work) {
        CompletableFuture<SqsAnswer> answer = new WatchedFuture<>();
        node.context.engine().execute(() -> work.accept(answer::complete));
        return answer;
    }
}
