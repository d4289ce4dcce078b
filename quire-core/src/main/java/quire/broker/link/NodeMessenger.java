package quire.broker.link;

import java.util.HashMap;
import java.util.Map;
import java.util.function.LongSupplier;
import quire.broker.status.Telemetry;
import quire.flow.BackgroundBudget;
import quire.flow.RejoinPace;
import quire.model.Message;
import quire.model.Network;
import quire.model.ToController;
import quire.model.metadata.JournalRequest;
import quire.model.metadata.JournalRow;
import quire.model.metadata.Member;
import quire.protocol.ControlMessage;
import quire.replication.ReplicationContext;
import quire.spi.PeerCalls;

/** Sends what this node has to say to other nodes and to the controller, and counts it. */
public final class NodeMessenger implements ReplicationContext {
    private final Member self;
    private final Network network;
    private final ControllerContact contact;
    private final LongSupplier headroom;
    private final LongSupplier lastBytes;
    private final Telemetry telemetry;
    private final BackgroundBudget background;
    private final PeerCalls calls;
    private final Map<Integer, RejoinPace> rejoinPaces = new HashMap<>();

    public NodeMessenger(
            Member self,
            Network network,
            ControllerContact contact,
            LongSupplier headroom,
            LongSupplier lastBytes,
            Telemetry telemetry,
            BackgroundBudget background) {
        this.self = self;
        this.network = network;
        this.contact = contact;
        this.headroom = headroom;
        this.lastBytes = lastBytes;
        this.telemetry = telemetry;
        this.background = background;
        this.calls = new PeerCalls(self, this);
    }

    public PeerCalls calls() {
        return calls;
    }

    /** The node that last acted as the controller, or {@link JournalRow#NOBODY}. */
    public int controller() {
        return contact.node();
    }

    @Override
    public void send(int node, Message message) {
        if (message.lane() != Message.Lane.CONTROL) {
            telemetry.replicationMessages++;
        }
        network.send(node, message);
    }

    @Override
    public boolean isLinkFull(int node) {
        return network.isLinkFull(node);
    }

    @Override
    public long spareBytes(int node, Message.Lane lane) {
        return network.spareBytes(node, lane);
    }

    @Override
    public RejoinPace rejoinPaceOf(int follower) {
        return rejoinPaces.computeIfAbsent(follower, _ -> new RejoinPace());
    }

    @Override
    public BackgroundBudget background() {
        return background;
    }

    public void tick() {
        rejoinPaces.forEach((node, pace) -> pace.tick(isLinkFull(node)));
    }

    @Override
    public boolean areRepliesQueued() {
        return network.areRepliesQueued();
    }

    @Override
    public Member self() {
        return self;
    }

    @Override
    public long lastBytes() {
        return lastBytes.getAsLong();
    }

    @Override
    public long headroom() {
        return headroom.getAsLong();
    }

    @Override
    public boolean hearsController() {
        return contact.isFresh();
    }

    @Override
    public void ask(JournalRequest request) {
        tellController(new ControlMessage.AboutJournal(request));
    }

    public void tellController(ToController message) {
        if (contact.node() != JournalRow.NOBODY) {
            send(contact.node(), message);
        }
    }
}
