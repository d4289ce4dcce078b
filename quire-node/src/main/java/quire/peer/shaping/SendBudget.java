package quire.peer.shaping;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;

/**
 * Shares out what a node may send in bulk. A queue that probes to every node meet is at this node's own way out, and
 * governs one rate for all its flows, so that one can take up another's slack at once. A queue that only one node's
 * probes meet governs only the flows to that node.
 */
final class SendBudget {
    /** Traffic that doesn't give way could otherwise stop a journal, whose followers would be taken for dead. */
    private static final double LONGEST_BACKLOG_NANOS = 800e6;

    private static final long PROBE_NANOS = 2_500_000;
    private static final long RELAXED_PROBE_NANOS = 50_000_000;

    /** One connection's bytes. */
    static final class Flow {
        final int node;
        private final PacingRate rate;
        private long allowedBytes;
        long waitingBytes;

        /** How many of the waiting bytes go now. */
        long grantedBytes;

        private Flow(int node, long nowNanos) {
            this.node = node;
            this.rate = new PacingRate(nowNanos);
        }
    }

    private final PathDelays delays = new PathDelays();
    private final PacingRate sharedRate;
    private final List<Flow> flows = new ArrayList<>();
    private final List<Flow> waiting = new ArrayList<>();
    private long grantedNanos;
    private long probedNanos;
    private boolean wasBacklogged;

    SendBudget(long nowNanos) {
        this.sharedRate = new PacingRate(nowNanos);
        this.grantedNanos = nowNanos;
        this.probedNanos = nowNanos - RELAXED_PROBE_NANOS;
    }

    Flow addFlow(int node, long nowNanos) {
        flows.add(new Flow(node, nowNanos));
        return flows.getLast();
    }

    void removeFlow(Flow flow) {
        flows.remove(flow);
    }

    void onReport(int node, long sentNanos, long arrivedNanos) {
        long queueNanos = delays.record(node, sentNanos, arrivedNanos);
        long elsewhereNanos = delays.leastQueueBeside(node, sentNanos);
        // With nothing to compare it with, it could be either's.
        boolean isAlone = elsewhereNanos == PathDelays.UNKNOWN;
        sharedRate.observe(sentNanos, isAlone ? queueNanos : Math.min(queueNanos, elsewhereNanos), areAllTooNoisy());
        for (Flow flow : flows) {
            if (flow.node == node) {
                flow.rate.observe(sentNanos, queueNanos, elsewhereNanos > QueueDetector.TOLERATED_NANOS);
            }
        }
    }

    /** The least of several noisy delays looks steady, so the shared rate can't tell this for itself. */
    private boolean areAllTooNoisy() {
        return !waiting.isEmpty() && waiting.stream().allMatch(flow -> flow.rate.isTooNoisy());
    }

    /** A process that has started again may have another clock. */
    void forgetDelays(int node) {
        delays.forget(node);
    }

    /** Sets what each flow with bytes waiting is granted. While some are left, call it about once a millisecond. */
    void grant(long nowNanos) {
        waiting.clear();
        for (Flow flow : flows) {
            if (flow.waitingBytes > 0) {
                flow.allowedBytes = Math.min(flow.waitingBytes, flow.rate.refill(nowNanos));
                waiting.add(flow);
            }
        }
        // The modest are served first, so that the rest share equally what they leave.
        waiting.sort(Comparator.comparingLong(flow -> flow.allowedBytes));
        long sharedBytes = sharedRate.refill(nowNanos);
        long leftBytes = sharedBytes;
        double overduePart = wasBacklogged ? Math.min(1, (nowNanos - grantedNanos) / LONGEST_BACKLOG_NANOS) : 0;
        boolean wantedMore = false;
        wasBacklogged = false;
        for (int i = 0; i < waiting.size(); i++) {
            Flow flow = waiting.get(i);
            long bytes = Math.min(flow.allowedBytes, leftBytes / (waiting.size() - i));
            leftBytes -= bytes;
            wantedMore |= bytes < flow.allowedBytes;
            flow.rate.spend(bytes, bytes == flow.allowedBytes && bytes < flow.waitingBytes);
            flow.grantedBytes = Math.max(bytes, (long) (flow.waitingBytes * overduePart));
            wasBacklogged |= flow.grantedBytes < flow.waitingBytes;
        }
        sharedRate.spend(sharedBytes - leftBytes, wantedMore);
        grantedNanos = nowNanos;
    }

    /** Whether to send probes now. A network that takes all it is given needs few. */
    boolean takeProbe(long nowNanos) {
        boolean isAlert = sharedRate.isAlert();
        for (Flow flow : waiting) {
            isAlert |= flow.rate.isAlert();
        }
        if (nowNanos - probedNanos < (isAlert ? PROBE_NANOS : RELAXED_PROBE_NANOS)) {
            return false;
        }
        probedNanos = nowNanos;
        return true;
    }
}
