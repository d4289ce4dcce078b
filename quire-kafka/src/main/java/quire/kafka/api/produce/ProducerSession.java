package quire.kafka.api.produce;

import it.unimi.dsi.fastutil.longs.LongLinkedOpenHashSet;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import quire.broker.Broker;
import quire.broker.ProducerConnection;
import quire.broker.Resends;
import quire.kafka.cluster.OldLeaders;
import quire.kafka.cluster.PartitionLocator;
import quire.kafka.cluster.PartitionRef;
import quire.kafka.compat.ClientProfile;
import quire.kafka.compat.RetryGate;
import quire.kafka.net.InFlightRequest;
import quire.kafka.net.RequestBacklog;
import quire.model.entry.BatchBytes;
import quire.model.metadata.Route;
import quire.model.metadata.Topic;

/** What one connection's Produce requests share, to keep their order through refusals. For its loop's thread only. */
final class ProducerSession {
    private static final int MAX_GATED_TOPICS = 1024;

    final Resends<PartitionRef> resends;

    private final RetryGate gate = new RetryGate(System::nanoTime);
    private final PartitionLocator locator;
    private final GatedWriters gated;
    private final WriteReceipts receipts;
    private final ForwarderWaits waits;
    private final LongLinkedOpenHashSet gatedTopics = new LongLinkedOpenHashSet(0);
    private @Nullable RequestBacklog backlog;
    private @Nullable ProducerConnection connection;
    private @Nullable WriteForwarder forwarder;
    private int unanswered;
    private boolean overlaps;

    ProducerSession(Resends.Room room, GatedWriters gated, ForwardedWrites forwarded, PartitionLocator locator) {
        receipts = forwarded.receipts;
        waits = new ForwarderWaits(locator, forwarded);
        resends = new Resends<>(System::nanoTime, room);
        this.gated = gated;
        this.locator = locator;
    }

    /** False if the batch may have overtaken one that the partition's old leader refused. */
    boolean gateAdmits(InFlightRequest request, Topic topic, int partition, BatchBytes batch) {
        noteGatedWrite(request, topic.number());
        Route route = locator.catalog().routeOf(topic, partition);
        int epoch =
                route.clientEpoch(locator.topology().journal(route.journal()).epoch());
        boolean hasJustArrived = locator.arrivals().hasJustArrived(route);
        Supplier<CompletableFuture<Void>> oldLeader = () ->
                locator.arrivals().whenNodesHaveAnswered(locator.arrivals().oldLeadersOf(route), topic.number());
        return hasJustArrived && locator.arrivals().isStillArriving(route)
                ? gate.admitsEarly(route.partitionId(), epoch, oldLeader)
                : gate.admits(route.partitionId(), epoch, hasJustArrived, batch.baseTimestamp(), oldLeader);
    }

    /** From now on, the topic's next leader waits for this connection's answers. */
    private void noteGatedWrite(InFlightRequest request, long topic) {
        if (request.isAbandoned() || !gatedTopics.addAndMoveToLast(topic)) {
            return;
        }
        if (backlog == null) {
            backlog = request.backlog();
            gated.add(OldLeaders.ANY_TOPIC, backlog);
        }
        gated.add(topic, backlog);
        if (gatedTopics.size() > MAX_GATED_TOPICS) {
            gated.remove(gatedTopics.removeFirstLong(), backlog);
        }
    }

    void close() {
        resends.close();
        if (backlog instanceof RequestBacklog own) {
            gated.remove(OldLeaders.ANY_TOPIC, own);
            while (!gatedTopics.isEmpty()) {
                gated.remove(gatedTopics.removeFirstLong(), own);
            }
        }
    }

    void started() {
        overlaps |= ++unanswered > 1;
    }

    ProducerConnection connectionFor(InFlightRequest request, ClientProfile client) {
        if (connection == null) {
            connection = new ProducerConnection(request.connectedNanos(), request.hangUp());
        }
        if (client.regainsOrderOnNewConnection(overlaps)) {
            connection.keepOrder();
        }
        return connection;
    }

    WriteForwarder forwarder(Broker broker, InFlightRequest request) {
        if (forwarder == null) {
            forwarder = new WriteForwarder(broker, request.loop(), receipts, () -> overlaps);
        }
        return forwarder;
    }

    /** Null unless the writes must wait, so as not to overtake what their client sent to other nodes. */
    @Nullable
    CompletableFuture<Void> awaitForwarders(List<PartitionWrite> writes, InFlightRequest request) {
        var wait = waits.beforeAppending(writes, request.loop());
        if (wait != null && backlog != null) {
            backlog.ignoreLastRequestUntil(wait);
        }
        return wait;
    }

    /** A client that waits for each answer leaves nothing behind when it goes to the next leader. */
    void noteForwardableWrite(InFlightRequest request, long topic, boolean wantsAnswer) {
        if (overlaps || !wantsAnswer) {
            noteGatedWrite(request, topic);
        }
    }

    /** A close waits for every answer, since the client would send a stored batch again if it missed one. */
    void answered(InFlightRequest request) {
        unanswered--;
        if (connection != null && connection.mustClose()) {
            request.holdOthersBack();
            if (unanswered == 0) {
                request.dismissClient();
            }
        }
    }
}
