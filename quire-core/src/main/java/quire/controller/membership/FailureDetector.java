package quire.controller.membership;

import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import quire.model.Penalties;
import quire.model.Ticks;
import quire.model.metadata.ClusterState;
import quire.model.metadata.Member;
import quire.model.metadata.NodeInfo;
import quire.model.metadata.NodeInfo.Liveness;
import quire.model.metadata.Topology;
import quire.protocol.Vitals;

/** The active controller's opinion of each node. It is never stored: a new controller starts afresh. */
public final class FailureDetector {
    private static final int LAST_CHANCE_TICKS = Ticks.ofMillis(600);
    private static final int STRAGGLER_TICKS = 5 * Ticks.PER_SECOND;

    /** Time for a node to ask each of three voters in turn, and for writes to resume within 10 s of a failover to it. */
    private static final int STALE_TICKS = 4 * Ticks.PER_SECOND;

    /** One that only follows holds nobody up by it, and is the last to be elected. */
    private static final int STALE_FOLLOWER_TICKS = 10 * Ticks.PER_SECOND;

    /** The most that a gap between two answers counts towards that, since a node that was paused has had no chance. */
    private static final int MAX_GAP_TICKS = 4;

    private static final int FIRST_METADATA_TICKS = 30 * Ticks.PER_SECOND;
    private static final int STARVED_TICKS = 30 * Ticks.PER_SECOND;
    private static final int COLD_SECONDS = 6;
    private static final int FIRST_PROBATION_TICKS = 2 * Ticks.PER_SECOND;
    private static final int MAX_PROBATION_TICKS = 60 * Ticks.PER_SECOND;

    private static final class HeartbeatState {
        final Member member;
        long heardTick;
        boolean answered;
        boolean refused;
        boolean stopping;

        /** The controller's version when the node last kept up, and for how long the node has answered without it. */
        long awaitedVersion;

        long staleTicks;
        long excusedTicks;
        long coldUntilTick;
        long starvedUntilTick;
        boolean hasKeptUp;
        boolean isStale;

        HeartbeatState(Member member, long tick) {
            this.member = member;
            this.heardTick = tick;
        }
    }

    private final int silenceTicks;
    private final long graceTicks;
    private final Map<Integer, HeartbeatState> watches = new HashMap<>();

    /** They outlast a node's restarts, so that one which keeps failing waits longer each time before it leads again. */
    private final Penalties<Integer> probations = new Penalties<>(FIRST_PROBATION_TICKS, MAX_PROBATION_TICKS);

    private final Map<Integer, Long> startTicks = new HashMap<>();
    private long commonStallUntilTick;
    private long tick;

    public FailureDetector(long silenceMillis, long graceMillis) {
        this.silenceTicks = Ticks.ofMillis(silenceMillis);
        this.graceTicks = graceMillis / Ticks.MILLIS;
    }

    public void tick() {
        tick++;
    }

    public void answered(NodeInfo node, boolean stopping) {
        HeartbeatState watch = watch(node);
        watch.heardTick = tick;
        watch.answered = true;
        watch.refused = false;
        watch.stopping |= stopping;
    }

    /** Comes before its answer is noted. A large catalog takes seconds, which don't show that metadata fails to reach the node. */
    public void excuseWhileLoading(NodeInfo node) {
        HeartbeatState watch = watch(node);
        watch.excusedTicks = Math.min(watch.staleTicks, FIRST_METADATA_TICKS);
        watch.coldUntilTick = tick + COLD_SECONDS * Ticks.PER_SECOND;
    }

    /** An answer alone shows no progress: a node that gets no metadata never learns what it is to lead. */
    public void answered(NodeInfo node, boolean stopping, long itsVersion, ClusterState latest) {
        long latestVersion = latest.version();
        HeartbeatState watch = watch(node);
        if (watch.awaitedVersion == 0) {
            watch.awaitedVersion = latestVersion;
        }
        if (itsVersion >= watch.awaitedVersion) {
            watch.awaitedVersion = latestVersion;
            watch.staleTicks = 0;
            watch.excusedTicks = 0;
            watch.isStale = false;
            watch.hasKeptUp = true;
        } else {
            watch.staleTicks += Math.min(silentTicks(node), MAX_GAP_TICKS);
            long unexcusedTicks = watch.staleTicks - watch.excusedTicks;
            watch.isStale |= unexcusedTicks > (watch.hasKeptUp ? STALE_FOLLOWER_TICKS : STALE_TICKS)
                    || (watch.staleTicks > STALE_TICKS && leadsAny(node, latest.topology()));
        }
        answered(node, stopping);
    }

    /** A node that has waited a third of the allowed silence for a core may soon wait all of it. Any new process does so. */
    public void noteCpuWait(NodeInfo node, Vitals vitals) {
        if (!vitals.isWarmingUp() && 3 * vitals.cpuWaitMicros() > 1000L * Ticks.MILLIS * silenceTicks) {
            watch(node).starvedUntilTick = tick + STARVED_TICKS;
        }
    }

    public static boolean leadsAny(NodeInfo node, Topology topology) {
        return topology.journals().stream().anyMatch(row -> row.leader() == node.id());
    }

    public boolean isStale(NodeInfo node) {
        return watch(node).isStale;
    }

    /** Whether this controller has seen the node take in metadata, which shows that a voter can connect to it. */
    public boolean hasKeptUp(NodeInfo node) {
        return watch(node).hasKeptUp;
    }

    /** It is still given time to answer a ping or two. */
    public void wasAlreadySilent(NodeInfo node, long ticks) {
        watch(node).heardTick = tick - Math.min(ticks, Math.max(0, silenceTicks - LAST_CHANCE_TICKS));
    }

    public void refused(NodeInfo node) {
        watch(node).refused = true;
    }

    /** The nodes whose rows no longer match this opinion, as they should be. */
    public List<NodeInfo> verdicts(Collection<NodeInfo> nodes) {
        // When most of the cluster falls silent at once, the likelier fault is here, or a stall of the whole machine.
        long running = nodes.stream().filter(NodeInfo::isRunning).count();
        long quiet = nodes.stream()
                .filter(node -> node.isRunning() && silentTicks(node) > silenceTicks / 2)
                .count();
        if (quiet > 1 && 2 * quiet > running) {
            // They won't all be heard again at the same moment.
            commonStallUntilTick = tick + LAST_CHANCE_TICKS;
        }
        List<NodeInfo> changed = new ArrayList<>();
        for (NodeInfo node : nodes) {
            Liveness liveness = judge(node, patienceWith(node));
            if (liveness != node.liveness()) {
                changed.add(node.with(liveness));
            }
        }
        return changed;
    }

    private int patienceWith(NodeInfo node) {
        return silenceTicks * (tick < commonStallUntilTick ? 3 : tick < watch(node).starvedUntilTick ? 2 : 1);
    }

    private Liveness judge(NodeInfo node, int patience) {
        HeartbeatState watch = watch(node);
        if (node.isLost()
                || watch.refused
                || isStale(node)
                || silentTicks(node) > (node.isRunning() ? patience : silenceTicks / 2)) {
            return Liveness.FENCED;
        }
        // One that an earlier controller fenced may have been stale.
        if (!watch.answered || (!node.isRunning() && awaitsFirstMetadata(node))) {
            return node.liveness();
        }
        return watch.stopping ? Liveness.STOPPING : Liveness.LIVE;
    }

    public boolean isGoneForGood(NodeInfo node) {
        return !node.isRunning() && Math.max(silentTicks(node), watch(node).staleTicks) > graceTicks;
    }

    /** After an outage, nodes don't all come back at the same moment. */
    public boolean mayBeStarting(NodeInfo node) {
        return !node.isLost() && silentTicks(node) <= STRAGGLER_TICKS && watch(node).staleTicks <= FIRST_METADATA_TICKS;
    }

    boolean heardWithin(NodeInfo node, int seconds) {
        return silentTicks(node) <= (long) seconds * Ticks.PER_SECOND;
    }

    void started(Member member) {
        startTicks.put(member.node(), tick);
    }

    /**
     * A new process runs its code interpreted at first, so clients wait longer if it is handed many journals at once. One that
     * is loading has yet to begin, and doesn't even answer its journals' leaders.
     */
    public boolean isCold(NodeInfo node) {
        return startedWithin(node.id(), COLD_SECONDS) || tick < watch(node).coldUntilTick;
    }

    public boolean startedWithin(int node, int seconds) {
        return startTicks.get(node) instanceof Long start && tick < start + (long) seconds * Ticks.PER_SECOND;
    }

    /** The node has just come back, or has shown itself unfit to lead. */
    public void putOnProbation(int node) {
        probations.impose(node, tick);
    }

    /** Whether it is worth moving work to the node when nothing forces a move. */
    public boolean isTrusted(NodeInfo node) {
        return node.mayLead()
                && hasAnsweredLately(node)
                && !awaitsFirstMetadata(node)
                && !probations.isSittingOut(node.id(), tick);
    }

    /** Whether it has answered lately, with recent metadata. A node may be neither responsive nor yet fenced. */
    public boolean isResponsive(NodeInfo node) {
        return hasAnsweredLately(node) && watch(node).staleTicks <= silenceTicks / 2;
    }

    private boolean hasAnsweredLately(NodeInfo node) {
        return watch(node).answered && silentTicks(node) <= silenceTicks / 2;
    }

    private boolean awaitsFirstMetadata(NodeInfo node) {
        return watch(node).awaitedVersion > 0 && !watch(node).hasKeptUp;
    }

    /** Unlike one that refuses connections, it may be running out of this controller's sight. */
    boolean mayBeCutOff(NodeInfo node) {
        return isLongSilent(node) && !watch(node).refused;
    }

    public boolean isOutOfReach(NodeInfo node) {
        return watch(node).refused || silentTicks(node) > silenceTicks / 2;
    }

    /** Too long for a busy machine, yet before a silence of most nodes is held against them. */
    boolean isLongSilent(NodeInfo node) {
        return silentTicks(node) > 2L * silenceTicks;
    }

    private long silentTicks(NodeInfo node) {
        return tick - watch(node).heardTick;
    }

    private HeartbeatState watch(NodeInfo node) {
        HeartbeatState watch = watches.get(node.id());
        if (watch == null || !(watch.member.equals(node.member()) || node.isLost())) {
            watch = new HeartbeatState(node.member(), tick);
            watches.put(node.id(), watch);
        }
        return watch;
    }
}
