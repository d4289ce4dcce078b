package quire.simulator;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/** Producers and consumers that send Kafka's bytes to the nodes' front ends. Each must finish once the faults have ended. */
final class FrontEndWorkload implements Workload {
    /** Clear of the other workloads' ids. */
    private static final long FIRST_PRODUCER_ID = 1_000_000;

    private final SimulatedCluster cluster;
    private final RandomStream random;
    private final List<WireClient> clients = new ArrayList<>();
    private int clientsMade;
    private int run;

    FrontEndWorkload(SimulatedCluster cluster) {
        this.cluster = cluster;
        this.random = cluster.world.stream("front ends' clients");
    }

    @Override
    public void start() {
        if (!cluster.blueprint.extras.frontEnd()) {
            return;
        }
        run++;
        for (int producers = random.nextInt(1, 4); producers > 0; producers--) {
            var mode = random.chance(0.4)
                    ? WireProducer.Mode.IDEMPOTENT
                    : random.oneOf(List.of(WireProducer.Mode.values()));
            var kind = random.oneOf(List.of(IdempotentProducer.Kind.values()));
            var producer = new WireProducer(cluster, nextStream(), mode, kind, FIRST_PRODUCER_ID + 2L * clientsMade);
            clients.add(producer);
            keepOffering(producer, random.between(20 * World.MILLI, 500 * World.MILLI), run);
        }
        for (int consumers = random.nextInt(1, 3); consumers > 0; consumers--) {
            clients.add(new WireConsumer(cluster, nextStream()));
        }
    }

    private RandomStream nextStream() {
        return cluster.world.stream("front ends' client " + clientsMade++);
    }

    private void keepOffering(WireProducer producer, long meanGap, int thisRun) {
        if (thisRun != run) {
            return;
        }
        cluster.world.after(
                (long) (meanGap * random.nextExponential()), () -> keepOffering(producer, meanGap, thisRun));
        for (long count = random.between(1, 8); count > 0; count--) {
            String text = Character.toString('a' + random.nextInt(26)).repeat((int) random.between(1, 6000));
            producer.offer(random.oneOf(cluster.partitions()), text, random.nextInt(1, 4));
        }
        if (random.chance(0.02)) {
            random.oneOf(clients).hangUp();
        }
    }

    @Override
    public void stop() {
        run++;
        clients.forEach(WireClient::finish);
    }

    @Override
    public Optional<String> unfinished() {
        List<WireClient> done =
                clients.stream().filter(client -> client.unfinished().isEmpty()).toList();
        done.forEach(WireClient::close);
        clients.removeAll(done);
        return clients.stream().findFirst().flatMap(WireClient::unfinished);
    }

    /** No connection is left, so no buffer may be. */
    @Override
    public Optional<String> backlog() {
        return cluster.nodes().stream()
                .filter(node -> cluster.blueprint.extras.frontEnd()
                        && node.process() instanceof NodeProcess process
                        && process.frontEnd().buffers.held() + process.frames.buffers.held() > 0)
                .map(node -> node + " has leaked a buffer")
                .findFirst();
    }
}
