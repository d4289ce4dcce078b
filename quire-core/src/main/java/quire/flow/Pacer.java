package quire.flow;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.function.LongConsumer;

/**
 * Keeps bulk bytes waiting in the node that sends them, and out of the network's queues, where quiet writes would wait behind them. A
 * connection of their own is not enough, since TCP fills whatever queue it finds.
 *
 * <p>A queue that probes to every node meet is at this node's own way out, and governs one rate for all its flows, so that one can take up
 * another's slack at once. A queue that only one node's probes meet governs only the flows to that node.
 */
public final class Pacer {
    /** While bytes wait, {@link #step} is to be called so often. */
    public static final long STEP_NANOS = 1_000_000;

    /** A network that takes all it is given needs few probes. */
    static final long RELAXED_PROBE_NANOS = 50_000_000;

    private static final long PROBE_NANOS = 2_500_000;

    /** A connection that has sent less since the last probes can't have made a queue worth finding. */
    private static final int PROBED_BYTES = 1024;

    /** Traffic that doesn't give way could otherwise stop a journal, whose followers would be taken for dead. */
    private static final double LONGEST_BACKLOG_NANOS = 800e6;

    /** One connection's bytes. */
    public final class Flow {
        private final int node;
        private final PacingRate rate;
        private final LongConsumer writer;
        private long waitingBytes;
        private long allowedBytes;
        private long bytesSinceProbe;

        private Flow(int node, PacingRate rate, LongConsumer writer) {
            this.node = node;
            this.rate = rate;
            this.writer = writer;
        }

        public void add(long bytes) {
            waitingBytes += bytes;
        }

        public void close() {
            flows.remove(this);
        }
    }

    private final Consumer<Set<Integer>> prober;
    private final PathDelays delays = new PathDelays();
    private final PacingRate sharedRate;
    private final List<Flow> flows = new ArrayList<>();
    private final List<Flow> waiting = new ArrayList<>();
    private long steppedNanos;
    private long probedNanos;
    private boolean areBytesLeft;

    /** @param prober sends a probe at once to each of these nodes, and to one other for comparison, by the way that quiet writes go */
    public Pacer(long nowNanos, Consumer<Set<Integer>> prober) {
        this.prober = prober;
        this.sharedRate = new PacingRate(nowNanos);
        this.probedNanos = nowNanos - RELAXED_PROBE_NANOS;
    }

    /** @param writer is told how many more of the connection's bytes go now, which takes no account of messages */
    public Flow open(int node, long nowNanos, LongConsumer writer) {
        flows.add(new Flow(node, new PacingRate(nowNanos), writer));
        return flows.getLast();
    }

    /** @param arrivedNanos by that node's clock */
    public void onReport(int node, long sentNanos, long arrivedNanos) {
        long queueNanos = delays.record(node, sentNanos, arrivedNanos);
        long elsewhereNanos = delays.leastQueueBeside(node, sentNanos);
        // With nothing to compare it with, it could be either's.
        sharedRate.observe(
                sentNanos, elsewhereNanos == PathDelays.UNKNOWN ? queueNanos : Math.min(queueNanos, elsewhereNanos));
        for (Flow flow : flows) {
            if (flow.node == node) {
                flow.rate.observe(sentNanos, elsewhereNanos > QueueDetector.LEAST_TOLERATED_NANOS ? 0 : queueNanos);
            }
        }
    }

    /** A process that has started again may have another clock. */
    public void forgetDelays(int node) {
        delays.forget(node);
    }

    /** Sends what may go, and returns whether bytes are left. */
    public boolean step(long nowNanos) {
        waiting.clear();
        for (Flow flow : flows) {
            if (flow.waitingBytes > 0) {
                flow.allowedBytes = Math.min(flow.waitingBytes, flow.rate.refill(nowNanos));
                waiting.add(flow);
            }
        }
        // Ahead of the bytes, so that probes meet only what has been left standing.
        probeIfDue(nowNanos);
        shareOut(sharedRate.refill(nowNanos), areBytesLeft ? (nowNanos - steppedNanos) / LONGEST_BACKLOG_NANOS : 0);
        steppedNanos = nowNanos;
        return areBytesLeft;
    }

    /** @param overduePart of what waits, which goes whatever the rates allow */
    private void shareOut(long sharedBytes, double overduePart) {
        // The modest are served first, so that the rest share equally what they leave.
        waiting.sort(Comparator.comparingLong(flow -> flow.allowedBytes));
        long leftBytes = sharedBytes;
        boolean wantedMore = false;
        areBytesLeft = false;
        for (int i = 0; i < waiting.size(); i++) {
            Flow flow = waiting.get(i);
            long bytes = Math.min(flow.allowedBytes, leftBytes / (waiting.size() - i));
            leftBytes -= bytes;
            wantedMore |= bytes < flow.allowedBytes;
            flow.rate.spend(bytes, bytes == flow.allowedBytes && bytes < flow.waitingBytes);
            write(flow, Math.clamp((long) (flow.waitingBytes * overduePart), bytes, flow.waitingBytes));
            areBytesLeft |= flow.waitingBytes > 0;
        }
        sharedRate.spend(sharedBytes - leftBytes, wantedMore);
    }

    private static void write(Flow flow, long bytes) {
        if (bytes > 0) {
            flow.waitingBytes -= bytes;
            flow.bytesSinceProbe += bytes;
            flow.writer.accept(bytes);
        }
    }

    private void probeIfDue(long nowNanos) {
        boolean isAlert = sharedRate.isAlert(nowNanos);
        for (Flow flow : waiting) {
            isAlert |= flow.rate.isAlert(nowNanos);
        }
        if (nowNanos - probedNanos < (isAlert ? PROBE_NANOS : RELAXED_PROBE_NANOS)) {
            return;
        }
        probedNanos = nowNanos;
        Set<Integer> nodes = new TreeSet<>();
        for (Flow flow : flows) {
            if (flow.bytesSinceProbe + flow.waitingBytes >= PROBED_BYTES) {
                nodes.add(flow.node);
            }
            flow.bytesSinceProbe = 0;
        }
        if (!nodes.isEmpty()) {
            prober.accept(nodes);
        }
    }
}
