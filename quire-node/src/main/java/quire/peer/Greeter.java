package quire.peer;

import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import org.jspecify.annotations.Nullable;
import quire.model.Message;
import quire.model.WatchedFuture;
import quire.model.metadata.Address;
import quire.model.metadata.Controllers;
import quire.model.metadata.Member;
import quire.model.metadata.NodeInfo;
import quire.model.metadata.Topology;
import quire.peer.PeerReader.Hearing;
import quire.protocol.ControlMessage;
import quire.security.admission.UnauthenticatedConnection;

/**
 * Opens connections to other nodes, and judges each by the greetings at its start: whether both ends are of one cluster and one era.
 * A node with an empty disk learns its cluster from them. It runs on the loop, except where a method says otherwise.
 */
public final class Greeter {
    private final PeerLinks links;
    private final Member self;
    private final Address address;
    private final Sockets sockets;
    private final PeerIdentities identities;
    private final PeerAddresses addresses;
    private final PeerLinks.Receiver receiver;
    private final ClusterDiscovery discovery;
    private final GreetingPoll poll;
    private final EraFence fence;
    private final Set<Integer> rumouredControllers = new HashSet<>();

    /**
     * The nodes that keep this one out of their era. The metadata may not list them, but they are called until one side gives way: if
     * they are seeds and get empty disks, only a call keeps them from founding a cluster of their own.
     */
    private final Set<Integer> rivals = new HashSet<>();

    /** The connections that were greeted before this node's disk had joined a cluster. */
    private final Set<Channel> provisional = new HashSet<>();

    /** What each open connection's other end claimed, for when this node's era changes. */
    private final Map<Channel, EraFence.Claim> claims = new HashMap<>();

    private int judgedInEra;
    private volatile Optional<ClusterDiscovery.Finding> finding = Optional.empty();
    private long announcedCluster;
    private boolean hasBeenRegistered;
    private Topology topology = Topology.EMPTY;

    Greeter(
            PeerLinks links,
            Member self,
            Address address,
            Map<Integer, Address> seeds,
            Sockets sockets,
            PeerIdentities identities,
            PeerAddresses addresses,
            PeerLinks.Receiver receiver) {
        this.links = links;
        this.self = self;
        this.address = address;
        this.sockets = sockets;
        this.identities = identities;
        this.addresses = addresses;
        this.receiver = receiver;
        this.discovery = new ClusterDiscovery(self.node(), seeds);
        this.poll = new GreetingPoll(discovery::worthAsking, this::askForGreeting);
        this.fence = new EraFence(receiver::claim, receiver::latestMetadata);
    }

    void topologyChanged(Topology newTopology) {
        topology = newTopology;
        hasBeenRegistered |= topology.isRegistered(self);
    }

    PeerReader readerOfACaller() {
        return new PeerReader(links, false, (channel, greeting) -> onGreeting(channel, greeting, null));
    }

    /** Brings the connections up to date for a message that is about to be sent, and returns the cluster that greetings name, or 0. */
    long clusterBefore(Message message) {
        if (message instanceof ControlMessage) {
            reviewEra();
            callRivals();
        }
        if (!hasBeenRegistered && (message instanceof ControlMessage.Hello || announcedCluster == 0)) {
            poll.runIfDue();
        }
        return announceCluster();
    }

    /**
     * Whether this node is that cluster's or, while it knows none, has reason to think so. It must then be able to tell that
     * cluster's operator what it waits for. Any thread may call it.
     */
    public boolean answersFor(long clusterId, boolean hasController) {
        long own = expectedCluster();
        return own == 0 ? discovery.suggests(clusterId, hasController) : own == clusterId;
    }

    /** The one that this node's disk belongs to or is to join; 0 if it doesn't know yet. Any thread may call it. */
    public long expectedCluster() {
        long joined = receiver.clusterId();
        if (joined != 0) {
            return joined;
        }
        long voters = receiver.votersClusterId();
        return voters != 0
                ? voters
                : finding.map(ClusterDiscovery.Finding::clusterId).orElse(0L);
    }

    /** Those of the cluster that this node is to join, as it was told while its disk was empty. Any thread may call it. */
    public List<Controllers.Seat> discoveredControllers() {
        return finding.map(ClusterDiscovery.Finding::controllers).orElse(List.of());
    }

    private void reviewDiscovery() {
        if (receiver.clusterId() != 0 || receiver.votersClusterId() != 0) {
            return;
        }
        receiver.controllersElsewhere(discovery.controllersElsewhere(), discovery.hearsay());
        Optional<ClusterDiscovery.Finding> found = discovery.finding();
        found.filter(cluster -> !cluster.controllers().isEmpty()).ifPresent(cluster -> {
            // First, so that a voter that takes a seat on this word founds no second cluster.
            receiver.calledBy(cluster.introducer(), cluster.clusterId());
            hearOf(cluster.controllers());
        });
        // A cluster no longer misses the node once that has registered.
        if (found.isPresent()) {
            finding = found;
        }
    }

    /** What to name in greetings. Both ends have judged a connection by its greetings, so those that named another must go. */
    private long announceCluster() {
        long expected = expectedCluster();
        if (expected != announcedCluster) {
            announcedCluster = expected;
            List.copyOf(provisional).forEach(Channel::close);
        }
        return expected;
    }

    private void callRivals() {
        List.copyOf(rivals)
                .forEach(node -> links.link(node, Message.Lane.CONTROL).dialIfDue());
    }

    /** Before the new era's controller has said anything on the connections. */
    private void reviewEra() {
        int era = receiver.latestMetadata().lineage().era().number();
        if (era != judgedInEra) {
            judgedInEra = era;
            Map.copyOf(claims).forEach((channel, claim) -> {
                if (fence.keepsOut(claim)) {
                    channel.close();
                }
            });
        }
    }

    CompletableFuture<Channel> dial(Link link, Address at) {
        var dialled = new Controllers.Seat(link.node, at);
        var isFound = new AtomicBoolean();
        Runnable onEnd = () -> {
            if (!isFound.get()) {
                addresses.failedAt(link.node, at, topology.node(link.node));
            }
        };
        var reader = new PeerReader(links, true, (channel, greeting) -> {
            Hearing hearing = onGreeting(channel, greeting, dialled);
            isFound.set(hearing != Hearing.NOTHING);
            return hearing;
        });
        CompletableFuture<Channel> greeted = new WatchedFuture<>();
        sockets.connect(at, reader).whenComplete((channel, failure) -> {
            if (failure == null) {
                links.whenClosed(channel, onEnd);
                greet(channel, link.node, link.lane, announceCluster());
                greeted.complete(channel);
            } else {
                onEnd.run();
                greeted.completeExceptionally(failure);
            }
        });
        return greeted;
    }

    private CompletableFuture<Channel> askForGreeting(Controllers.Seat node) {
        var reader = new PeerReader(links, true, (channel, greeting) -> {
            if (greeting.from().node() == node.node() && identities.admit(channel, greeting, topology)) {
                onPolled(node, greeting);
            }
            channel.close();
            return Hearing.NOTHING;
        });
        return sockets.connect(node.address(), reader).thenApply(channel -> {
            greet(channel, node.node(), Message.Lane.CONTROL, 0);
            return channel;
        });
    }

    private void onPolled(Controllers.Seat node, Greeting greeting) {
        discovery.answeredAt(node, greeting);
        reviewDiscovery();
        long own = announceCluster();
        if (own != 0 && greeting.namedCluster() == own && node.node() != self.node()) {
            addresses.advertisedBy(node.node(), greeting.address());
            hearOf(greeting.controllers());
        }
    }

    /** As the metadata names them or, without any, where they last said that they are, since the whole cluster may have moved. */
    private List<Controllers.Seat> controllers() {
        return hasBeenRegistered
                ? receiver.controllers()
                : receiver.controllers().stream()
                        .map(seat -> new Controllers.Seat(
                                seat.node(),
                                seat.node() == self.node()
                                        ? address
                                        : lastAdvertisedBy(seat.node()).orElse(seat.address())))
                        .toList();
    }

    /** Where a node of this cluster last said that it is. It may be a second process with that id. Any thread may call it. */
    public Optional<Address> lastAdvertisedBy(int node) {
        return addresses.lastAdvertisedBy(node);
    }

    /** The same of all that have greeted this process. Any thread may call it. */
    public Map<Integer, Address> lastAdvertised() {
        return addresses.lastAdvertised();
    }

    private void greet(Channel channel, int to, Message.Lane lane, long expectedCluster) {
        var greeting = new Greeting(
                receiver.clusterId(),
                self,
                address,
                to,
                lane,
                controllers(),
                expectedCluster,
                topology.node(to) instanceof NodeInfo known && !known.isRunning(),
                expectedCluster == 0 ? discovery.clustersThatMissThisNode() : List.of(),
                receiver.nodeCount(),
                hasBeenRegistered,
                receiver.claim(),
                fence.admits(to));
        if (greeting.clusterId() == 0) {
            provisional.add(channel);
            channel.closeFuture().addListener(_ -> provisional.remove(channel));
        }
        ByteBuf frame = channel.alloc().directBuffer();
        links.frames().write(greeting::write, frame);
        channel.writeAndFlush(frame, channel.voidPromise());
    }

    /** @param dialled whom this node has dialled, and where; null if it accepted the connection */
    private Hearing onGreeting(Channel channel, Greeting greeting, Controllers.@Nullable Seat dialled) {
        int from = greeting.from().node();
        if (!identities.admit(channel, greeting, topology)) {
            channel.close();
            return Hearing.NOTHING;
        }
        fence.heard(from, greeting.claim());
        if (dialled == null) {
            UnauthenticatedConnection.on(channel).recognise();
            greet(channel, from, greeting.lane(), announceCluster());
            if (greeting.to() == self.node()) {
                discovery.calledBy(greeting);
                reviewDiscovery();
                if (greeting.clusterId() != 0) {
                    receiver.calledBy(from, greeting.clusterId());
                }
            }
        }
        if (dialled != null && greeting.clusterId() != 0) {
            // It counts again below if it still is one.
            rivals.remove(dialled.node());
        }
        if (dialled != null && greeting.isForeignTo(receiver.clusterId())) {
            receiver.foreign(dialled.node());
        }
        if (greeting.isForeignTo(receiver.clusterId())
                || greeting.to() != self.node()
                || from == self.node()
                || (dialled != null && from != dialled.node())
                || isOfARivalEra(greeting, dialled != null)) {
            channel.close();
            return Hearing.NOTHING;
        }
        claims.put(channel, greeting.claim());
        links.whenClosed(channel, () -> claims.remove(channel));
        long announced = announcedCluster;
        if (dialled != null && !hasBeenRegistered) {
            discovery.answeredAt(dialled, greeting);
            reviewDiscovery();
        }
        long own = announceCluster();
        if (own == 0) {
            // Even its greeting has a say in which cluster this node joins.
            identities.linked(channel, greeting.from());
        }
        // A node that seeks its cluster dials only for the greeting, and a later one may tell it more.
        boolean hasServed = dialled == null ? greeting.seeksItsCluster() : own == 0;
        if (hasServed || own != announced || greeting.isForeignTo(own)) {
            channel.close();
            return Hearing.NOTHING;
        }
        if (own == 0) {
            return Hearing.HELLOS;
        }
        links.adopt(channel, greeting, dialled != null);
        if (dialled != null) {
            hearOf(greeting.controllers());
        }
        return Hearing.EVERYTHING;
    }

    private boolean isOfARivalEra(Greeting greeting, boolean wasDialled) {
        if (fence.keepsOut(greeting.claim())) {
            receiver.keptOut(greeting.from().node(), fence.yetToJoin(greeting.claim()));
            return true;
        }
        boolean isKeptOut = fence.isKeptOutBy(greeting);
        // A caller may merely not have heard this node's claim yet.
        if (isKeptOut && wasDialled) {
            rivals.add(greeting.from().node());
            receiver.keptOutBy(greeting.from().node());
        }
        return isKeptOut;
    }

    /** For the loop only, or before it starts. */
    public void hearOf(List<Controllers.Seat> controllers) {
        for (Controllers.Seat controller : controllers) {
            addresses.useIfUnknown(controller.node(), controller.address());
            rumouredControllers.add(controller.node());
        }
    }

    /** For the loop only. */
    public Set<Integer> rumouredControllers() {
        return rumouredControllers;
    }

    boolean isProvisional(Channel channel) {
        return provisional.contains(channel);
    }
}
