package quire.broker;

import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import quire.broker.BrokerStatus.Counters;
import quire.broker.BrokerStatus.Event;
import quire.broker.BrokerStatus.TenantLoad;
import quire.controller.NodeReport.Commits;
import quire.model.Batches;
import quire.model.Histogram;
import quire.model.JournalRow;
import quire.model.NodeInfo;
import quire.model.Ticks;
import quire.model.Topology;

/** What the engine counts for operators. Plain fields, since only its thread touches them. */
final class Telemetry {
    private static final Logger LOG = LoggerFactory.getLogger(Telemetry.class);
    private static final int EVENTS_KEPT = 100;
    private static final int BUSIEST_KEPT = 10;
    private static final int SAMPLE_SECONDS = 2;

    /** Tenants are charged only each time this many bytes have passed, which finds the busy ones at little cost. */
    private static final int SAMPLE_BYTES = 8 << 10;

    private record Noted(long atNanos, String text, boolean own) {}

    long refusals;
    long inSyncChanges;
    long replicationMessages;
    long copiedBytes;
    long metadataCommits;
    long metadataBytes;
    private long batches;
    private long messages;
    private long bytes;
    private long takeovers;
    private final Histogram.Recorder ackLatency = new Histogram.Recorder();
    private final FailoverTimer failovers;
    private final ArrayDeque<Noted> events = new ArrayDeque<>();
    private final Map<String, Long> sampledBytes = new HashMap<>();
    private List<TenantLoad> busiest = List.of();
    private Commits reported = new Commits(0, 0);
    private long tick;

    Telemetry(int self) {
        this.failovers = new FailoverTimer(self);
    }

    FailoverTimer failovers() {
        return failovers;
    }

    void acknowledged(Write write, long nowNanos) {
        long samples = (bytes + write.batch().length) / SAMPLE_BYTES - bytes / SAMPLE_BYTES;
        if (samples > 0) {
            sampledBytes.merge(write.topic().tenant(), samples * SAMPLE_BYTES, Long::sum);
        }
        batches++;
        messages += Batches.recordCount(write.batch());
        bytes += write.batch().length;
        ackLatency.record(nowNanos - write.arrivedNanos());
    }

    /** Those since the last call. */
    Commits takeCommits() {
        Commits before = reported;
        reported = new Commits(batches, ackLatency.sumMicros());
        return new Commits(batches - before.batches(), reported.micros() - before.micros());
    }

    void tookOver(int journal, long nowNanos) {
        takeovers++;
        failovers.onServing(journal, nowNanos);
    }

    /** One line for each node that came or went, and one for all the leaders that changed. */
    void describe(Topology before, Topology after, long nowNanos) {
        for (NodeInfo node : after.nodes().values()) {
            NodeInfo was = before.node(node.id());
            if (was == null || !was.member().equals(node.member())) {
                note("Node " + node.id() + (was == null ? " joined" : " restarted"), nowNanos);
            } else if (was.liveness() != node.liveness()) {
                note(
                        "Node " + node.id()
                                + switch (node.liveness()) {
                                    case LIVE -> " is back";
                                    case STOPPING -> " is stopping";
                                    case FENCED -> " is down";
                                },
                        nowNanos);
            }
        }
        List<String> moved = before.journals().stream()
                .filter(row -> after.journal(row.id()).leader() != row.leader())
                .map(row -> {
                    JournalRow now = after.journal(row.id());
                    return row.id() + " to " + (now.hasLeader() ? "node " + now.leader() : "nobody");
                })
                .toList();
        if (!moved.isEmpty()) {
            note(
                    "Leadership of " + moved.size() + (moved.size() == 1 ? " journal" : " journals") + " moved: "
                            + String.join(", ", moved.subList(0, Math.min(4, moved.size())))
                            + (moved.size() > 4 ? ", ..." : ""),
                    nowNanos);
        }
    }

    /** Something that only this node knows. */
    void noteOwn(String text, long nowNanos) {
        keep(new Noted(nowNanos, text, true));
    }

    private void note(String text, long nowNanos) {
        keep(new Noted(nowNanos, text, false));
    }

    private void keep(Noted event) {
        LOG.info(event.text());
        events.add(event);
        if (events.size() > EVENTS_KEPT) {
            events.remove();
        }
    }

    void tick(long nowNanos) {
        failovers.tell(text -> noteOwn(text, nowNanos));
        if (++tick % (SAMPLE_SECONDS * Ticks.PER_SECOND) == 0) {
            busiest = sampledBytes.entrySet().stream()
                    .sorted(Map.Entry.<String, Long>comparingByValue().reversed())
                    .limit(BUSIEST_KEPT)
                    .map(entry -> new TenantLoad(entry.getKey(), entry.getValue() / SAMPLE_SECONDS))
                    .toList();
            sampledBytes.clear();
        }
    }

    Counters counters() {
        return new Counters(
                batches,
                messages,
                bytes,
                refusals,
                takeovers,
                inSyncChanges,
                replicationMessages,
                copiedBytes,
                metadataCommits,
                metadataBytes,
                ackLatency.snapshot(),
                failovers.durations());
    }

    List<TenantLoad> busiestTenants() {
        return busiest;
    }

    List<Event> events(long nowNanos) {
        return events.stream()
                .map(event -> new Event((nowNanos - event.atNanos()) / 1_000_000, event.text(), event.own()))
                .toList();
    }
}
