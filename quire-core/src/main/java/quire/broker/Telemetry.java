package quire.broker;

import java.util.ArrayDeque;
import java.util.Arrays;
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
    private long takeoverNanos;
    private long ackMicros;
    private final long[] ackLatency = new long[26];
    private final ArrayDeque<Map.Entry<Long, String>> events = new ArrayDeque<>();
    private final Map<String, Long> sampledBytes = new HashMap<>();
    private List<TenantLoad> busiest = List.of();
    private Commits reported = new Commits(0, 0);
    private long tick;

    void acknowledged(Write write, long nowNanos) {
        long samples = (bytes + write.batch().length) / SAMPLE_BYTES - bytes / SAMPLE_BYTES;
        if (samples > 0) {
            sampledBytes.merge(write.topic().tenant(), samples * SAMPLE_BYTES, Long::sum);
        }
        batches++;
        messages += Batches.recordCount(write.batch());
        bytes += write.batch().length;
        long micros = Math.max(0, nowNanos - write.arrivedNanos()) / 1000;
        ackMicros += micros;
        ackLatency[Math.min(ackLatency.length - 1, Long.SIZE - Long.numberOfLeadingZeros(micros))]++;
    }

    /** Those since the last call. */
    Commits takeCommits() {
        Commits before = reported;
        reported = new Commits(batches, ackMicros);
        return new Commits(batches - before.batches(), ackMicros - before.micros());
    }

    void tookOver(long nanos) {
        takeovers++;
        takeoverNanos += nanos;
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

    void note(String text, long nowNanos) {
        LOG.info(text);
        events.add(Map.entry(nowNanos, text));
        if (events.size() > EVENTS_KEPT) {
            events.remove();
        }
    }

    void tick() {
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
                takeoverNanos / 1_000_000,
                inSyncChanges,
                replicationMessages,
                copiedBytes,
                metadataCommits,
                metadataBytes,
                ackMicros,
                Arrays.stream(ackLatency).boxed().toList());
    }

    List<TenantLoad> busiestTenants() {
        return busiest;
    }

    List<Event> events(long nowNanos) {
        return events.stream()
                .map(event -> new Event((nowNanos - event.getKey()) / 1_000_000, event.getValue()))
                .toList();
    }
}
