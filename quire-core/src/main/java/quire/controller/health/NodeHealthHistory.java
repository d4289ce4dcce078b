package quire.controller.health;

import static quire.model.metadata.NodeCondition.HEALTHY;

import java.util.Arrays;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import quire.flow.Relapses;
import quire.model.metadata.NodeCondition;

/** The evidence against one node as it builds up over the seconds, and how long the node must do well once demoted. */
final class NodeHealthHistory {
    /** Of clear signs, less the seconds in between without them. So one pause, however bad, is never enough. */
    private static final double ILL_SECONDS = 4;

    /** What a second that says nothing counts. */
    private static final double NO_NEWS = -0.25;

    private static final int FIRST_STAY_SECONDS = 5;
    private static final int LONGEST_STAY_SECONDS = 320;
    private static final int SHEDDING_SECONDS = 20;
    private static final int SETBACK_SECONDS = 3;
    private static final int RECENT_SECONDS = 4;

    /** Fewer bytes a second than this fill no link or disk that a node could work with. */
    private static final double LEAST_BULK = 1 << 20;

    private static final double ABOUT = 1.25;

    /** A leader on a full link commits twice as much while one follower is out of sync, and may have been seen so. */
    private static final double FAR_LESS = 4;

    private static final double SMOOTHING = 0.15;

    private final Map<NodeCondition, Double> evidence = new EnumMap<>(NodeCondition.class);
    private final Relapses relapses = new Relapses(FIRST_STAY_SECONDS, LONGEST_STAY_SECONDS);
    private NodeCondition condition;
    private double wellSeconds;
    private double demotedSeconds;
    private long lastCarried = Long.MAX_VALUE;
    private long carriedBytes;
    private boolean cameWithLoad;

    /** Bytes are counted as they are queued, so a second in which they only flow would look idle. */
    private final double[] recentRates = new double[RECENT_SECONDS];

    private int latestRate;

    /** The bytes a second that it carried when it was last well; negative if it has never been seen so. */
    private double borneRate = -1;

    NodeHealthHistory(NodeCondition condition) {
        this.condition = condition;
    }

    /** Takes over what the node's row says. */
    void follow(NodeCondition committed) {
        if (committed == condition) {
            return;
        }
        if (condition == HEALTHY) {
            relapses.noteFailure();
        } else if (committed == HEALTHY) {
            relapses.noteReturn();
            forget();
        }
        condition = committed;
        wellSeconds = 0;
    }

    void noteLoad(long carriedEver) {
        carriedBytes += Math.max(0, carriedEver - lastCarried);
        lastCarried = carriedEver;
    }

    boolean carriesClearlyLessThan(NodeHealthHistory other) {
        return ABOUT * recentRate() < other.recentRate();
    }

    private double recentRate() {
        return Arrays.stream(recentRates).sum() / RECENT_SECONDS;
    }

    /** @param certain the conditions whose signs no load excuses */
    void observe(
            Map<NodeCondition, Double> signs,
            List<NodeCondition> certain,
            double seconds,
            boolean isOnTime,
            boolean isOnFullLink) {
        double rate = carriedBytes / seconds;
        carriedBytes = 0;
        latestRate = (latestRate + 1) % RECENT_SECONDS;
        recentRates[latestRate] = rate;
        // Slowness that came with a tenant's load would follow that load to the next node. Balancing sees to it.
        // A load that has crept up to what a link carries is no more than was borne, but a link that has failed carries
        // less.
        double load = Math.max(rate, recentRate());
        boolean hasLoadRisen = borneRate >= 0 && load > Math.max(LEAST_BULK, ABOUT * borneRate);
        cameWithLoad = hasLoadRisen || (isOnFullLink && load > borneRate / FAR_LESS);
        for (NodeCondition each : NodeCondition.values()) {
            boolean isExcused = each.isSlowReplica()
                    ? cameWithLoad
                    : hasLoadRisen && (each.isSlow() || each == NodeCondition.STALLED_DISK);
            double sign = isExcused && !certain.contains(each) ? NO_NEWS : signs.getOrDefault(each, NO_NEWS);
            evidence.put(each, Math.clamp(evidence.getOrDefault(each, 0.0) + sign, 0, ILL_SECONDS));
        }
        if (signs.values().stream().allMatch(sign -> sign <= 0)) {
            wellSeconds += seconds;
            if (borneRate < 0 || (isOnTime && wellSeconds > FIRST_STAY_SECONDS)) {
                borneRate = borneRate < 0 ? rate : borneRate + SMOOTHING * (rate - borneRate);
            }
        } else {
            wellSeconds = condition == HEALTHY ? 0 : Math.max(0, wellSeconds - SETBACK_SECONDS);
        }
        if (condition == HEALTHY) {
            relapses.noteRestoredFor(seconds);
        }
        demotedSeconds = condition == HEALTHY ? 0 : demotedSeconds + seconds;
    }

    boolean hasMoreLoadThanItHasBorne() {
        return cameWithLoad;
    }

    boolean hasLongBeenDemoted() {
        return demotedSeconds >= SHEDDING_SECONDS && !isRecovering();
    }

    void forget() {
        evidence.clear();
    }

    /** For a node that gets nothing done, which needs no further evidence. */
    void noteStall() {
        wellSeconds = 0;
    }

    boolean isRecovering() {
        return condition != HEALTHY && wellSeconds > 0 && ailment() == HEALTHY;
    }

    /** @param present in the node's row, which may be newer than the last tick */
    NodeCondition verdict(NodeCondition present) {
        NodeCondition ailment = ailment();
        if (present != condition) {
            return present;
        }
        if (ailment == HEALTHY) {
            return wellSeconds >= relapses.waitSeconds() ? HEALTHY : condition;
        }
        return ailment.compareTo(condition) > 0 ? ailment : condition;
    }

    /** The worst that is proved. */
    private NodeCondition ailment() {
        return evidence.entrySet().stream()
                .filter(each -> each.getValue() >= ILL_SECONDS)
                .map(Map.Entry::getKey)
                .reduce(HEALTHY, (_, worse) -> worse);
    }
}
