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
import java.util.Set;
import org.jspecify.annotations.Nullable;
import quire.model.Message;
import quire.model.Network;
import quire.model.metadata.Address;
import quire.model.metadata.ClusterState;
import quire.model.metadata.Controllers;
import quire.model.metadata.Member;
import quire.model.metadata.NodeInfo;
import quire.model.metadata.Topology;
import quire.pacing.PacedLoop;
import quire.protocol.LinkMessage;
import quire.protocol.MessageCodec;
import quire.protocol.ReplicationMessage;
import quire.security.Tls;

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

    private final PacedLoop loop;
    private final HotLoops hotLoops;
    private final Member self;
    private final Map<Integer, Address> seeds;
    private final Sockets sockets;
    private final PeerIdentities identities;
    private final Receiver receiver;
    private final Shaper shaper;
    private final FrameBuffers buffers;
    private final Frames frames = new Frames();
    private final LinkProbes echoes = new LinkProbes(this::send);
    private final PeerAddresses addresses;
    private final Greeter greeter;
    private final Int2ObjectOpenHashMap<Link[]> links = new Int2ObjectOpenHashMap<>();
    private final IntSet fullLinks = new IntOpenHashSet();
    private final ArrayDeque<Link> unflushed = new ArrayDeque<>();
    /** The connections of processes that have a running node's id, kept only to tell them so. */
    private final Map<Member, Channel> duplicates = new HashMap<>();

    private final Pulses pulses = new Pulses();
    private final long mostQueuedBytes;
    private boolean isShortOfMemory;
    private Topology topology = Topology.EMPTY;

    /**
     * @param mostQueuedBytes on all links together
     * @param seeds the nodes whose addresses are known before any metadata is
     */
    public PeerLinks(
            PacedLoop loop,
            int hotLoopCount,
            long mostQueuedBytes,
            Member self,
            Address address,
            String bindHost,
            @Nullable Tls tls,
            Map<Integer, Address> seeds,
            Receiver receiver) {
        this.loop = loop;
        this.hotLoops = new HotLoops(loop, hotLoopCount);
        this.mostQueuedBytes = mostQueuedBytes;
        this.self = self;
        this.seeds = Map.copyOf(seeds);

        this.sockets = new Sockets(loop, new InetSocketAddress(bindHost, address.peerPort()), tls);
        this.identities = new PeerIdentities(seeds, tls == null ? (_, _) -> true : Tls::peerIs);
        this.addresses = new PeerAddresses(seeds);
        this.receiver = receiver;
        this.greeter = new Greeter(this, self, address, seeds, sockets, identities, addresses, receiver);
        this.buffers = new FrameBuffers(loop);
        this.shaper = new Shaper(loop, this::probe);
    }

    public void listen() throws IOException {
        sockets.listen(greeter::readerOfACaller);
    }

    public Greeter greeter() {
        return greeter;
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

    public void topologyChanged(Topology newTopology) {
        topology = newTopology;
        greeter.topologyChanged(topology);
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
        if (greeter.clusterBefore(message) == 0) {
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
        pulses.tick();
        fullLinks.clear();
        long queuedBytes = 0;
        for (Link[] lanes : links.values()) {
            for (Message.Lane lane : HEAVY_LANES) {
                Link link = lanes[lane.ordinal()];
                link.tick();
                queuedBytes += link.queuedBytes();
                if (link.isFull()) {
                    fullLinks.add(link.node);
                }
            }
        }
        // The rest is for what is sent before the next tick.
        isShortOfMemory = queuedBytes > mostQueuedBytes / 4 * 3;
    }

    /** Links that aren't read then drop messages sooner, as when a whole zone goes silent. */
    boolean isShortOfMemory() {
        return isShortOfMemory;
    }

    @Override
    public boolean isLinkFull(int node) {
        return fullLinks.contains(node);
    }

    @Override
    public long spareBytes(int node, Message.Lane lane) {
        return node == self.node() || !addresses.has(node)
                ? Long.MAX_VALUE
                : link(node, lane).spareBytes();
    }

    @Override
    public void reply(Member caller, Message message) {
        loop.execute(() -> {
            if (duplicates.get(caller) instanceof Channel channel) {
                writeAtOnce(channel, message);
            } else {
                send(caller.node(), message);
            }
        });
    }

    /** For a connection that no link writes to. */
    void writeAtOnce(Channel channel, Message message) {
        if (channel.isWritable()) {
            ByteBuf frame = channel.alloc().directBuffer();
            frames.write(out -> MessageCodec.write(message, out), frame);
            channel.writeAndFlush(frame, channel.voidPromise());
        }
    }

    Link link(int node, Message.Lane lane) {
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
        if (unflushed.isEmpty()) {
            loop.execute(this::flush);
        }
        unflushed.add(link);
    }

    private void flush() {
        for (Link link = unflushed.poll(); link != null; link = unflushed.poll()) {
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

    /** Takes a connection whose other end has been admitted. */
    void adopt(Channel channel, Greeting greeting, boolean wasDialled) {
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
        pulses.watch(channel, link(from, greeting.lane()), greeting.from());
    }

    /**
     * Any other node proves its address by getting metadata there. A controller has its own, and the quorum calls it only at
     * the listed address. So if it advertises another, it is answered only there, and a wrong one gets it fenced.
     */
    private boolean mustBeDialled(int node, Address advertised) {
        return seeds.containsKey(node) && !advertised.equals(seeds.get(node));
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
    private void probe(Set<Integer> busyNodes) {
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

    HotLoop hotLoop(int node) {
        return hotLoops.of(node);
    }

    Shaper shaper() {
        return shaper;
    }

    Receiver receiver() {
        return receiver;
    }

    /** To other nodes, since this one started. Any thread may call it. */
    public long sentBytes() {
        return frames.writtenBytes() + hotLoops.sentBytes();
    }

    FrameBuffers buffers() {
        return buffers;
    }

    Frames frames() {
        return frames;
    }
}
