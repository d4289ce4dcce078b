package quire.simulator;

import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import java.util.stream.Stream;
import quire.kafka.FrontEnd;
import quire.kafka.KafkaConfig;
import quire.kafka.QuorumView;
import quire.kafka.cluster.UnadvertisedBrokers;
import quire.kafka.net.ClientSession;
import quire.kafka.net.ClientSocket;
import quire.kafka.net.Loop;
import quire.pacing.Pace;

/** The production front end of one process, on simulated threads and sockets. It has no TLS, no logins and no groups. */
final class SimulatedFrontEnd {
    final WatchedBuffers buffers = new WatchedBuffers();

    private final World world;
    private final NodeProcess process;
    private final RandomStream random;
    private final List<SimulatedEventLoop> threads;
    private final List<Loop> loops;
    private final Supplier<ClientSession> sessions;

    /** @param lanes makes another thread of the process */
    SimulatedFrontEnd(SimulatedCluster cluster, NodeProcess process, Supplier<Lane> lanes) {
        this.world = cluster.world;
        this.process = process;
        this.random = world.stream("front end of node " + process.node.id());
        this.threads = Stream.generate(() -> new SimulatedEventLoop(world, lanes.get()))
                .limit(random.nextInt(1, 3))
                .toList();
        Lane side = lanes.get();
        var clock = new SimulatedClock(cluster, process, random, lanes.get());
        var config = new KafkaConfig(
                "",
                0,
                new KafkaConfig.Loops(threads.size(), Pace.NO_RESTS),
                new KafkaConfig.NewTopics(false, 1),
                new KafkaConfig.Limits(
                        random.between(64 << 10, 64 << 20), Duration.ofMinutes(10), Duration.ofSeconds(30)));
        this.loops = Loop.forNode(
                threads.stream().map(own -> new Loop.Threads(own, side)).toList(),
                buffers,
                config,
                process.broker,
                clock);
        this.sessions = new FrontEnd(
                        config,
                        process.broker,
                        loops,
                        () -> new QuorumView(-1, 0, 0, Map.of()),
                        List.of(),
                        new UnadvertisedBrokers(clock::nanos),
                        null)
                .trustedSessions();
    }

    SimulatedSocket accept(SimulatedSocket.Peer client) {
        int index = random.nextInt(loops.size());
        SimulatedEventLoop thread = threads.get(index);
        var socket = new SimulatedSocket(world, thread, client, random.between(1 << 10, 4 << 20));
        socket.config().setAllocator(buffers);
        thread.execute(() -> {
            var _ = thread.register(socket);
            if (process.broker.servingState().admitsClients()) {
                loops.get(index)
                        .serve(new ClientSocket(socket, SimulatedSocket.ADDRESS, false, () -> socket), sessions.get());
            } else {
                var _ = socket.close();
            }
        });
        return socket;
    }
}
