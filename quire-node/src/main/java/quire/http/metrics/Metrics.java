package quire.http.metrics;

import io.micrometer.core.instrument.binder.jvm.JvmMemoryMetrics;
import io.micrometer.core.instrument.binder.system.FileDescriptorMetrics;
import io.micrometer.core.instrument.binder.system.UptimeMetrics;
import java.lang.management.GarbageCollectorMXBean;
import java.lang.management.ManagementFactory;
import java.time.Duration;
import java.time.Instant;
import java.util.Collections;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.stream.Collectors;
import quire.broker.BrokerStatus;
import quire.broker.BrokerStatus.Counters;
import quire.broker.BrokerStatus.ReplicaStatus;
import quire.feature.compaction.Cleaner;
import quire.feature.queues.QueueCounters;
import quire.feature.queues.QueueService;
import quire.flow.BackgroundBudget;
import quire.flow.Work;
import quire.flow.WriteWaits;
import quire.groups.limits.GroupStats;
import quire.http.NodeView;
import quire.http.Response;
import quire.http.admin.BucketRoutes;
import quire.http.inventory.Inventory;
import quire.http.inventory.SharedAnswer;
import quire.http.report.ClusterReport;
import quire.http.report.NodeStatusReport;
import quire.kafka.KafkaStats;
import quire.model.metadata.ClusterState;
import quire.model.metadata.JournalRow;
import quire.model.metadata.NodeCondition;
import quire.model.metadata.NodeHealth;
import quire.model.metadata.NodeInfo;
import quire.model.metadata.Topology;
import quire.quorum.QuorumStatus;
import quire.security.SecurityFolder;
import quire.security.Tls;
import quire.spi.BudgetService;
import quire.storage.Store;
import quire.storage.StoreStats;

/** What {@code /metrics} says: by node and by journal, and for the few busiest tenants and partitions. */
public final class Metrics {
    private final Scrape out = new Scrape();

    private Metrics() {}

    public static Response scrape(
            NodeStatusReport report, NodeView node, SharedAnswer<Inventory> inventory, long unsentHttpBytes) {
        ClusterState cluster = node.broker().cluster();
        var metrics = new Metrics();
        metrics.node(report);
        metrics.clients(node.clients(), unsentHttpBytes);
        metrics.groups(node.groups());
        metrics.queues(node.broker().service(QueueService.class).counters());
        metrics.traffic(report.engine());
        BusiestMetrics.write(report, metrics.out);
        metrics.replication(report.engine().counters());
        metrics.moves(report.engine().moves());
        metrics.background(node.broker().service(BudgetService.class).budget());
        metrics.compaction(node.broker().service(Cleaner.class).totals());
        metrics.out.counter("quire.peer.sent.bytes", node.peerSentBytes(), "Sent to other nodes, mostly to replicate.");
        metrics.out.gauge(
                "quire.node.busy.turn.seconds",
                node.busyTurnNanos() / 1e9,
                "The value of `busy.turn.us` in force, in seconds.");
        report.engine().replicas().forEach(replica -> metrics.journal(replica, cluster));
        metrics.storage(report.storage());
        BucketMetrics.write(BucketRoutes.statusOf(node).orElse(null), metrics.out);
        // Zeroes from a starting node would pass for an empty, healthy cluster.
        if (cluster.version() > 0) {
            metrics.cluster(cluster);
            metrics.zones(cluster.topology());
            LagMetrics.write(node, inventory, metrics.out);
            metrics.condition(cluster.topology().conditionOf(report.id()));
            if (cluster.topology().node(report.id()) instanceof NodeInfo own) {
                metrics.health(own);
            }
        }
        if (node.tls() instanceof Tls tls) {
            metrics.security(tls.folder());
        }
        metrics.process();
        return metrics.out.finish();
    }

    private void condition(NodeCondition own) {
        for (NodeCondition each : NodeCondition.values()) {
            out.flag(
                    "quire.node.condition",
                    each == own,
                    "1 for the condition in which the controller finds this node.",
                    "condition",
                    each.name().toLowerCase(Locale.ROOT));
        }
    }

    private void health(NodeInfo own) {
        for (NodeHealth each : NodeHealth.values()) {
            out.flag(
                    "quire.node.health",
                    each == own.health(),
                    "1 for the controller's verdict on this node.",
                    "health",
                    each.name().toLowerCase(Locale.ROOT));
        }
        out.gauge(
                "quire.node.capacity.percent",
                own.strain().capacityPercent(),
                "How much of a sound node's share of hot load this node is given.");
    }

    private void node(NodeStatusReport report) {
        out.flag("quire.node.ready", report.notReady().isEmpty(), "1 if /health/ready says so.");
        out.flag(
                "quire.disk.full",
                report.engine().space() == Store.Space.FULL,
                "1 while the node refuses writes for lack of space.");
        out.gauge("quire.node.id", report.id(), "The node's id.");
        QuorumStatus quorum = report.quorum();
        if (quorum != null) {
            out.flag("quire.controller.may.vote", quorum.mayVote(), "1 once this controller has caught up.");
            out.flag("quire.controller.leading", report.leadsQuorum(), "1 if this controller leads the others.");
            out.gauge("quire.controller.term", quorum.term(), "Rises with each election among the controllers.");
        }
    }

    private void groups(GroupStats groups) {
        out.gauge("quire.groups.memory.bytes", groups.usedBytes(), "The heap that consumer groups take, as estimated.");
        out.gauge(
                "quire.groups.memory.limit.bytes",
                groups.budgetBytes(),
                "The most heap that consumer groups may take.");
        out.gauge("quire.groups.unloaded", groups.unloadedGroups(), "Groups that are loading, or wait for memory.");
    }

    private void queues(QueueCounters queues) {
        out.gauge(
                "quire.queues.active",
                queues.activeQueues.sum(),
                "Queues led here that have workers or dead letters to write.");
        out.gauge("quire.queue.in.flight.messages", queues.inFlight.sum(), "Locked by workers.");
        String said = "Workers' acknowledgements.";
        out.counter("quire.queue.acknowledged.messages", queues.accepted.sum(), said, "type", "accept");
        out.counter("quire.queue.acknowledged.messages", queues.released.sum(), said, "type", "release");
        out.counter("quire.queue.acknowledged.messages", queues.rejected.sum(), said, "type", "reject");
        out.counter(
                "quire.queue.expired.locks", queues.expiredLocks.sum(), "Messages that a worker held for too long.");
        out.counter("quire.queue.dead.letters", queues.deadLettered.sum(), "Messages copied to dead-letter topics.");
        out.counter(
                "quire.queue.dropped.messages",
                queues.dropped.sum(),
                "Messages rejected in groups without a dead-letter topic.");
        out.counter(
                "quire.queue.dead.letter.failures",
                queues.deadLetterFailures.sum(),
                "Dead letters whose write failed, and is tried again.");
    }

    private void clients(KafkaStats clients, long unsentHttpBytes) {
        out.gauge("quire.client.connections", clients.connections(), "Open connections from Kafka clients.");
        out.gauge(
                "quire.client.paused.connections", clients.pausedConnections(), "Waiting for memory that others hold.");
        out.counter(
                "quire.client.dropped.connections", clients.droppedConnections(), "Closed for bad input or silence.");
        out.gauge("quire.client.parked.fetches", clients.parkedFetches(), "Long polls waiting for messages.");
        out.counter("quire.client.requests", clients.requests(), "Requests started.");
        out.counter("quire.client.throttled.replies", clients.throttledReplies(), "Sent to tenants over a rate quota.");
        String moved = "Moved over clients' connections.";
        out.counter("quire.client.bytes", clients.bytesIn(), moved, "direction", "in");
        out.counter("quire.client.bytes", clients.bytesOut(), moved, "direction", "out");
        String held = "Memory charged for requests being served and replies being sent.";
        out.gauge("quire.client.held.bytes", clients.heldRequestBytes(), held, "purpose", "requests");
        out.gauge("quire.client.held.bytes", clients.heldReplyBytes() + unsentHttpBytes, held, "purpose", "replies");
    }

    private void traffic(BrokerStatus engine) {
        Counters counters = engine.counters();
        out.counter("quire.appended.messages", counters.messages(), "Messages acknowledged by this node.");
        out.counter("quire.appended.batches", counters.batches(), "Batches acknowledged by this node.");
        out.counter("quire.appended.bytes", counters.bytes(), "Bytes acknowledged by this node.");
        out.counter("quire.refused.batches", counters.refusals(), "Batches that this node refused or couldn't commit.");
        out.histogram(
                "quire.ack.latency.seconds",
                counters.ackLatency(),
                "From a batch's arrival to its being flushed on every in-sync replica.");
    }

    private void compaction(Cleaner.Totals totals) {
        out.counter(
                "quire.compaction.passes",
                totals.finishedPasses(),
                "Cleanings of compacted partitions that this node finished.");
        out.counter(
                "quire.compaction.failed.passes",
                totals.failedPasses(),
                "Cleanings that were abandoned, as at a failover or a move.");
        out.counter("quire.compaction.read.bytes", totals.readBytes(), "Read for cleanings.");
        out.counter("quire.compaction.written.bytes", totals.writtenBytes(), "Appended to cleaned copies.");
    }

    private void replication(Counters counters) {
        out.counter("quire.takeovers", counters.takeovers(), "Times that this node became a journal's leader.");
        out.histogram(
                "quire.failover.seconds",
                counters.failovers(),
                "From a lost leader's last sign of life to this node's serving its journal.");
        out.counter(
                "quire.in.sync.changes",
                counters.inSyncChanges(),
                "Changes to the in-sync sets of journals that it leads.");
        out.counter("quire.replication.messages", counters.replicationMessages(), "Sent to other nodes.");
        out.counter("quire.copied.bytes", counters.copiedBytes(), "Copied for replicas too far behind to follow.");
        out.counter("quire.metadata.commits", counters.metadataCommits(), "Controller commits applied here.");
        out.counter(
                "quire.metadata.bytes", counters.metadataBytes(), "The size of the controller commits applied here.");
    }

    private void background(BackgroundBudget budget) {
        out.counter(
                "quire.quiet.late.seconds",
                budget.lateSeconds(),
                "Time in which quiet partitions' writes were late on this node.");
        out.counter(
                "quire.held.back.seconds",
                budget.overloadedSeconds(),
                "Time in which it held busy tenants back, since quiet writes were late or a link was full.");
        for (WriteWaits.Cause cause : WriteWaits.Cause.values()) {
            for (boolean isHot : new boolean[] {false, true}) {
                out.counter(
                        "quire.write.wait.seconds",
                        budget.waits().seconds(cause, isHot),
                        "Time in which any write to its hot or its quiet journals waited for that cause.",
                        "cause",
                        cause.name().toLowerCase(Locale.ROOT),
                        "journals",
                        isHot ? "hot" : "quiet");
            }
        }
        for (Work work : Work.values()) {
            out.gauge(
                    "quire.background.allowed.bytes",
                    budget.bytesPerSecond(work),
                    "What that kind of background work may take a second.",
                    "work",
                    work.name().toLowerCase(Locale.ROOT));
        }
    }

    private void moves(BrokerStatus.Moves moves) {
        out.counter("quire.partition.moves", moves.received(), "Partitions moved into journals that this node leads.");
        out.gauge(
                "quire.partition.moves.unfinished",
                moves.unfinished(),
                "Partitions that are moving to this node, and aren't served yet.");
        out.gauge("quire.partition.moves.stuck", moves.stuck(), "Moves that have been unfinished for some seconds.");
    }

    private void journal(ReplicaStatus replica, ClusterState cluster) {
        String[] id = {"journal", Integer.toString(replica.journal())};
        boolean leads = replica.role() == BrokerStatus.Role.LEADER;
        out.flag("quire.journal.leading", leads, "1 if this node leads the journal.", id);
        out.flag("quire.journal.waiting", !replica.waitingFor().isEmpty(), "1 if it takes no writes.", id);
        out.gauge("quire.journal.epoch", replica.epoch(), "Rises when its leader changes.", id);
        if (leads) {
            List<Integer> inSync =
                    cluster.topology().inSyncNodes(cluster.topology().journal(replica.journal()));
            out.counter(
                    "quire.journal.entries", replica.committedEnd(), "Entries ever committed; from its leader.", id);
            out.gauge("quire.journal.lag.entries", replica.lagEntries(), "How far its slowest follower is behind.", id);
            out.gauge("quire.journal.in.sync.replicas", inSync.size(), "Running members of its in-sync set.", id);
            out.gauge(
                    "quire.journal.partitions",
                    cluster.catalog().partitionsIn(replica.journal()),
                    "Partitions in the journal.",
                    id);
        }
    }

    private void storage(StoreStats store) {
        out.histogram("quire.flush.latency.seconds", store.flushLatency(), "Writing and flushing the node's log.");
        String written = "Written to disk: to the log, by splitting and merging, and to indexes and checkpoints.";
        out.counter("quire.disk.written.bytes", store.logBytes(), written, "purpose", "log");
        out.counter("quire.disk.written.bytes", store.rewrittenBytes(), written, "purpose", "split");
        out.counter("quire.disk.written.bytes", store.indexBytes(), written, "purpose", "index");
        out.counter("quire.disk.read.bytes", store.readBytes(), "Read from disk.");
        out.counter("quire.damaged.ranges", store.damagedRanges(), "Stretches of data that failed their checksum.");
        out.gauge("quire.disk.used.bytes", store.usedBytes(), "Taken by this node's data.");
        out.gauge("quire.disk.free.bytes", store.freeBytes(), "Left on its file system.");
        out.gauge("quire.disk.files", store.files(), "Files that hold its data.");
        out.gauge("quire.recovery.seconds", store.recoveryMillis() / 1e3, "How long opening its data took.");
    }

    private void cluster(ClusterState cluster) {
        Topology topology = cluster.topology();
        out.gauge("quire.cluster.topics", cluster.catalog().topics().size(), "Topics in the cluster.");
        out.gauge("quire.cluster.partitions", cluster.catalog().partitionCount(), "Partitions in the cluster.");
        for (NodeInfo.Liveness liveness : NodeInfo.Liveness.values()) {
            long nodes = topology.nodes().values().stream()
                    .filter(node -> node.liveness() == liveness)
                    .count();
            out.gauge("quire.cluster.nodes", nodes, "As the controller last said.", "liveness", lower(liveness));
        }
        for (ClusterReport.Health health : ClusterReport.Health.values()) {
            long journals = topology.journals().stream()
                    .filter(row -> healthOf(row, topology) == health)
                    .count();
            out.gauge("quire.cluster.journals", journals, "As the controller last said.", "health", lower(health));
        }
        Map<Integer, Long> waiting = topology.journals().stream()
                .flatMap(row -> topology.awaitedNodes(row).stream())
                .collect(Collectors.groupingBy(id -> id, Collectors.counting()));
        topology.nodes()
                .keySet()
                .forEach(id -> out.gauge(
                        "quire.cluster.awaited.node.journals",
                        waiting.getOrDefault(id, 0L),
                        "Journals that wait for a node to return, or for `quire node lost`.",
                        "awaited",
                        Integer.toString(id)));
    }

    private void zones(Topology topology) {
        topology.nodes().values().stream()
                .filter(node -> !node.rack().isEmpty() && node.duty() != NodeInfo.Duty.DECOMMISSION)
                .collect(Collectors.groupingBy(
                        NodeInfo::rack, Collectors.filtering(NodeInfo::isRunning, Collectors.counting())))
                .forEach((zone, running) ->
                        out.gauge("quire.zone.running.nodes", running, "By the setting `rack`.", "zone", zone));
        long atRisk = topology.journals().stream()
                .filter(row ->
                        healthOf(row, topology) == ClusterReport.Health.HEALTHY && dependsOnOneZone(row, topology))
                .count();
        out.gauge(
                "quire.zone.dependent.journals",
                atRisk,
                "Journals with all copies in sync that the loss of one zone would stop.");
    }

    private static boolean dependsOnOneZone(JournalRow row, Topology topology) {
        List<String> zones = topology.inSyncNodes(row).stream()
                .map(id -> topology.node(id) instanceof NodeInfo node ? node.rack() : "")
                .toList();
        return zones.stream()
                .anyMatch(zone ->
                        !zone.isEmpty() && zones.size() - Collections.frequency(zones, zone) < JournalRow.MIN_COPIES);
    }

    private static ClusterReport.Health healthOf(JournalRow row, Topology topology) {
        int copies = topology.inSyncNodes(row).size();
        if (!row.hasLeader() || copies < JournalRow.MIN_COPIES) {
            return ClusterReport.Health.UNAVAILABLE;
        }
        return copies < JournalRow.COPIES ? ClusterReport.Health.DEGRADED : ClusterReport.Health.HEALTHY;
    }

    private void security(SecurityFolder folder) {
        folder.expiries()
                .forEach((file, expiry) -> out.gauge(
                        "quire.certificate.expiry.seconds",
                        Duration.between(Instant.now(), expiry).toSeconds(),
                        "Until the certificate in use, or an authority above it, expires.",
                        "file",
                        file));
        out.gauge("quire.security.warnings", folder.warnings().size(), "What `quire status` warns of on this node.");
    }

    private void process() {
        out.bind(new JvmMemoryMetrics());
        out.bind(new FileDescriptorMetrics());
        out.bind(new UptimeMetrics());
        Duration cpu = ProcessHandle.current().info().totalCpuDuration().orElse(Duration.ZERO);
        out.counter("process.cpu.seconds", cpu.toMillis() / 1e3, "Processor time used.");
        out.gauge("jvm.threads.live", ManagementFactory.getThreadMXBean().getThreadCount(), "Platform threads.");
        for (GarbageCollectorMXBean collector : ManagementFactory.getGarbageCollectorMXBeans()) {
            out.counter(
                    "jvm.gc.seconds",
                    collector.getCollectionTime() / 1e3,
                    "Time in garbage collection.",
                    "gc",
                    collector.getName());
        }
    }

    private static String lower(Enum<?> constant) {
        return constant.name().toLowerCase(Locale.ROOT);
    }
}
