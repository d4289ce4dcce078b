package quire.kafka.api.produce;

import org.jspecify.annotations.Nullable;
import quire.broker.ProducerConnection;
import quire.broker.Resends;
import quire.kafka.api.produce.unsequenced.UnsequencedWrites;
import quire.kafka.cluster.PartitionLocator;
import quire.kafka.cluster.PartitionRef;
import quire.kafka.compat.ClientProfile;
import quire.kafka.net.InFlightRequest;
import quire.kafka.net.RequestBacklog;

/** What one connection's Produce requests share, to keep their order through refusals. For its loop's thread only. */
final class ProducerSession {
    final Resends<PartitionRef> resends;

    private final PartitionLocator locator;
    private final UnsequencedWrites.Factory factory;
    private @Nullable UnsequencedWrites unsequenced;
    private @Nullable ProducerConnection connection;
    private @Nullable RequestBacklog backlog;
    private int unanswered;
    private boolean overlaps;

    ProducerSession(Resends.Room room, UnsequencedWrites.Factory factory, PartitionLocator locator) {
        resends = new Resends<>(locator.clock()::nanos, room);
        this.factory = factory;
        this.locator = locator;
    }

    /** An idempotent producer's connection never has one. */
    UnsequencedWrites unsequenced() {
        if (unsequenced == null) {
            unsequenced = factory.forConnection(locator, this::overlaps);
        }
        return unsequenced;
    }

    void close() {
        resends.close();
        if (unsequenced != null) {
            unsequenced.close();
        }
    }

    void noteConnectionOf(InFlightRequest request) {
        if (backlog == null) {
            backlog = request.backlog();
        }
    }

    void started() {
        overlaps |= ++unanswered > 1;
    }

    /** Whether the client has ever sent without waiting for an answer. A node that is short of memory starts its requests one at a time. */
    private boolean overlaps() {
        overlaps = overlaps || (unanswered > 0 && backlog != null && backlog.hasUnstarted());
        return overlaps;
    }

    ProducerConnection connectionFor(InFlightRequest request, ClientProfile client) {
        if (connection == null) {
            connection = new ProducerConnection(request.connectedNanos(), request.hangUp());
        }
        if (client.regainsOrderOnNewConnection(overlaps())) {
            connection.keepOrder();
        }
        return connection;
    }

    /** A close waits for every answer, since the client would send a stored batch again if it missed one. */
    void answered(InFlightRequest request) {
        overlaps = overlaps();
        unanswered--;
        if (connection != null && connection.mustClose()) {
            request.holdOthersBack();
            if (unanswered == 0) {
                request.dismissClient();
            }
        }
    }
}
