package quire.simulator;

import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.IntStream;

/** Random producers and consumers. All but the idempotent producers use any node that claims to lead. */
final class Clients {
    private static final int IDS_PER_FRESH_START = 10;

    private final SimulatedCluster cluster;
    private final World world;
    private final RandomStream random;
    private final Map<Long, List<IdempotentProducer>> producers = new TreeMap<>();
    private final int producersPerPartition;
    private final long meanGap;
    private final int maxTextBytes;
    private int freshStarts;
    private boolean stopped;

    Clients(SimulatedCluster cluster) {
        this.cluster = cluster;
        this.world = cluster.world;
        this.random = world.stream("clients");
        this.meanGap = random.between(15 * World.MILLI, 300 * World.MILLI);
        this.maxTextBytes = (int) random.between(20, 3000);
        this.producersPerPartition = random.nextInt(1, 5);
        act();
    }

    void stop() {
        stopped = true;
    }

    void resume() {
        stopped = false;
        act();
    }

    /** Has each partition's producers try, and names a partition that has acknowledged nothing sent since a time. */
    Optional<String> stalledSince(long time) {
        Optional<String> stalled = Optional.empty();
        for (SimulatedPartition partition : cluster.partitions()) {
            for (IdempotentProducer producer : producersOf(partition)) {
                if (!producer.hasSucceededSince(time)) {
                    producer.offer("probe", 1);
                    stalled = Optional.of(partition + " in journal " + partition.journal() + " takes no writes");
                }
            }
        }
        return stalled;
    }

    /** Those that a loss has finished are replaced, if the schedule goes on checking. */
    private List<IdempotentProducer> producersOf(SimulatedPartition partition) {
        if (producers.get(partition.id()) instanceof List<IdempotentProducer> present
                && !(cluster.afterLoss.covers(world.now())
                        && partition.exists()
                        && present.getFirst().isFinished())) {
            return present;
        }
        int firstId = cluster.afterLoss.covers(world.now()) ? IDS_PER_FRESH_START * ++freshStarts : 0;
        List<IdempotentProducer> fresh = IntStream.range(firstId, firstId + producersPerPartition)
                .mapToObj(id -> newProducer(partition, id))
                .toList();
        producers.put(partition.id(), fresh);
        return fresh;
    }

    private IdempotentProducer newProducer(SimulatedPartition partition, int id) {
        var producer = new IdempotentProducer(partition, id, random.oneOf(List.of(IdempotentProducer.Kind.values())));
        if (world.stream("patience of " + id + " at " + partition).chance(0.5)) {
            producer.bePatient();
        }
        return producer;
    }

    private void act() {
        if (stopped) {
            return;
        }
        world.after((long) (meanGap * random.nextExponential()), this::act);
        SimulatedPartition partition = random.oneOf(cluster.partitions());
        int dice = random.nextInt(100);
        if (dice < 35) {
            IdempotentProducer producer = random.oneOf(producersOf(partition));
            repeat(() -> {
                String text = text();
                int records = random.nextInt(1, 4);
                producer.offer(cluster.texts.perhapsEnlarged(text, records), records);
            });
            return;
        }
        List<SimulatedNode> claimants = partition.claimants();
        if (claimants.isEmpty()) {
            return;
        }
        SimulatedNode node = random.oneOf(claimants);
        LeaderQueries leader = partition.via(node);
        long offset = random.nextLong(leader.startOffset(), leader.nextOffset() + 1);
        if (dice < 60) {
            repeat(() -> partition.produceVia(node, cluster.texts.perhapsEnlarged(text(), 1)));
        } else if (dice < 80) {
            int maxBytes = (int) random.between(1, 20_000);
            var fetch = leader.fetch(offset, maxBytes);
            Runnable answer = () -> {
                var _ = fetch.get();
            };
            if (dice < 75) {
                answer.run();
            } else {
                // A parked fetch reads as it arrives, and again later.
                partition.readVia(node, offset, maxBytes);
                world.after((dice - 74) * 20 * World.MILLI, answer);
            }
        } else if (dice < 99) {
            partition.latestOffsetVia(node);
            partition.epochEndVia(node, leader.epoch() - (99 - dice) % leader.epoch());
            partition.findTimestampVia(node, dice % 2 * offset, world.now() / World.MILLI * (dice - 79) / 19);
        } else {
            partition.trimVia(node, offset);
        }
    }

    private void repeat(Runnable write) {
        for (long count = random.chance(0.1) ? random.between(2, 12) : 1; count > 0; count--) {
            write.run();
        }
    }

    private String text() {
        return Character.toString('a' + random.nextInt(26)).repeat((int) random.between(1, maxTextBytes));
    }
}
