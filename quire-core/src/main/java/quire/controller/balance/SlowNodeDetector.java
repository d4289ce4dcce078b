package quire.controller.balance;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.IntPredicate;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import quire.controller.membership.FailureDetector;
import quire.model.JournalRow;
import quire.model.Topology;
import quire.protocol.ControlMessage.Ping;
import quire.protocol.NodeReport;
import quire.protocol.NodeReport.Commits;
import quire.protocol.NodeReport.Delay;

/**
 * Finds the nodes that can't carry a full share, whether for want of CPU, disk or network, and says how much they should.
 *
 * <p>As a follower, a node is judged against the other follower of the same entries. A slow leader, a heavy journal or
 * a cluster that is saturated throughout delays both alike, and so shows nothing. As a leader it is judged against the
 * median, which finds a hot journal that gets less than it wants, and so looks lighter than it is. But that may be a
 * follower's fault, so it earns only the first step.
 *
 * <p>Relief comes in steps while it stays late. It is taken back far more slowly, since a node that has been
 * relieved always looks well.
 */
final class SlowNodeDetector {
    private static final Logger LOG = LoggerFactory.getLogger(SlowNodeDetector.class);

    /** The parts of a full share that a node is to lead and to hold. */
    private record Relief(double leads, double holds) {}

    /**
     * Leadership goes first: it is most of a journal's work, and moving it copies nothing. Heavy replicas follow soon,
     * since a hot journal commits no faster than its slowest follower.
     */
    private static final List<Relief> STEPS =
            List.of(new Relief(1, 1), new Relief(0.5, 1), new Relief(0.15, 0.6), new Relief(0.15, 0.4));

    /** The rest must carry what is shed, so only this part of the nodes is relieved at once. */
    private static final double MOST_RELIEVED = 1 / 3.0;

    /** Less, so that there is room left for nodes that are slow themselves. */
    private static final double MOST_RELIEVED_AS_LEADERS = 0.2;

    /** If the median node's writes wait this long, none has room to take more. */
    private static final double SATURATED_MICROS = 150_000;

    private static final int LEAST_SAMPLES = 3;

    /** A process that has just started is slow, and has catching up to do. */
    private static final int WARM_UP_SECONDS = 45;

    private static final int FIRST_RECOVERY_SECONDS = 600;
    private static final int LONGEST_RECOVERY_SECONDS = 6 * 3600;

    private static final class NodeLatencies {
        final int node;
        final RelativeLatency asFollower = new RelativeLatency();
        final RelativeLatency asLeader = new RelativeLatency();
        int step;
        int onTimeSeconds;
        int recoverySeconds = FIRST_RECOVERY_SECONDS;
        boolean lastStepWasBack;

        NodeLatencies(int node, int step) {
            this.node = node;
            this.step = step;
        }
    }

    private final FailureDetector detector;
    private final Map<Integer, NodeLatencies> latenciesByNode = new TreeMap<>();
    private final Map<Integer, Delay> delays = new HashMap<>();
    private final Map<Integer, Commits> commits = new HashMap<>();

    SlowNodeDetector(FailureDetector detector) {
        this.detector = detector;
    }

    void report(int node, NodeReport report) {
        latenciesByNode.computeIfAbsent(
                node, _ -> new NodeLatencies(node, Math.clamp(report.relief(), 0, STEPS.size() - 1)));
        report.delays().forEach(delay -> delays.merge(delay.node(), delay, Delay::plus));
        commits.merge(node, report.commits(), Commits::plus);
    }

    /**
     * Called once a second.
     *
     * @param overloaded the nodes that lead a journal which is known to be too much for others too
     */
    void review(Topology topology, IntPredicate overloaded) {
        latenciesByNode.keySet().retainAll(topology.nodes().keySet());
        delays.values().removeIf(delay -> delay.entries() < LEAST_SAMPLES);
        commits.values().removeIf(some -> some.batches() < LEAST_SAMPLES);
        double[] means = commits.values().stream()
                .mapToDouble(Commits::meanMicros)
                .sorted()
                .toArray();
        // A late follower delays its leaders' commits too, so they are judged only once it has been seen to.
        boolean followersFirst = latenciesByNode.values().stream()
                .anyMatch(latencies -> latencies.asFollower.isLate() && mayStep(latencies, overloaded));
        for (NodeLatencies latencies : latenciesByNode.values()) {
            if (isExcused(latencies.node, topology)) {
                latencies.asFollower.forget();
                latencies.asLeader.forget();
                continue;
            }
            if (delays.get(latencies.node) instanceof Delay delay) {
                judgeAsFollower(latencies, delay, overloaded);
            }
            if (!followersFirst && commits.get(latencies.node) instanceof Commits own) {
                judgeAsLeader(latencies, own.meanMicros(), means[means.length / 2]);
            }
        }
        delays.clear();
        commits.clear();
    }

    private boolean isExcused(int id, Topology topology) {
        return !topology.takesWork(id)
                || detector.startedWithin(id, WARM_UP_SECONDS)
                || topology.journals().stream().anyMatch(row -> hasPassingWork(id, row));
    }

    /** Leading for an absent node, or copying a journal. */
    private static boolean hasPassingWork(int id, JournalRow row) {
        return (row.leader() == id && row.preferredLeader() != id) || (row.isMoving() && row.newcomer() == id);
    }

    private void judgeAsFollower(NodeLatencies latencies, Delay delay, IntPredicate overloaded) {
        boolean lasting = latencies.asFollower.observe(
                (double) delay.micros() / delay.entries(), (double) delay.rivalMicros() / delay.entries());
        if (lasting && mayStep(latencies, overloaded)) {
            step(latencies, 1, "keeps acknowledging late as a follower, " + latencies.asFollower);
        } else if (latencies.asFollower.isLate()) {
            latencies.onTimeSeconds = 0;
        } else if (latencies.step > 0
                && latencies.asFollower.isOnTime()
                && ++latencies.onTimeSeconds >= latencies.recoverySeconds) {
            step(latencies, -1, "has kept up for " + latencies.recoverySeconds + " s");
        }
    }

    private void judgeAsLeader(NodeLatencies latencies, double micros, double medianMicros) {
        if (medianMicros > SATURATED_MICROS) {
            latencies.asLeader.forget();
        } else if (latencies.asLeader.observe(micros, medianMicros)) {
            if (latencies.step == 1) {
                latencies.onTimeSeconds = 0;
            } else if (latencies.step == 0 && mayRelieveAnother(MOST_RELIEVED_AS_LEADERS)) {
                step(latencies, 1, "keeps committing late as a leader, " + latencies.asLeader);
            }
        }
    }

    private boolean mayStep(NodeLatencies latencies, IntPredicate overloaded) {
        return latencies.step == 0
                ? mayRelieveAnother(MOST_RELIEVED)
                : latencies.step < STEPS.size() - 1 && !overloaded.test(latencies.node);
    }

    private boolean mayRelieveAnother(double part) {
        long relieved = latenciesByNode.values().stream()
                .filter(other -> other.step > 0)
                .count();
        return relieved < Math.max(1, (int) (part * latenciesByNode.size()));
    }

    private static void step(NodeLatencies latencies, int by, String reason) {
        if (by > 0 && latencies.lastStepWasBack) {
            latencies.recoverySeconds = Math.min(4 * latencies.recoverySeconds, LONGEST_RECOVERY_SECONDS);
        }
        latencies.step += by;
        latencies.lastStepWasBack = by < 0;
        latencies.onTimeSeconds = 0;
        LOG.info(
                "Node {} {}. Its share is now {}% of leadership and {}% of replicas' load",
                latencies.node,
                reason,
                Math.round(100 * STEPS.get(latencies.step).leads()),
                Math.round(100 * STEPS.get(latencies.step).holds()));
    }

    /** For the node to remember. */
    int relief(int node) {
        return latenciesByNode.get(node) instanceof NodeLatencies latencies ? latencies.step : Ping.RELIEF_UNKNOWN;
    }

    boolean isRelieved(int node) {
        return relief(node) > 0;
    }

    /** At the first step a node keeps its heaviest journal, which may need nothing but the node to itself. */
    boolean keepsHeaviest(int node) {
        return relief(node) == 1;
    }

    /** The part of a full share that the node is to lead. */
    double leadShare(int node) {
        return STEPS.get(Math.max(0, relief(node))).leads();
    }

    /** Likewise, of replicas. */
    double holdShare(int node) {
        return STEPS.get(Math.max(0, relief(node))).holds();
    }
}
