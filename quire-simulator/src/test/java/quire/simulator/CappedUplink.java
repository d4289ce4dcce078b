package quire.simulator;

import java.util.ArrayDeque;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;
import quire.flow.Pacer;
import quire.flow.SendBacklog;
import quire.model.Message;
import quire.model.Ticks;

/**
 * One process's way out to the other nodes, where that has a capacity: all its connections share one queue, which has no limit. The
 * production {@link Pacer} and {@link SendBacklog} stand before it, as in a real node.
 */
final class CappedUplink {
    private static final long NANOS_IN_A_MICRO = 1000;
    private static final int PROBE_BYTES = 80;

    private record Way(int node, Message.Lane lane) implements Comparable<Way> {
        @Override
        public int compareTo(Way other) {
            return node != other.node ? Integer.compare(node, other.node) : lane.compareTo(other.lane);
        }
    }

    /** @param end of its bytes, among all that its connection has been given */
    private record Pending(long end, Runnable arrival) {}

    private final class Connection {
        final ArrayDeque<Pending> pending = new ArrayDeque<>();
        final SendBacklog backlog = new SendBacklog();
        final int node;
        final Pacer.@Nullable Flow flow;
        long givenBytes;
        long deliveredBytes;

        Connection(Way way) {
            node = way.node;
            flow = way.lane.isPaced() ? pacer.open(way.node, sender.elapsedNanos(), this::write) : null;
        }

        void write(long bytes) {
            carry(node, bytes, () -> {
                deliveredBytes += bytes;
                while (!pending.isEmpty() && pending.element().end <= deliveredBytes) {
                    pending.remove().arrival.run();
                }
            });
        }
    }

    final NodeProcess sender;
    private final SimulatedCluster cluster;
    private final World world;
    private final LongSupplier bytesPerSecond;
    private final Pacer pacer;
    private final Map<Way, Connection> connections = new TreeMap<>();
    private double freeAt;
    private boolean isStepDue;

    CappedUplink(SimulatedCluster cluster, NodeProcess sender, LongSupplier bytesPerSecond) {
        this.cluster = cluster;
        this.world = cluster.world;
        this.sender = sender;
        this.bytesPerSecond = bytesPerSecond;
        this.pacer = new Pacer(sender.elapsedNanos(), this::probe);
        tick();
    }

    void send(int to, Message.Lane lane, int bytes, Runnable arrival) {
        Connection connection = connections.computeIfAbsent(new Way(to, lane), Connection::new);
        connection.givenBytes += bytes;
        connection.pending.add(new Pending(connection.givenBytes, arrival));
        connection.backlog.onSent(bytes);
        if (connection.flow == null) {
            connection.write(bytes);
            return;
        }
        connection.flow.add(bytes);
        if (!isStepDue) {
            isStepDue = true;
            sender.engine().execute(this::step);
        }
    }

    long waitingBytes(int to, Message.Lane lane) {
        return connections.get(new Way(to, lane)) instanceof Connection open
                ? open.givenBytes - open.deliveredBytes
                : 0;
    }

    boolean isFull(int to) {
        return connections.entrySet().stream()
                .anyMatch(each ->
                        each.getKey().node == to && each.getValue().backlog.isFull());
    }

    private void step() {
        isStepDue = pacer.step(sender.elapsedNanos());
        if (isStepDue) {
            world.after(
                    Pacer.STEP_NANOS / NANOS_IN_A_MICRO, () -> sender.engine().execute(this::step));
        }
    }

    private void tick() {
        for (Connection each : connections.values()) {
            each.backlog.tick(
                    () -> new SendBacklog.Reading(each.deliveredBytes, each.givenBytes - each.deliveredBytes));
        }
        world.after(Ticks.MILLIS * World.MILLI, () -> sender.engine().execute(this::tick));
    }

    private void probe(Set<Integer> busyNodes) {
        busyNodes.forEach(this::probe);
        cluster.nodes().stream()
                .filter(node -> node != sender.node && node.isRunning() && !busyNodes.contains(node.id()))
                .findFirst()
                .ifPresent(idle -> probe(idle.id()));
    }

    /** It is stamped when that node's engine gets to it, and the report queues on that node's own way out. */
    private void probe(int node) {
        long sentNanos = sender.elapsedNanos();
        carry(node, PROBE_BYTES, () -> {
            if (cluster.node(node).process() instanceof NodeProcess peer
                    && cluster.network().connects(sender.member.node(), node)) {
                peer.engine().execute(() -> report(peer, sentNanos, peer.elapsedNanos()));
            }
        });
    }

    private void report(NodeProcess peer, long sentNanos, long arrivedNanos) {
        Runnable arrival =
                () -> sender.engine().execute(() -> pacer.onReport(peer.member.node(), sentNanos, arrivedNanos));
        cluster.network().uplinkOf(peer).carry(sender.member.node(), PROBE_BYTES, arrival);
    }

    private void carry(int to, long bytes, Runnable arrival) {
        freeAt = Math.max(freeAt, world.now()) + (double) bytes * World.SECOND / bytesPerSecond.getAsLong();
        world.after(
                (long) freeAt + cluster.blueprint.networkMicros - world.now(),
                () -> cluster.network().passInto(to, bytes, arrival));
    }
}
