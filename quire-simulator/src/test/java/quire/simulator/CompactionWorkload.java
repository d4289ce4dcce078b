package quire.simulator;

import java.time.Duration;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.Stream;
import quire.feature.queues.SqsTopics;
import quire.feature.queues.state.QueueState;
import quire.feature.queues.state.Queues;
import quire.model.metadata.AdminCommand;
import quire.model.metadata.CleanupPolicy;
import quire.model.metadata.Topic;
import quire.partition.JournalState;

/**
 * Turns compaction on and off for the random clients' topics, with short lags and deadlines. {@link CleaningHistory} checks each
 * swap, and this checks that in the end all has been cleaned that is due, and can be read.
 */
final class CompactionWorkload implements Workload {
    static final Duration QUEUE_PATIENCE = Duration.ofMinutes(10);

    private static final long LONGEST_WAIT_MILLIS = 3000;

    private final SimulatedCluster cluster;
    private final World world;
    private final RandomStream random;
    private final boolean enabled;
    private int run;

    CompactionWorkload(SimulatedCluster cluster) {
        this.cluster = cluster;
        this.world = cluster.world;
        this.random = world.stream("compaction");
        this.enabled = random.chance(0.3) || cluster.blueprint.extras.allFeatures();
    }

    @Override
    public void start() {
        if (enabled) {
            keepConfiguring(++run);
        }
    }

    @Override
    public void stop() {
        run++;
    }

    private void keepConfiguring(int thisRun) {
        if (thisRun != run) {
            return;
        }
        world.after((long) (1.5 * World.SECOND * random.nextExponential()), () -> keepConfiguring(thisRun));
        var command = new AdminCommand.ConfigureTopic(
                random.oneOf(cluster.partitions()).topic().number(), settings(), List.of());
        SimulatedNode node = random.oneOf(cluster.nodes());
        // The front end refuses to compact an SQS queue.
        boolean isQueue = cluster.consensus.committed().catalog().topic(command.number()) instanceof Topic topic
                && SqsTopics.isQueue(topic);
        if (node.isRunning() && !isQueue) {
            world.note(() -> "OPERATOR " + command);
            node.broker().administer(List.of(command), 1000);
        }
    }

    private Map<String, String> settings() {
        return new TreeMap<>(Map.of(
                CleanupPolicy.POLICY,
                        random.oneOf(
                                List.of("compact", "compact", "compact", "compact,delete", "compact,delete", "delete")),
                CleanupPolicy.DELETE_RETENTION_MS, "" + random.between(10, LONGEST_WAIT_MILLIS),
                CleanupPolicy.MIN_LAG_MS, "" + (random.chance(0.3) ? random.between(10, LONGEST_WAIT_MILLIS) : 0),
                CleanupPolicy.MAX_LAG_MS,
                        "" + (random.chance(0.5) ? random.between(10, LONGEST_WAIT_MILLIS) : Long.MAX_VALUE),
                CleanupPolicy.DIRTY_RATIO, random.oneOf(List.of("0.01", "0.5")),
                CleanupPolicy.SEGMENT_MS, "" + random.between(10, LONGEST_WAIT_MILLIS),
                CleanupPolicy.SEGMENT_BYTES, "" + random.between(200, 50_000)));
    }

    @Override
    public void audit() {
        for (SimulatedPartition partition : cluster.partitions()) {
            if (enabled && partition.exists() && partition.keepsPromises()) {
                cluster.awaitNone(() -> uncleaned(partition), () -> {}, timeForQueuesOf(partition));
                if (partition.history.cleaning.cleanedEnd() > 0) {
                    partition.readRecords();
                }
            }
        }
    }

    /** The workers have gone, and whatever they have left is spared until their queues count as abandoned. */
    private Duration timeForQueuesOf(SimulatedPartition partition) {
        return firstJobOf(partition) < partition.history.nextOffset() ? QUEUE_PATIENCE : Duration.ZERO;
    }

    private Stream<QueueState> queuesOf(SimulatedPartition partition) {
        JournalState state = cluster.bucketWatch().stateAt(partition.leader(), partition.journal());
        return state.machine(Queues.TYPE).of(partition.route().pieceId()).stream();
    }

    /** The first offset that some queue has yet to finish. */
    private long firstJobOf(SimulatedPartition partition) {
        return queuesOf(partition)
                .map(QueueState::row)
                .mapMultiToLong((row, offsets) -> {
                    offsets.accept(row.nextOffset());
                    row.unfinished().forEach(range -> offsets.accept(range.from()));
                    row.delays().stretches().forEach(stretch -> offsets.accept(stretch.from()));
                    row.bundles().forEach(bundle -> offsets.accept(bundle.from()));
                })
                .min()
                .orElse(Long.MAX_VALUE);
    }

    private Optional<String> uncleaned(SimulatedPartition partition) {
        CleanupPolicy policy = partition.topic().cleanup();
        PartitionHistory history = partition.history;
        // While it waits, it may go home to a journal whose loss was accepted, which ends its history.
        if (!policy.compacts() || !partition.keepsPromises()) {
            return Optional.empty();
        }
        long end = history.nextOffset();
        if (policy.maxLagMillis() <= LONGEST_WAIT_MILLIS && history.uncleanedOffset() < end) {
            return Optional.of(partition + " isn't cleaned beyond offset " + history.uncleanedOffset());
        }
        Collection<KeyedRecord> survivors = history.cleaning.survivorsFrom(history.startOffset());
        Collection<KeyedRecord> needed =
                CleaningHistory.lastOfEachKey(survivors).values();
        return survivors.stream()
                .filter(record -> record.offset() < Math.min(end, history.cleaning.cleanedEnd() - 1))
                .filter(record -> record.isTombstone() || !needed.contains(record))
                .findFirst()
                .map(record -> partition + " still has " + record);
    }
}
