package quire.http;

import io.micrometer.core.instrument.FunctionCounter;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.binder.jvm.JvmMemoryMetrics;
import io.micrometer.core.instrument.binder.system.FileDescriptorMetrics;
import io.micrometer.core.instrument.binder.system.UptimeMetrics;
import io.micrometer.prometheusmetrics.PrometheusConfig;
import io.micrometer.prometheusmetrics.PrometheusMeterRegistry;
import io.prometheus.metrics.model.snapshots.ClassicHistogramBuckets;
import io.prometheus.metrics.model.snapshots.HistogramSnapshot;
import java.lang.management.GarbageCollectorMXBean;
import java.lang.management.ManagementFactory;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.List;
import java.util.Locale;
import quire.broker.BrokerStatus;
import quire.broker.BrokerStatus.Counters;
import quire.broker.BrokerStatus.ReplicaStatus;
import quire.kafka.KafkaStats;
import quire.model.ClusterState;
import quire.model.JournalRow;
import quire.model.NodeInfo;
import quire.model.Topology;
import quire.quorum.QuorumStatus;
import quire.storage.Store;
import quire.storage.StoreStats;

/**
 * One scrape of {@code /metrics}. Each has a registry of its own, filled from a report: the engine keeps plain counters,
 * and the series of a journal or tenant that has gone away simply aren't there. No series is about a partition.
 */
final class Metrics {
    /** Buckets double, and the first ends at 2^7 microseconds. */
    private static final int FIRST_BUCKET = 7;

    private static final int LAST_BUCKET = 24;

    private final PrometheusMeterRegistry registry = new PrometheusMeterRegistry(PrometheusConfig.DEFAULT);

    private Metrics() {}

    static Response scrape(NodeReport report, KafkaStats clients, ClusterState cluster) {
        var metrics = new Metrics();
        try {
            metrics.node(report);
            metrics.clients(clients);
            metrics.traffic(report.engine());
            metrics.acknowledgements(report.engine().counters());
            metrics.replication(report.engine().counters());
            report.engine().replicas().forEach(replica -> metrics.journal(replica, cluster));
            metrics.storage(report.storage());
            metrics.cluster(cluster);
            metrics.process();
            return new Response(
                    Response.OK,
                    "text/plain; version=0.0.4; charset=utf-8",
                    metrics.registry.scrape().getBytes(StandardCharsets.UTF_8));
        } finally {
            metrics.registry.close();
        }
    }

    private void node(NodeReport report) {
        flag("quire.node.ready", report.notReady().isEmpty(), "1 if /health/ready says so.");
        flag("quire.disk.full", report.engine().space() == Store.Space.FULL, "1 while it refuses writes for that.");
        gauge("quire.node.id", report.id(), "The node's id.");
        QuorumStatus quorum = report.quorum();
        if (quorum != null) {
            flag("quire.controller.may.vote", quorum.mayVote(), "1 once this controller has caught up.");
            flag("quire.controller.leading", report.leadsQuorum(), "1 if this controller leads the others.");
            gauge("quire.controller.term", quorum.term(), "Rises with each election among the controllers.");
        }
    }

    private void clients(KafkaStats clients) {
        gauge("quire.client.connections", clients.connections(), "Open connections from Kafka clients.");
        gauge("quire.client.paused.connections", clients.pausedConnections(), "Waiting for memory that others hold.");
        counter("quire.client.dropped.connections", clients.droppedConnections(), "Closed for bad input or silence.");
        gauge("quire.client.parked.fetches", clients.parkedFetches(), "Long polls waiting for messages.");
        counter("quire.client.requests", clients.requests(), "Requests started.");
        counter("quire.client.throttled.replies", clients.throttledReplies(), "Sent to tenants over a rate quota.");
        String moved = "Moved over clients' connections.";
        counter("quire.client.bytes", clients.bytesIn(), moved, "direction", "in");
        counter("quire.client.bytes", clients.bytesOut(), moved, "direction", "out");
        String held = "Memory charged for requests being served and replies being sent.";
        gauge("quire.client.held.bytes", clients.heldRequestBytes(), held, "purpose", "requests");
        gauge("quire.client.held.bytes", clients.heldReplyBytes(), held, "purpose", "replies");
    }

    private void traffic(BrokerStatus engine) {
        Counters counters = engine.counters();
        counter("quire.appended.messages", counters.messages(), "Messages acknowledged by this node.");
        counter("quire.appended.batches", counters.batches(), "Batches acknowledged by this node.");
        counter("quire.appended.bytes", counters.bytes(), "Bytes acknowledged by this node.");
        counter("quire.refused.batches", counters.refusals(), "Batches that this node refused or couldn't commit.");
        engine.busiestTenants()
                .forEach(load -> gauge(
                        "quire.tenant.write.bytes.per.second",
                        load.bytesPerSecond(),
                        "Recent writes of this node's few busiest tenants.",
                        "tenant",
                        load.tenant()));
    }

    /** Micrometer can't take a histogram that was counted elsewhere, so this goes to the registry beneath it. */
    private void acknowledgements(Counters counters) {
        List<Long> counts = counters.ackLatency();
        var buckets = ClassicHistogramBuckets.builder();
        long pending = 0;
        for (int power = 0; power < counts.size(); power++) {
            pending += counts.get(power);
            if (power >= FIRST_BUCKET && power <= LAST_BUCKET) {
                buckets.bucket((1L << power) / 1e6, pending);
                pending = 0;
            }
        }
        HistogramSnapshot histogram = HistogramSnapshot.builder()
                .name("quire_ack_latency_seconds")
                .help("From a batch's arrival to its being flushed on every in-sync replica.")
                .dataPoint(HistogramSnapshot.HistogramDataPointSnapshot.builder()
                        .classicHistogramBuckets(buckets.bucket(Double.POSITIVE_INFINITY, pending)
                                .build())
                        .sum(counters.ackMicros() / 1e6)
                        .build())
                .build();
        registry.getPrometheusRegistry().register(() -> histogram);
    }

    private void replication(Counters counters) {
        counter("quire.takeovers", counters.takeovers(), "Times that this node became a journal's leader.");
        counter("quire.takeover.seconds", counters.takeoverMillis() / 1e3, "Time from being elected to serving.");
        counter("quire.in.sync.changes", counters.inSyncChanges(), "Changes to the in-sync sets of its journals.");
        counter("quire.replication.messages", counters.replicationMessages(), "Sent to other nodes.");
        counter("quire.copied.bytes", counters.copiedBytes(), "Copied for replicas too far behind to follow.");
        counter("quire.metadata.commits", counters.metadataCommits(), "Controller commits applied here.");
        counter("quire.metadata.bytes", counters.metadataBytes(), "The size of those commits.");
    }

    private void journal(ReplicaStatus replica, ClusterState cluster) {
        String[] id = {"journal", Integer.toString(replica.journal())};
        boolean leads = replica.role() == BrokerStatus.Role.LEADER;
        flag("quire.journal.leading", leads, "1 if this node leads the journal.", id);
        flag("quire.journal.waiting", !replica.waitingFor().isEmpty(), "1 if it takes no writes.", id);
        gauge("quire.journal.epoch", replica.epoch(), "Rises when its leader changes.", id);
        if (leads) {
            counter("quire.journal.entries", replica.committedEnd(), "Entries ever committed; from its leader.", id);
            gauge("quire.journal.lag.entries", replica.lagEntries(), "How far its slowest follower is behind.", id);
            gauge("quire.journal.partitions", cluster.catalog().partitionsIn(replica.journal()), "Placed in it.", id);
        }
    }

    private void storage(StoreStats store) {
        counter("quire.flushes", store.flushes(), "Flushes of the node's log.");
        counter("quire.flush.seconds", store.flushNanos() / 1e9, "Time that those took.");
        String written = "Written to disk: to the log, by splitting and merging, and to indexes and checkpoints.";
        counter("quire.disk.written.bytes", store.logBytes(), written, "purpose", "log");
        counter("quire.disk.written.bytes", store.splitBytes(), written, "purpose", "split");
        counter("quire.disk.written.bytes", store.indexBytes(), written, "purpose", "index");
        counter("quire.disk.read.bytes", store.readBytes(), "Read from disk.");
        counter("quire.damaged.ranges", store.damagedRanges(), "Stretches of data that failed their checksum.");
        gauge("quire.disk.used.bytes", store.usedBytes(), "Taken by this node's data.");
        gauge("quire.disk.free.bytes", store.freeBytes(), "Left on its file system.");
        gauge("quire.disk.files", store.files(), "Files that hold its data.");
        gauge("quire.recovery.seconds", store.recoveryMillis() / 1e3, "How long opening its data took.");
    }

    private void cluster(ClusterState cluster) {
        Topology topology = cluster.topology();
        gauge("quire.cluster.topics", cluster.catalog().topics().size(), "Topics in the cluster.");
        gauge("quire.cluster.partitions", cluster.catalog().partitionCount(), "Partitions in the cluster.");
        for (NodeInfo.Liveness liveness : NodeInfo.Liveness.values()) {
            long nodes = topology.nodes().values().stream()
                    .filter(node -> node.liveness() == liveness)
                    .count();
            gauge("quire.cluster.nodes", nodes, "As the controller last said.", "liveness", lower(liveness));
        }
        for (ClusterReport.Health health : ClusterReport.Health.values()) {
            long journals = topology.journals().stream()
                    .filter(row -> healthOf(row, topology) == health)
                    .count();
            gauge("quire.cluster.journals", journals, "As the controller last said.", "health", lower(health));
        }
    }

    private static ClusterReport.Health healthOf(JournalRow row, Topology topology) {
        int copies = topology.inSyncNodes(row).size();
        if (!row.hasLeader() || copies < JournalRow.MIN_COPIES) {
            return ClusterReport.Health.UNAVAILABLE;
        }
        return copies < JournalRow.COPIES ? ClusterReport.Health.DEGRADED : ClusterReport.Health.HEALTHY;
    }

    private void process() {
        new JvmMemoryMetrics().bindTo(registry);
        new FileDescriptorMetrics().bindTo(registry);
        new UptimeMetrics().bindTo(registry);
        Duration cpu = ProcessHandle.current().info().totalCpuDuration().orElse(Duration.ZERO);
        counter("process.cpu.seconds", cpu.toMillis() / 1e3, "Processor time used.");
        gauge("jvm.threads.live", ManagementFactory.getThreadMXBean().getThreadCount(), "Platform threads.");
        for (GarbageCollectorMXBean collector : ManagementFactory.getGarbageCollectorMXBeans()) {
            counter(
                    "jvm.gc.seconds",
                    collector.getCollectionTime() / 1e3,
                    "Time collecting.",
                    "gc",
                    collector.getName());
        }
    }

    private void flag(String name, boolean value, String help, String... tags) {
        gauge(name, value ? 1 : 0, help, tags);
    }

    private void gauge(String name, double value, String help, String... tags) {
        Gauge.builder(name, () -> value).description(help).tags(tags).register(registry);
    }

    private void counter(String name, double total, String help, String... tags) {
        FunctionCounter.builder(name, this, _ -> total)
                .description(help)
                .tags(tags)
                .register(registry);
    }

    private static String lower(Enum<?> constant) {
        return constant.name().toLowerCase(Locale.ROOT);
    }
}
