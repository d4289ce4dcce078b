package quire.kafka.warmup;

import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Consumer;
import quire.broker.AppendResult;
import quire.broker.Broker;
import quire.broker.LedJournal;
import quire.broker.ServingState;
import quire.model.Outcome;
import quire.model.RequestCancellation;
import quire.model.WatchedFuture;
import quire.model.entry.BatchBytes;
import quire.model.metadata.Address;
import quire.model.metadata.AdminCommand;
import quire.model.metadata.AdminResult;
import quire.model.metadata.Change;
import quire.model.metadata.ChangeSet;
import quire.model.metadata.ClusterState;
import quire.model.metadata.JournalKind;
import quire.model.metadata.JournalRow;
import quire.model.metadata.Member;
import quire.model.metadata.NodeInfo;
import quire.model.metadata.Topic;
import quire.model.metadata.TopicWriters;
import quire.spi.NodeService;
import quire.spi.ReadBarrier;

/** A cluster of one node, one journal and one topic, which commits a write at once on the caller's thread. */
final class StandInBroker implements Broker {
    private static final int PARTITIONS = 32;
    private static final Member SELF = new Member(1, 1, 1);

    /** Pinned already, since there is no controller to ask. */
    private final Topic topic =
            new Topic("warm.up", 1, 1, 0, new int[PARTITIONS], Map.of()).withWriters(TopicWriters.FRAGILE);

    private final StandInJournal journal = new StandInJournal();
    private final ClusterState cluster = new ClusterState();
    private final ReadBarrier barrier =
            new ReadBarrier(SELF.node(), cluster, Runnable::run, () -> WatchedFuture.completedFuture(true), () -> true);
    private final List<Listener> listeners = new CopyOnWriteArrayList<>();

    StandInBroker() {
        var node = new NodeInfo(SELF, new Address("localhost", 1), "", NodeInfo.Liveness.LIVE, NodeInfo.Duty.NORMAL);
        var row = new JournalRow(
                0,
                1,
                journal.epoch(),
                SELF.node(),
                List.of(SELF.node()),
                List.of(SELF),
                JournalRow.NOBODY,
                0,
                JournalKind.QUIET);
        List<Change> founding = List.of(
                new Change.Founded(1),
                new Change.PutNode(node),
                new Change.PutJournal(row),
                new Change.PutTopic(topic));
        cluster.apply(new ChangeSet(1, founding), ClusterState.Observer.NONE);
    }

    Topic topic() {
        return topic;
    }

    /** Empties the topic. */
    void clear() {
        journal.clear();
    }

    @Override
    public void append(Topic to, int partition, BatchBytes batch, long expectedOffset, Consumer<AppendResult> done) {
        long baseOffset = journal.append(to.partitionId(partition), batch);
        listeners.forEach(listener -> listener.committed(to.partitionId(partition)));
        done.accept(new AppendResult(Outcome.OK, baseOffset, 0));
    }

    @Override
    public LedJournal led(int id) {
        return journal;
    }

    @Override
    public void listen(Listener listener) {
        listeners.add(listener);
    }

    @Override
    public int nodeId() {
        return SELF.node();
    }

    @Override
    public int controllerId() {
        return SELF.node();
    }

    @Override
    public ServingState servingState() {
        return ServingState.SERVING;
    }

    @Override
    public ClusterState cluster() {
        return cluster;
    }

    @Override
    public Map<Integer, CompletableFuture<Void>> suspects() {
        return Map.of();
    }

    @Override
    public CompletableFuture<List<AdminResult>> deleteTopics(
            List<AdminCommand.DeleteTopic> commands, long timeoutMillis, RequestCancellation cancellation) {
        return administer(List.copyOf(commands), timeoutMillis, cancellation);
    }

    @Override
    public CompletableFuture<AdminResult> confirmRevocations(String tenant, long timeoutMillis) {
        return WatchedFuture.completedFuture(AdminResult.OK);
    }

    @Override
    public <S extends NodeService> S service(Class<S> type) {
        throw new IllegalArgumentException("this port is only for warming up");
    }

    @Override
    public ReadBarrier barrier() {
        return barrier;
    }

    @Override
    public CompletableFuture<OptionalLong> newProducerId() {
        return WatchedFuture.completedFuture(OptionalLong.empty());
    }

    @Override
    public CompletableFuture<List<AdminResult>> administer(
            List<AdminCommand> commands, long timeoutMillis, RequestCancellation cancellation) {
        AdminResult refusal = AdminResult.refused(AdminResult.Code.INVALID, "this port is only for warming up");
        return WatchedFuture.completedFuture(commands.stream().map(_ -> refusal).toList());
    }
}
