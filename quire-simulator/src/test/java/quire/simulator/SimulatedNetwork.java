package quire.simulator;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.ObjIntConsumer;
import java.util.function.Predicate;
import quire.model.Message;
import quire.model.codec.ByteWriter;
import quire.model.metadata.JournalRequest;
import quire.protocol.ControlMessage;
import quire.protocol.MessageCodec;
import quire.protocol.NodeHistory;
import quire.protocol.ReplicationMessage;

/** Carries messages as bytes. While calm it keeps each lane of each link in order, as TCP does. */
public final class SimulatedNetwork {
    private static final int LEAST_ROOM = 64;
    private static final int LANES = Message.Lane.values().length;

    /** What fits into a packet on a path that loses the larger ones. */
    private static final int SMALL_BYTES = 1100;
    /** After so long without an acknowledgement, a node closes a connection and dials again. */
    private static final long UNACKNOWLEDGED_MICROS = 3 * World.SECOND;

    private static final long STANDING_MICROS = 100 * World.MILLI;

    /** A real link drops a message while so much waits. */
    private static final long MAX_WAITING_BYTES = 32 << 20;

    /** A message on its way. */
    public record Envelope(int from, int to, Message message) {}

    private static final class Downlink {
        final long bytesPerSecond;
        double freeAt;

        Downlink(long bytesPerSecond) {
            this.bytesPerSecond = bytesPerSecond;
        }
    }

    /** Keeps back the messages that match, until it is told what to do with them. */
    public final class Hold {
        private final Predicate<Envelope> which;
        private final ArrayDeque<Runnable> kept = new ArrayDeque<>();

        private Hold(Predicate<Envelope> which) {
            this.which = which;
        }

        public int size() {
            return kept.size();
        }

        /** Lets later messages pass, but goes on keeping those that it has. */
        public void close() {
            holds.remove(this);
        }

        public void deliverOldest() {
            kept.remove().run();
        }

        /** Delivers it, and still holds it. */
        public void duplicateOldest() {
            kept.getFirst().run();
        }

        public void loseOldest() {
            kept.remove();
        }

        public void deliver() {
            close();
            while (!kept.isEmpty()) {
                deliverOldest();
            }
        }
    }

    private final SimulatedCluster cluster;
    private final World world;
    private final VersionWatch versions;
    private final long latency;
    /** For so many nodes. */
    private final int room;

    private final boolean[][] cut;
    private final long[] lastArrival;
    private final boolean[] deadLanes;
    private final boolean[] losesLarge;
    private final long[] addedMicros;
    private final long[] blockedUntil;
    private final long[][] bytesPerSecond;
    private final RandomStream[] streams;
    private final Map<Integer, CappedUplink> uplinks = new HashMap<>();
    private final Map<Integer, Downlink> downlinks = new HashMap<>();
    private final List<Hold> holds = new ArrayList<>();
    private ObjIntConsumer<Envelope> meter = (_, _) -> {};
    private int firstUnreportedJournal = Integer.MAX_VALUE;
    private long uplinkBytesPerSecond;
    private double loss;
    private double duplication;
    private double straggling;
    private long replicationMessages;

    SimulatedNetwork(SimulatedCluster cluster) {
        this.cluster = cluster;
        this.world = cluster.world;
        this.versions = new VersionWatch(cluster);
        this.latency = cluster.blueprint.networkMicros;
        this.room = Math.max(LEAST_ROOM, cluster.blueprint.nodes);
        this.cut = new boolean[room][room];
        this.lastArrival = new long[room * room * LANES];
        this.deadLanes = new boolean[room * room * LANES];
        this.losesLarge = new boolean[room];
        this.addedMicros = new long[room * room * LANES];
        this.blockedUntil = new long[room * room * LANES];
        this.bytesPerSecond = new long[room][room];
        this.streams = new RandomStream[room * room * LANES];
    }

    /** @param onSent is given each message from now on, and its size */
    void meter(ObjIntConsumer<Envelope> onSent) {
        meter = onSent;
    }

    public void cutOneWay(SimulatedNode from, SimulatedNode to) {
        world.note(() -> "FAULT " + from + " can't reach " + to);
        cut[from.id()][to.id()] = from != to;
    }

    public void cut(SimulatedNode one, SimulatedNode other) {
        cutOneWay(one, other);
        cutOneWay(other, one);
    }

    public void mend(SimulatedNode one, SimulatedNode other) {
        world.note(() -> "FAULT over: " + one + " and " + other + " reach each other");
        cut[one.id()][other.id()] = false;
        cut[other.id()][one.id()] = false;
    }

    /** One connection loses all that is sent on it, while the others between the two nodes work. Returns what mends it. */
    public Runnable killLane(SimulatedNode from, SimulatedNode to, Message.Lane lane) {
        world.note(() -> "FAULT " + from + "'s " + lane + " lane to " + to + " is dead");
        deadLanes[link(from.id(), to.id(), lane)] = from != to;
        return () -> deadLanes[link(from.id(), to.id(), lane)] = false;
    }

    /** All that is sent on one connection takes so much longer, however little that is. */
    public void delayLane(SimulatedNode from, SimulatedNode to, Message.Lane lane, Duration delay) {
        world.note(() -> "FAULT " + from + "'s " + lane + " lane to " + to + " takes " + delay.toMillis() + " ms more");
        addedMicros[link(from.id(), to.id(), lane)] = World.micros(delay);
    }

    /** Unlike a {@link #cut}, this leaves the quorum's port alone. Returns what mends it. */
    public Runnable cutPeerPort(SimulatedNode one, SimulatedNode other) {
        List<Runnable> mends = new ArrayList<>();
        for (Message.Lane lane : Message.Lane.values()) {
            mends.add(killLane(one, other, lane));
            mends.add(killLane(other, one, lane));
        }
        return () -> mends.forEach(Runnable::run);
    }

    private int link(int from, int to, Message.Lane lane) {
        return (from * room + to) * LANES + lane.ordinal();
    }

    /** Each connection from the node carries no more; 0 lifts the limit. Acknowledgements go round a backlog. */
    public void limitLinksOf(SimulatedNode node, long newBytesPerSecond) {
        Arrays.fill(bytesPerSecond[node.id()], newBytesPerSecond);
    }

    public void limitLink(SimulatedNode from, SimulatedNode to, long newBytesPerSecond) {
        bytesPerSecond[from.id()][to.id()] = newBytesPerSecond;
    }

    /** All that any one node sends to the others shares so much from now on, and is paced. It can be changed, but not lifted. */
    public void capUplinks(long newBytesPerSecond) {
        uplinkBytesPerSecond = newBytesPerSecond;
    }

    /** All that comes to the node from {@linkplain #capUplinks capped uplinks} shares so much from now on, in one queue. */
    public void capDownlink(SimulatedNode node, long newBytesPerSecond) {
        downlinks.put(node.id(), new Downlink(newBytesPerSecond));
    }

    void passInto(int node, long bytes, Runnable arrival) {
        if (downlinks.get(node) instanceof Downlink link) {
            link.freeAt = Math.max(link.freeAt, world.now()) + (double) bytes * World.SECOND / link.bytesPerSecond;
            world.after((long) link.freeAt - world.now(), arrival);
        } else {
            arrival.run();
        }
    }

    CappedUplink uplinkOf(NodeProcess sender) {
        return uplinks.compute(
                sender.member.node(),
                (_, known) -> known != null && known.sender == sender
                        ? known
                        : new CappedUplink(cluster, sender, () -> uplinkBytesPerSecond));
    }

    boolean isFull(int from, int to) {
        if (uplinks.get(from) instanceof CappedUplink uplink) {
            return uplink.isFull(to);
        }
        return bytesPerSecond[from][to] > 0
                && connects(from, to)
                && Arrays.stream(Message.Lane.values())
                        .anyMatch(lane -> lastArrival[link(from, to, lane)] > world.now() + STANDING_MICROS);
    }

    long spareBytes(int from, int to, Message.Lane lane) {
        return MAX_WAITING_BYTES / 2 - waitingBytes(from, to, lane);
    }

    private long waitingBytes(int from, int to, Message.Lane lane) {
        if (uplinks.get(from) instanceof CappedUplink uplink) {
            return uplink.waitingBytes(to, lane);
        }
        long micros = Math.max(0, lastArrival[link(from, to, lane)] - world.now());
        return from == to ? 0 : (long) ((double) micros * bytesPerSecond[from][to] / World.SECOND);
    }

    /** No large packet gets to the node or from it. What follows one on its connection is lost too. */
    public void loseLargeMessages(SimulatedNode node, boolean loses) {
        world.note(() -> "FAULT " + node + (loses ? " loses" : " no longer loses") + " large messages");
        losesLarge[node.id()] = loses;
    }

    private boolean isBlocked(int from, int to, int link, int bytes) {
        if (from == to || !(losesLarge[from] || losesLarge[to])) {
            return false;
        }
        if (bytes > SMALL_BYTES && world.now() >= blockedUntil[link]) {
            blockedUntil[link] = world.now() + UNACKNOWLEDGED_MICROS;
        }
        return world.now() < blockedUntil[link];
    }

    /** The shares of messages that are lost, sent twice, and held up so that others overtake them. */
    public void setWeather(double newLoss, double newDuplication, double newStraggling) {
        world.note(() ->
                "FAULT loss %.2f, duplication %.2f, straggling %.2f".formatted(newLoss, newDuplication, newStraggling));
        loss = newLoss;
        duplication = newDuplication;
        straggling = newStraggling;
    }

    /** The node still answers the controller, but doesn't learn what it commits. */
    public Hold holdMetadataFor(SimulatedNode node) {
        world.note(() -> "FAULT " + node + " gets no metadata");
        return hold(envelope -> envelope.to() == node.id()
                && (envelope.message() instanceof ControlMessage.Commit
                        || envelope.message() instanceof ControlMessage.Backlog
                        || envelope.message() instanceof ControlMessage.Outset));
    }

    /** The controllers don't learn how far journals get, as they never have in the last moments before an outage. */
    public Hold holdFloorReports() {
        return hold(
                envelope -> envelope.message() instanceof ControlMessage.AboutJournal(JournalRequest.ReportFloor _));
    }

    public Hold hold(Predicate<Envelope> which) {
        holds.add(new Hold(which));
        return holds.getLast();
    }

    /** From now on hellos tell of no log of this journal or a later one, nor count them, as if all who hold them were down before cluster version 3. */
    public void leaveOutLogsFrom(int journal) {
        firstUnreportedJournal = journal;
    }

    private ControlMessage.Hello withoutUnreportedLogs(ControlMessage.Hello hello) {
        NodeHistory all = hello.history();
        var logs = all.logs().stream()
                .filter(log -> log.journal() < firstUnreportedJournal)
                .map(log -> new NodeHistory.HeldLog(
                        log.journal(), log.lastEpoch(), Math.min(log.journalCount(), firstUnreportedJournal)))
                .toList();
        var history = new NodeHistory(all.onDisk(), all.inMemory(), logs, all.highestTopicNumber());
        return new ControlMessage.Hello(
                hello.clusterId(),
                hello.address(),
                hello.rack(),
                history,
                hello.maxProducers(),
                hello.build(),
                hello.clusterVersion());
    }

    /** Messages that were being held are lost. */
    public void heal() {
        Arrays.stream(cut).forEach(row -> Arrays.fill(row, false));
        Arrays.fill(deadLanes, false);
        Arrays.fill(losesLarge, false);
        Arrays.fill(addedMicros, 0);
        holds.clear();
        setWeather(0, 0, 0);
    }

    boolean connects(int one, int other) {
        return !cut[one][other] && !cut[other][one];
    }

    /** How many messages have been sent on the lanes for data. */
    public long replicationMessages() {
        return replicationMessages;
    }

    void send(NodeProcess sender, int to, Message message) {
        int from = sender.member.node();
        ByteWriter out = new ByteWriter();
        MessageCodec.write(message instanceof ControlMessage.Hello hello ? withoutUnreportedLogs(hello) : message, out);
        byte[] bytes = out.toArray();
        world.absorb(Arrays.hashCode(bytes));
        versions.onSent(sender, to, message);
        meter.accept(new Envelope(from, to, message), bytes.length);
        replicationMessages += message.lane() == Message.Lane.CONTROL || message.lane() == Message.Lane.PROBE ? 0 : 1;
        Message.Lane lane = message instanceof ReplicationMessage.Ack && isFull(from, to)
                ? Message.Lane.CONTROL
                : message.laneIn(sender.broker.cluster().topology());
        int link = link(from, to, lane);
        if (streams[link] == null) {
            streams[link] = world.stream("link " + link);
        }
        RandomStream random = streams[link];
        if (cut[from][to] || deadLanes[link] || (from != to && loss > 0 && random.chance(loss))) {
            return;
        }
        if (isBlocked(from, to, link, bytes.length) || waitingBytes(from, to, lane) >= MAX_WAITING_BYTES) {
            return;
        }
        Runnable arrival = () -> arrive(sender, to, bytes);
        for (Hold hold : holds) {
            if (hold.which.test(new Envelope(from, to, message))) {
                hold.kept.add(arrival);
                return;
            }
        }
        if (from != to && duplication > 0 && random.chance(duplication)) {
            world.after(random.between(latency, 8 * World.SECOND), arrival);
        }
        if (from != to && straggling > 0 && random.chance(straggling)) {
            world.after(random.between(latency, 3 * World.SECOND), arrival);
            return;
        }
        if (from != to && uplinkBytesPerSecond > 0) {
            uplinkOf(sender).send(to, lane, bytes.length, arrival);
            return;
        }
        long delay = from == to ? 1 : random.nextLong(latency / 2, latency) + addedMicros[link];
        lastArrival[link] = Math.max(lastArrival[link], world.now() + delay);
        if (from != to && bytesPerSecond[from][to] > 0) {
            lastArrival[link] += bytes.length * World.SECOND / bytesPerSecond[from][to];
        }
        world.after(lastArrival[link] - world.now(), arrival);
    }

    private void arrive(NodeProcess sender, int to, byte[] bytes) {
        SimulatedNode node = cluster.node(to);
        NodeProcess receiver = node.process();
        if (receiver != null) {
            receiver.receive(sender.member, receiver.frames.decode(bytes));
        } else if (node.hasPower() && connects(sender.member.node(), to)) {
            world.after(latency / 2, () -> sender.connectionRefused(to));
        }
    }
}
