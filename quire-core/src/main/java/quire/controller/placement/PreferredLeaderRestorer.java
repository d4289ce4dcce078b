package quire.controller.placement;

import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.IntPredicate;
import java.util.function.ToDoubleFunction;
import java.util.stream.Collectors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import quire.controller.commit.PendingCommit;
import quire.controller.membership.FailureDetector;
import quire.model.metadata.JournalKind;
import quire.model.metadata.JournalRow;
import quire.model.metadata.NodeHealth;
import quire.model.metadata.NodeInfo;
import quire.model.metadata.Topology;
import quire.protocol.ControlMessage.Yield;
import quire.protocol.NodeReport;

/**
 * Hands each journal to its {@linkplain JournalRow#preferredLeader preferred leader} whenever that node can take it. So a
 * node that restarts gets back just the journals that it led, and no other journal is touched.
 */
final class PreferredLeaderRestorer {
    private static final Logger LOG = LoggerFactory.getLogger(PreferredLeaderRestorer.class);

    /** A journal whose preferred leader can't lead it for this long settles where it is. */
    private static final int PATIENCE_SECONDS = 300;

    /** After a failure, clients send what they have saved up, and measured loads mislead. */
    private static final int AFTERMATH_SECONDS = 20;

    private final FailureDetector detector;
    private final ToDoubleFunction<JournalRow> weights;
    private final Int2IntOpenHashMap secondsWaited = new Int2IntOpenHashMap();
    private final HandoverThrottle throttle;
    private int calmSeconds = AFTERMATH_SECONDS;

    PreferredLeaderRestorer(FailureDetector detector, ToDoubleFunction<JournalRow> weights, IntPredicate keepsUp) {
        this.throttle = new HandoverThrottle(keepsUp);
        this.detector = detector;
        this.weights = weights;
    }

    void report(int node, NodeReport report) {
        throttle.report(node, report.copiedBytes(), report.loads());
    }

    /** Whether no journal has lately been kept from its preferred leader. Until then, an imbalance may pass by itself. */
    boolean isCalm() {
        return calmSeconds >= AFTERMATH_SECONDS;
    }

    /** Called once a second. */
    void review(PendingCommit pending) {
        calmSeconds = Math.min(calmSeconds + 1, AFTERMATH_SECONDS);
        for (JournalRow row : pending.journals()) {
            if (!row.awaitsPreferredLeader() || canRestore(row, pending.topology())) {
                secondsWaited.remove(row.id());
            } else if (secondsWaited.addTo(row.id(), 1) < PATIENCE_SECONDS) {
                calmSeconds = 0;
            } else if (row.hasLeader() && row.leaving() == JournalRow.NOBODY) {
                LOG.info(
                        "Journal {} stays with node {}: node {} has been unable to lead it for {} s",
                        row.id(),
                        row.leader(),
                        row.preferredLeader(),
                        PATIENCE_SECONDS);
                pending.put(row.withPreferredLeader(row.leader()));
            }
        }
    }

    /**
     * A second's handovers. Hot journals go first: they are most of what other nodes carry meanwhile, and their few clients warm
     * up a new process before the quiet tenants log in. Of each kind the lightest go first.
     */
    List<Yield> handovers(Topology topology) {
        List<JournalRow> ready = topology.journals().stream()
                .filter(row -> row.hasLeader() && row.awaitsPreferredLeader() && canRestore(row, topology))
                .sorted(Comparator.comparing((JournalRow row) -> !goesFirst(row, topology))
                        .thenComparingDouble(weights))
                .toList();
        Int2IntOpenHashMap room =
                throttle.admit(ready.stream().map(JournalRow::preferredLeader).collect(Collectors.toSet()), topology);
        List<Yield> yields = new ArrayList<>();
        for (JournalRow row : ready) {
            if (room.addTo(row.preferredLeader(), -throttle.placesOf(row)) > 0) {
                yields.add(new Yield(row.id(), row.epoch(), row.preferredLeader()));
            }
        }
        return yields;
    }

    /** A node that has lately been slow must show with light journals that it no longer is. */
    private static boolean goesFirst(JournalRow row, Topology topology) {
        return row.kind() == JournalKind.HOT
                && topology.node(row.preferredLeader()) instanceof NodeInfo preferred
                && preferred.health() == NodeHealth.HEALTHY;
    }

    /** A node that is still taking on its replicas copies nothing yet, and answers too slowly to lead. */
    private boolean canRestore(JournalRow row, Topology topology) {
        return topology.node(row.preferredLeader()) instanceof NodeInfo preferred
                && detector.isTrusted(preferred)
                && row.inSync().contains(preferred.member())
                && !(detector.isCold(preferred) && topology.isCatchingUp(preferred.id()));
    }
}
