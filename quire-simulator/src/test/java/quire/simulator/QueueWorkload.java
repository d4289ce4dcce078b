package quire.simulator;

import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.Executor;
import java.util.function.BiConsumer;
import java.util.stream.LongStream;
import quire.feature.queues.QueueDesk;
import quire.feature.queues.QueueHost;
import quire.feature.queues.QueueOrder;
import quire.feature.queues.delivery.QueueSettings;
import quire.feature.queues.delivery.Timestamps;
import quire.feature.queues.state.Fate;
import quire.feature.queues.state.Range;
import quire.model.entry.Aborts;
import quire.model.entry.BatchBytes;
import quire.model.metadata.AdminCommand;
import quire.model.metadata.TenantId;
import quire.model.metadata.Topic;

/** Has workers share some partitions' messages while faults strike and the partitions move. {@link QueueHistory} checks the promises. */
final class QueueWorkload implements Workload {
    private final SimulatedCluster cluster;
    private final World world;
    private final RandomStream random;
    private final int queueCount;
    private final List<QueueHistory> queues = new ArrayList<>();
    private final List<SimulatedWorker> workers = new ArrayList<>();
    private final Set<NodeProcess> hosted = Collections.newSetFromMap(new IdentityHashMap<>());
    private boolean isTending;

    /** By group, who else hears of dead letters: of their messages' offsets, and of the batch that holds them. */
    final Map<String, BiConsumer<List<Long>, Attempt>> letterWatchers = new HashMap<>();

    QueueWorkload(SimulatedCluster cluster) {
        this.cluster = cluster;
        this.world = cluster.world;
        this.random = world.stream("queues");
        this.queueCount = random.chance(0.3) || cluster.blueprint.extras.allFeatures() ? random.nextInt(1, 3) : 0;
    }

    @Override
    public void start() {
        while (queues.size() < queueCount) {
            QueueHistory queue = newQueue(random.oneOf(cluster.partitions()));
            queues.add(queue);
            for (int i = random.nextInt(1, 5); i > 0; i--) {
                workers.add(new SimulatedWorker(
                        queue, "member " + workers.size(), world.stream("worker " + workers.size())));
            }
        }
        queues.forEach(QueueHistory::reopen);
        if (!isTending) {
            tend();
        }
    }

    private QueueHistory newQueue(SimulatedPartition partition) {
        Map<String, String> settings = new HashMap<>();
        settings.put(QueueSettings.LOCK_MS, Long.toString(random.between(200, 4000)));
        settings.put(QueueSettings.MAX_DELIVERIES, Integer.toString(random.nextInt(1, 5)));
        settings.put(QueueSettings.MAX_LOCKS, Long.toString(random.between(100, 4096)));
        settings.put(QueueSettings.BACKOFF_MS, Long.toString(random.between(1, 1000) - 1));
        settings.put(QueueSettings.DELAYS, Boolean.toString(random.chance(0.3)));
        settings.put(QueueSettings.ISOLATION, queues.isEmpty() ? "read_committed" : "read_uncommitted");
        Topic target = random.oneOf(cluster.partitions()).topic();
        if (target.number() != partition.topic().number()) {
            settings.put(QueueSettings.DEAD_LETTER_TOPIC, target.name());
        }
        return new QueueHistory(partition, "queue" + queues.size(), settings);
    }

    /** Does what front ends and a coordinator would, for as long as a queue has work. */
    private void tend() {
        isTending = queues.stream().anyMatch(QueueHistory::hasWork);
        if (!isTending) {
            return;
        }
        world.after(400 * World.MILLI, this::tend);
        attachHosts();
        if (random.oneOf(cluster.nodes()).process() instanceof NodeProcess process) {
            queues.stream().filter(QueueHistory::hasWork).forEach(queue -> coordinate(queue, process));
        }
        workers.forEach(SimulatedWorker::keepWorking);
    }

    void attachHosts() {
        for (SimulatedNode node : cluster.nodes()) {
            if (node.process() instanceof NodeProcess process && hosted.add(process)) {
                process.broker.service(QueueDesk.class).attach(new Host(process));
            }
        }
    }

    private void coordinate(QueueHistory queue, NodeProcess via) {
        if (!queue.isConfigured()) {
            var _ = via.broker.administer(
                    List.of(new AdminCommand.ConfigureGroup(queue.group, TenantId.NONE, queue.values, List.of())),
                    2000);
            return;
        }
        if (queue.latestParked() > 0 && queue.isUnderLoad() && random.chance(0.3)) {
            queue.mayBeRedriven = true;
            var redrive = new QueueOrder(queue.partition.id(), QueueOrder.Verb.REDRIVE, random.nextInt(3));
            var _ = via.broker.service(QueueDesk.class).order(queue.group, 0, List.of(redrive));
        }
        // The reset is also repeated long afterwards, as a message that was held up would be.
        boolean resets = !queue.isStarted || (queue.isUnderLoad() && random.chance(0.1));
        var order = new QueueOrder(queue.partition.id(), resets ? QueueOrder.Verb.RESET : QueueOrder.Verb.DESCRIBE, 0);
        var _ = via.broker
                .service(QueueDesk.class)
                .order(queue.group, 1, List.of(order))
                .thenAccept(statuses -> statuses.values().forEach(resets ? queue::onReset : queue::onStatus));
    }

    @Override
    public void stop() {
        queues.forEach(QueueHistory::close);
    }

    @Override
    public Optional<String> unfinished() {
        if (!isTending) {
            tend();
        }
        return queues.stream()
                .filter(QueueHistory::hasWork)
                .map(QueueHistory::describe)
                .findFirst();
    }

    @Override
    public Optional<String> backlog() {
        if (!queues.isEmpty()) {
            attachHosts();
        }
        return Optional.empty();
    }

    private final class Host implements QueueHost {
        private final NodeProcess process;

        Host(NodeProcess process) {
            this.process = process;
        }

        @Override
        public long wallMillis() {
            return world.now() / World.MILLI;
        }

        @Override
        public Executor parser() {
            return process.maintenance();
        }

        /** A cleaned batch doesn't show its messages' own timestamps. Its empty offsets are taken for messages too. */
        @Override
        public Timestamps timestampsOf(String tenant, long partitionId, List<BatchBytes> batches, long fromOffset) {
            SimulatedPartition partition = cluster.partition(partitionId);
            var timestamps = new Timestamps();
            for (BatchBytes batch : batches) {
                offsetsOf(batch)
                        .forEach(offset -> timestamps.add(
                                offset, partition.keepsPromises() ? QueueHistory.timestampOf(partition, offset) : 0));
            }
            return timestamps;
        }

        private static LongStream offsetsOf(BatchBytes batch) {
            return LongStream.range(batch.baseOffset(), batch.baseOffset() + batch.recordCount());
        }

        @Override
        public QueueHost.Letters deadLettersOf(
                List<BatchBytes> batches, List<Range> dying, Aborts aborts, QueueHost.Postmark postmark) {
            List<Long> offsets = batches.stream()
                    .flatMapToLong(Host::offsetsOf)
                    .filter(offset -> dying.stream().anyMatch(range -> range.from() <= offset && offset < range.to()))
                    .boxed()
                    .toList();
            SimulatedPartition target = cluster.partition(postmark.target().partitionId(postmark.targetPartition()));
            Attempt letters = target.attemptVia(process, Attempt.Content.plain("dead letters"));
            queues.stream()
                    .filter(queue -> queue.group.equals(postmark.group()))
                    .forEach(queue -> queue.onDeadLetters(offsets, letters));
            letterWatchers.getOrDefault(postmark.group(), (_, _) -> {}).accept(offsets, letters);
            return new QueueHost.Letters(
                    new BatchBytes(letters.toBatch()),
                    offsets.stream()
                            .map(offset -> Range.finished(offset, offset + 1, Fate.DEAD_LETTERED))
                            .toList(),
                    batches.getLast().baseOffset() + batches.getLast().recordCount());
        }

        @Override
        public void charge(String tenant, long readBytes, long writtenBytes) {}

        @Override
        public int readDebtMillis(String tenant) {
            return debtMillis(tenant);
        }

        @Override
        public int debtMillis(String tenant) {
            return 0;
        }
    }
}
