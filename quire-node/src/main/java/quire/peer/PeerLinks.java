package quire.peer;

import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import org.jspecify.annotations.Nullable;
import quire.model.Message;
import quire.model.Network;
import quire.model.WatchedFuture;
import quire.model.metadata.Address;
import quire.model.metadata.ClusterState;
import quire.model.metadata.Controllers;
import quire.model.metadata.Member;
import quire.model.metadata.NodeInfo;
import quire.model.metadata.Topology;
import quire.pacing.EngineLoop;
import quire.peer.PeerReader.Hearing;
import quire.peer.shaping.Shaper;
import quire.protocol.ControlMessage;
import quire.protocol.LinkMessage;
import quire.protocol.MessageCodec;
import quire.protocol.ReplicationMessage;
import quire.security.Tls;
import quire.security.admission.UnauthenticatedConnection;

/** One node's links to all the others. Any thread may send; all else happens on the loop. */
public final class PeerLinks implements Network {
    private static final int LANES = Message.Lane.values().length;
    private static final List<Message.Lane> HEAVY_LANES =
            List.of(Message.Lane.DATA, Message.Lane.HOT, Message.Lane.BULK);

    /** Called on the loop. */
    public interface Receiver {
        void receive(Member from, Message message);

        /** A connection on which that incarnation had greeted this node has closed. */
        void broken(Member peer);

        /** Nothing listens at the node's address. */
        void refused(int node);

        /** The node with this id belongs to another cluster. */
        void foreign(int node);

        /** A node that belongs to a cluster has dialled this one. */
        default void calledBy(int node, long clusterId) {}

        /** By cluster, the controllers that may still hold the metadata of those that have called. It comes before their calls. */
        default void controllersElsewhere(Map<Long, List<Controllers.Seat>> byCluster, Set<Long> hearsay) {}

        /** A peer has sent something that this node can neither read nor do without. */
        void fail(String reason);

        /** 0 until this node's disk has joined one. */
        long clusterId();

        /** Empty if this node doesn't know them. */
        default List<Controllers.Seat> controllers() {
            return List.of();
        }

        /** In the cluster, as this node last knew it; 0 if it doesn't. */
        default int nodeCount() {
            return 0;
        }

        /** That of this node's voter, which learns it from the other voters; 0 if it has none. */
        default long votersClusterId() {
            return 0;
        }

        default EraFence.Claim claim() {
            return EraFence.Claim.NONE;
        }

        /** This node's copy or its voter's, whichever is later. */
        default ClusterState latestMetadata() {
            return new ClusterState();
        }

        /** That node is kept out of this one's era, since these controllers of its own may still be a quorum. */
        default void keptOut(int node, List<Integer> controllers) {}

        /** This node is kept out of that one's era. */
        default void keptOutBy(int node) {}
    }

    private final EngineLoop loop;
    private final HotLoop hotLoop;
    private final Member self;
    private final Address address;
    private final Map<Integer, Address> seeds;
    private final Set<Integer> rumouredControllers = new HashSet<>();
    private final Sockets sockets;
    private final PeerIdentities identities;
    private final ClusterDiscovery discovery;
    private final Receiver receiver;
    private final Shaper shaper;
    private final FrameBuffers buffers;
    private final Frames frames = new Frames();
    private final LinkProbes echoes = new LinkProbes(this::send);
    private final PeerAddresses addresses;
    private final GreetingPoll poll;
    private final EraFence fence;
    private final Int2ObjectOpenHashMap<Link[]> links = new Int2ObjectOpenHashMap<>();
    private final IntSet fullLinks = new IntOpenHashSet();
    private final ArrayDeque<Link> unflushed = new ArrayDeque<>();
    private final ArrayDeque<Link> gathering = new ArrayDeque<>();
    /** The connections of processes that have a running node's id, kept only to tell them so. */
    private final Map<Member, Channel> duplicates = new HashMap<>();

    /** The connections that were greeted before this node's disk had joined a cluster. */
    private final Set<Channel> provisional = new HashSet<>();

    /** What each open connection's other end claimed, for when this node's era changes. */
    private final Map<Channel, EraFence.Claim> claims = new HashMap<>();

    private int judgedInEra;
    private volatile Optional<ClusterDiscovery.Finding> finding = Optional.empty();
    private long announcedCluster;
    private boolean hasBeenRegistered;
    private Topology topology = Topology.EMPTY;

    /** @param seeds the nodes whose addresses are known before any metadata is */
    public PeerLinks(
            EngineLoop loop,
            Member self,
            Address address,
            String bindHost,
            @Nullable Tls tls,
            Map<Integer, Address> seeds,
            Receiver receiver) {
        this.loop = loop;
        this.hotLoop = new HotLoop(loop.newLoopForPeers("hot-links"), loop);
        this.self = self;
        this.address = address;
        this.seeds = Map.copyOf(seeds);

        this.sockets = new Sockets(loop, new InetSocketAddress(bindHost, address.peerPort()), tls);
        this.identities = new PeerIdentities(seeds, tls == null ? (_, _) -> true : Tls::peerIs);
        this.discovery = new ClusterDiscovery(self.node(), seeds);
        this.addresses = new PeerAddresses(seeds);
        this.poll = new GreetingPoll(discovery::worthAsking, this::askForGreeting);
        this.receiver = receiver;
        this.fence = new EraFence(receiver::claim, receiver::latestMetadata);
        this.buffers = new FrameBuffers(loop);
        this.shaper = new Shaper(loop, this::probe);
    }

    public void listen() throws IOException {
        sockets.listen(() -> new PeerReader(this, false, (channel, greeting) -> onGreeting(channel, greeting, null)));
    }

    /** Blocks, so not for the loop's own thread. */
    public void close() {
        sockets.close();
    }

    /** Those of the nodes that answer now, over the connections that replication uses. Blocks, so not for the loop either. */
    public Set<Integer> reachedAmong(Set<Integer> nodes) {
        Set<Integer> reached = new HashSet<>(nodes);
        reached.removeAll(echoes.silentAmong(nodes));
        return reached;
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

    public void topologyChanged(Topology newTopology) {
        topology = newTopology;
        hasBeenRegistered |= topology.isRegistered(self);
        for (NodeInfo node : topology.nodes().values()) {
            if (node.isRunning() || !addresses.has(node.id())) {
                // Its greeting may have come while this node still took it for a duplicate.
                if (addresses.use(node.id(), node.address())) {
                    closeStaleLinks(node.member());
                }
                for (Link link : links.getOrDefault(node.id(), new Link[0])) {
                    link.closeIfUngreetedUnlessAt(node.address());
                }
            }
        }
    }

    /** On every lane, since there are some that the new incarnation never dials. */
    private void closeStaleLinks(Member current) {
        for (Message.Lane lane : Message.Lane.values()) {
            link(current.node(), lane).closeUnlessTo(current);
        }
    }

    @Override
    public void send(int node, Message message) {
        if (node == self.node()) {
            loop.execute(() -> receiver.receive(self, message));
        } else if (!loop.inEventLoop()) {
            loop.execute(() -> send(node, message));
        } else {
            sendOnLoop(node, message);
        }
    }

    private void sendOnLoop(int node, Message message) {
        if (message instanceof ControlMessage) {
            reviewEra();
        }
        if (!hasBeenRegistered && (message instanceof ControlMessage.Hello || announcedCluster == 0)) {
            poll.runIfDue();
        }
        if (announceCluster() == 0) {
            // Whoever heard a hello would register this node. So it only asks its seeds for their greetings.
            if (seeds.containsKey(node)) {
                link(node, Message.Lane.CONTROL).dialIfDue();
            }
        } else if (addresses.has(node)) {
            link(node, laneFor(node, message)).send(message);
        }
    }

    /** Other nodes' commits must not wait for this node's own entries. */
    private Message.Lane laneFor(int node, Message message) {
        return message instanceof ReplicationMessage.Ack
                        && link(node, message.lane()).isFull()
                ? Message.Lane.CONTROL
                : message.laneIn(topology);
    }

    /** For the loop only, as is the next. */
    public void tick() {
        fullLinks.clear();
        for (Link[] lanes : links.values()) {
            for (Message.Lane lane : HEAVY_LANES) {
                Link link = lanes[lane.ordinal()];
                link.tick();
                if (link.isFull()) {
                    fullLinks.add(link.node);
                }
            }
        }
    }

    @Override
    public boolean isLinkFull(int node) {
        return fullLinks.contains(node);
    }

    @Override
    public void reply(Member caller, Message message) {
        loop.execute(() -> {
            if (duplicates.get(caller) instanceof Channel channel) {
                if (channel.isWritable()) {
                    ByteBuf frame = channel.alloc().directBuffer();
                    frames.write(out -> MessageCodec.write(message, out), frame);
                    channel.writeAndFlush(frame, channel.voidPromise());
                }
            } else {
                send(caller.node(), message);
            }
        });
    }

    private Link link(int node, Message.Lane lane) {
        Link[] lanes = links.get(node);
        if (lanes == null) {
            lanes = new Link[LANES];
            Arrays.setAll(lanes, index -> new Link(node, Message.Lane.values()[index], this));
            links.put(node, lanes);
        }
        return lanes[lane.ordinal()];
    }

    /** All that one turn sends to a node goes in one write. */
    void flushSoon(Link link) {
        long delayNanos = link.lane == Message.Lane.HOT ? loop.hotDelayNanos() : 0;
        if (delayNanos == 0) {
            if (unflushed.isEmpty()) {
                loop.execute(() -> flush(unflushed));
            }
            unflushed.add(link);
        } else {
            if (gathering.isEmpty()) {
                loop.schedule(() -> flush(gathering), delayNanos, TimeUnit.NANOSECONDS);
            }
            gathering.add(link);
        }
    }

    private static void flush(ArrayDeque<Link> due) {
        for (Link link = due.poll(); link != null; link = due.poll()) {
            link.flush();
        }
    }

    Address addressOf(int node) {
        return addresses.of(node);
    }

    /** That says nothing of a node that is registered elsewhere. */
    void refusedAt(int node, Address tried) {
        if (!(topology.node(node) instanceof NodeInfo known) || known.address().equals(tried)) {
            receiver.refused(node);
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
        var reader = new PeerReader(this, true, (channel, greeting) -> {
            Hearing hearing = onGreeting(channel, greeting, dialled);
            isFound.set(hearing != Hearing.NOTHING);
            return hearing;
        });
        CompletableFuture<Channel> greeted = new WatchedFuture<>();
        sockets.connect(at, reader).whenComplete((channel, failure) -> {
            if (failure == null) {
                whenClosed(channel, onEnd);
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
        var reader = new PeerReader(this, true, (channel, greeting) -> {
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
        frames.write(greeting::write, frame);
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
        whenClosed(channel, () -> claims.remove(channel));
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
        adopt(channel, greeting, dialled != null);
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
            receiver.keptOutBy(greeting.from().node());
        }
        return isKeptOut;
    }

    private void adopt(Channel channel, Greeting greeting, boolean wasDialled) {
        int from = greeting.from().node();
        // A second process started with a running node's id must not take over that node's links, unless dialling that
        // has failed.
        NodeInfo known = topology.node(from);
        addresses.advertisedBy(from, greeting.address());
        if (known == null
                || !known.isRunning()
                || known.address().equals(greeting.address())
                || (wasDialled && addresses.of(from).equals(greeting.address()))) {
            identities.linked(channel, greeting.from());
            addresses.use(from, greeting.address());
            closeStaleLinks(greeting.from());
            if (wasDialled || !mustBeDialled(from, greeting.address())) {
                link(from, greeting.lane()).offer(channel, greeting.from());
            }
        } else if (greeting.lane() == Message.Lane.CONTROL) {
            duplicates.put(greeting.from(), channel);
            channel.closeFuture().addListener(_ -> duplicates.remove(greeting.from(), channel));
        }
    }

    /**
     * Any other node proves its address by getting metadata there. A controller has its own, and the quorum calls it only at
     * the listed address. So if it advertises another, it is answered only there, and a wrong one gets it fenced.
     */
    private boolean mustBeDialled(int node, Address advertised) {
        return seeds.containsKey(node) && !advertised.equals(seeds.get(node));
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

    void deliver(Member from, Message message) {
        switch (message) {
            case LinkMessage.DelayProbe(long sentNanos) ->
                send(from.node(), new LinkMessage.DelayReport(sentNanos, System.nanoTime()));
            case LinkMessage.DelayReport(long sentNanos, long arrivedNanos) ->
                shaper.onReport(from.node(), sentNanos, arrivedNanos);
            case LinkMessage.Echo echo -> echoes.receive(from.node(), echo);
            default -> receiver.receive(from, message);
        }
    }

    /** A node that gets no bulk bytes shows whether a queue is at this node's own way out. */
    private void probe(IntSet busyNodes) {
        busyNodes.forEach(node -> probe(link(node, Message.Lane.DATA)));
        for (int node : topology.nodes().keySet()) {
            if (!busyNodes.contains(node)
                    && links.containsKey(node)
                    && link(node, Message.Lane.DATA).isGreeted()) {
                probe(link(node, Message.Lane.DATA));
                return;
            }
        }
    }

    private static void probe(Link link) {
        link.send(new LinkMessage.DelayProbe(System.nanoTime()));
        link.flush();
    }

    boolean isProvisional(Channel channel) {
        return provisional.contains(channel);
    }

    /** Runs the task on the loop, whichever has the connection by then. */
    void whenClosed(Channel channel, Runnable task) {
        channel.closeFuture().addListener(_ -> {
            if (channel.eventLoop() == loop) {
                task.run();
            } else {
                loop.execute(task);
            }
        });
    }

    HotLoop hotLoop() {
        return hotLoop;
    }

    Shaper shaper() {
        return shaper;
    }

    Receiver receiver() {
        return receiver;
    }

    /** To other nodes, since this one started. Any thread may call it. */
    public long sentBytes() {
        return frames.writtenBytes();
    }

    FrameBuffers buffers() {
        return buffers;
    }

    Frames frames() {
        return frames;
    }
}
