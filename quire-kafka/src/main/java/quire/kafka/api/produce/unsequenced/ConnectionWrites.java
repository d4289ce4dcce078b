package quire.kafka.api.produce.unsequenced;

import it.unimi.dsi.fastutil.longs.LongLinkedOpenHashSet;
import java.util.List;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import quire.broker.AppendResult;
import quire.broker.RetryContext;
import quire.kafka.cluster.PartitionLocator;
import quire.kafka.net.InFlightRequest;
import quire.kafka.net.RequestBacklog;
import quire.model.metadata.Route;
import quire.model.metadata.Topic;

/** Gives each of a connection's writes to the mechanism that its client needs. */
final class ConnectionWrites implements UnsequencedWrites {
    private static final int MAX_GATED_TOPICS = 1024;

    private final NodeWrites node;
    private final PartitionLocator locator;
    private final BooleanSupplier overlaps;
    private final RetryGate gate;
    private final ForwarderWaits waits;
    private final LongLinkedOpenHashSet gatedTopics = new LongLinkedOpenHashSet(0);
    private @Nullable RequestBacklog backlog;
    private @Nullable WriteForwarder forwarder;

    ConnectionWrites(NodeWrites node, PartitionLocator locator, BooleanSupplier overlaps) {
        this.node = node;
        this.locator = locator;
        this.overlaps = overlaps;
        gate = new RetryGate(locator.clock()::nanos);
        waits = new ForwarderWaits(locator, node.arrivals, node.forwarded);
    }

    @Override
    public OptionalLong millisUntilAdvance(WaitingWrite write) {
        return Advances.millisUntilAdvance(write);
    }

    @Override
    public boolean mayHangUpUnanswered(WaitingWrite write, boolean mustWait) {
        return Advances.mayHangUpUnanswered(write, mustWait);
    }

    @Override
    public @Nullable CompletableFuture<Void> awaitOldLeaders(List<UnsequencedWrite> writes, InFlightRequest request) {
        var wait = waits.beforeAppending(writes, request.loop());
        if (wait != null && backlog != null) {
            backlog.ignoreLastRequestUntil(wait);
        }
        return wait;
    }

    @Override
    public boolean takesMisdirected(Topic topic, UnsequencedWrite write, InFlightRequest request) {
        return write.mayBeForwarded() && forwarder(request).canSettle(topic, write.forForwarding(topic));
    }

    @Override
    public boolean mayHaveOvertaken(Topic topic, UnsequencedWrite write, InFlightRequest request) {
        if (!write.mustPassGate()) {
            return false;
        }
        haveNextLeaderWait(request, topic.number());
        RecentArrivals arrivals = node.arrivals;
        Route route = locator.catalog().routeOf(topic, write.partition().index());
        int epoch =
                route.clientEpoch(locator.topology().journal(route.journal()).epoch());
        boolean hasJustArrived = arrivals.hasJustArrived(route);
        Supplier<CompletableFuture<Void>> oldLeader =
                () -> arrivals.whenNodesHaveAnswered(arrivals.oldLeadersOf(route), topic.number());
        return hasJustArrived && arrivals.isStillArriving(route)
                ? !gate.admitsEarly(route.partitionId(), epoch, oldLeader)
                : !gate.admits(
                        route.partitionId(),
                        epoch,
                        hasJustArrived,
                        write.batch().baseTimestamp(),
                        oldLeader);
    }

    @Override
    public void produce(
            Topic topic,
            UnsequencedWrite write,
            RetryContext retry,
            Consumer<AppendResult> done,
            InFlightRequest request) {
        if (!write.mayBeForwarded()) {
            locator.broker().produce(topic, write.partition().index(), write.batch(), retry, done);
            return;
        }
        // A client that waits for each answer leaves nothing behind when it goes to the next leader.
        if (overlaps.getAsBoolean() || !write.wantsAnswer()) {
            haveNextLeaderWait(request, topic.number());
        }
        forwarder(request).produce(topic, write.forForwarding(topic), retry, done);
    }

    private WriteForwarder forwarder(InFlightRequest request) {
        if (forwarder == null) {
            forwarder = new WriteForwarder(locator.broker(), request.loop(), node.forwarded.receipts, overlaps);
        }
        return forwarder;
    }

    /** From now on, the topic's next leader waits for this connection's answers. */
    private void haveNextLeaderWait(InFlightRequest request, long topic) {
        if (request.isAbandoned() || !gatedTopics.addAndMoveToLast(topic)) {
            return;
        }
        if (backlog == null) {
            backlog = request.backlog();
            node.gated.add(OldLeaders.ANY_TOPIC, backlog);
        }
        node.gated.add(topic, backlog);
        if (gatedTopics.size() > MAX_GATED_TOPICS) {
            node.gated.remove(gatedTopics.removeFirstLong(), backlog);
        }
    }

    @Override
    public void close() {
        if (backlog instanceof RequestBacklog own) {
            node.gated.remove(OldLeaders.ANY_TOPIC, own);
            while (!gatedTopics.isEmpty()) {
                node.gated.remove(gatedTopics.removeFirstLong(), own);
            }
        }
    }
}
