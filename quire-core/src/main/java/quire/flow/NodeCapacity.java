package quire.flow;

import java.util.Arrays;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import quire.model.metadata.NodeHealth;
import quire.model.metadata.Strain;

/**
 * What one node can carry, as a percentage of what a sound node can. A node that stays late is taken to manage half of what it
 * carried meanwhile. One that is on time gets a tenth back every few seconds, since only load can show whether it has healed.
 * In between, the figure stays, so a node that is simply weaker settles where it is neither. Each relapse doubles the pause
 * before the next rise, because rises and cuts move partitions. See journal/decisions/no-sound-node-is-cut.md.
 */
public final class NodeCapacity {
    private static final Logger LOG = LoggerFactory.getLogger(NodeCapacity.class);

    /** Multiples of what its peers take. No second counts for more than the last, so that one pause is never enough. */
    public static final double ON_TIME = 1.2;

    public static final double LATE = 1.75;
    private static final double FAR_LATER = 2.5;
    private static final double LATEST = 4;

    private static final double SMOOTHING = 0.3;

    /** Of a node that is just late. One that is later needs fewer in proportion, down to four. */
    private static final double LASTING_SECONDS = 15;

    /** What each second counts for while a late node is starved, so that three are enough. */
    private static final double STARVED_WEIGHT = 6;

    private static final int FULL = 100;
    private static final int HALF = 50;
    private static final int LEAST = 5;
    private static final int STEP = 10;

    /** A node that has relapsed gains only this part at a step, unless it is so much quicker than its peers that it must have healed. */
    private static final double WARY_STEP = 0.1;

    private static final double QUICK = 0.9;
    private static final double MOST_CREDIT = 1.5;
    private static final double STEP_SECONDS = 2;
    private static final double LONGEST_PAUSE_SECONDS = 3600;

    /** A node that still carries so much of what it did at the last cut has been unable to shed. */
    private static final double UNSHED = 0.85;

    /** What a node's lateness would be put down to. */
    public enum Cause {
        /** It has been on time with as much load, so it manages less than a share now. */
        WEAKNESS,
        /** Something else takes its cores. Its quiet tenants then need most of what is left, and it manages a quarter. */
        STARVATION,
        /** It has more load than it has been on time with. If that is two shares or more, it is no weaker than the next node. */
        MORE_LOAD,
        /** That load is a partition which would fill the next node too, and mustn't be passed round. */
        ONE_PARTITION
    }

    private final int node;
    private final Relapses relapses = new Relapses(STEP_SECONDS, LONGEST_PAUSE_SECONDS);
    private int percent;
    private boolean isSaturated;
    private boolean isStuck;
    private double carriedAtCut;

    private double lateness = 1;
    private double lateSeconds;
    private double onTimeSeconds;

    /** It has relapsed, or may have under an earlier controller. */
    private boolean isKnownWeak;

    /** What it has been on time with since its last relapse. The long pause comes here, not further down, where a passing fault may have put it since. */
    private int pausePercent;

    /** @param known from the node's row, so that a new controller goes on where the last one was */
    public NodeCapacity(int node, Strain known) {
        this.node = node;
        this.percent = Math.clamp(known.capacityPercent(), LEAST, FULL);
        this.isKnownWeak = percent < FULL;
    }

    /**
     * Takes in a second in which the node did its own work, and could be compared with others.
     *
     * @param ratios of its delays to its peers'. There are none if it had nothing to do, which counts as good news
     * @param carried its load in shares, or NaN if the cluster has too little to speak of shares
     */
    public void observe(double[] ratios, double seconds, double carried, Cause cause) {
        double latest = Math.min(Arrays.stream(ratios).max().orElse(1), LATEST);
        lateness += SMOOTHING * (latest - lateness);
        if (percent == FULL) {
            relapses.noteRestoredFor(seconds);
            isKnownWeak &= relapses.hasReturned();
            pausePercent = 0;
        }
        boolean isStarved = cause == Cause.STARVATION;
        // A starved node's slowest writes miss their limits long before its mean is far above its peers'.
        if (isStarved ? latest > ON_TIME : isLate()) {
            onTimeSeconds = 0;
            lateSeconds +=
                    seconds * (isStarved ? STARVED_WEIGHT : Math.max(0, Math.min(latest, lateness) - 1) / (LATE - 1));
            if (lateSeconds >= LASTING_SECONDS) {
                cut(Double.isNaN(carried) ? fraction() : carried, cause);
            }
        } else {
            lateSeconds -= Math.clamp(lateSeconds, -seconds, 2 * seconds);
            isSaturated &= !isOnTime() && lateSeconds != 0;
            // The worse of two noisy ratios would make every node look nearly late.
            rise(Arrays.stream(ratios).average().orElse(1), isStarved ? QUICK : ON_TIME, seconds);
        }
    }

    /** The nearer its ratio is to the aim, the more slowly. */
    private void rise(double ratio, double aim, double seconds) {
        double credit = Math.clamp((aim - ratio) / (ON_TIME - 1), -MOST_CREDIT, MOST_CREDIT);
        onTimeSeconds = Math.max(-STEP_SECONDS, onTimeSeconds + credit * seconds);
        if (percent < pausePercent && onTimeSeconds >= STEP_SECONDS) {
            set(Math.min(percent + STEP, pausePercent), "keeps up");
        } else if (percent < FULL
                && onTimeSeconds >= (relapses.hasReturned() ? STEP_SECONDS : relapses.waitSeconds())) {
            relapses.noteReturn();
            int step = isKnownWeak && lateness > QUICK ? (int) Math.ceil(WARY_STEP * percent) : STEP;
            // Less than half a step would move nothing.
            set(percent + step + step / 2 >= FULL ? FULL : percent + step, "keeps up");
        } else if (isKnownWeak && !relapses.hasReturned() && onTimeSeconds >= STEP_SECONDS) {
            pausePercent = percent;
        }
    }

    private void cut(double carried, Cause cause) {
        // Such a node is only just over its limit, which halving would lose sight of.
        boolean stepsBack = isKnownWeak && !isSaturated && lateness < FAR_LATER;
        isStuck = isSaturated && carried >= UNSHED * carriedAtCut;
        isSaturated = true;
        carriedAtCut = carried;
        // What it sheds takes some seconds to show in its delays.
        lateSeconds = -LASTING_SECONDS / 2;
        double shares = cause == Cause.MORE_LOAD ? carried : Math.min(1, carried);
        if (cause == Cause.STARVATION) {
            lower(HALF * shares / 2, "is later than its peers, and short of CPU");
        } else if (cause != Cause.ONE_PARTITION) {
            lower(stepsBack ? percent / (1 + 2 * WARY_STEP) : HALF * shares, "is later than its peers");
        }
    }

    /** For a second in which it is too slow to be a replica. On its return, a full share might make it as slow as before. */
    public void noteFault(String phrase) {
        lower(relapses.hasReturned() ? percent / 2.0 : HALF, phrase);
        // That says nothing of where its limit lies.
        isKnownWeak = false;
        suspend();
    }

    private void lower(double most, String reason) {
        set(Math.min(percent, (int) most), reason);
        if (relapses.hasReturned()) {
            isKnownWeak = true;
            pausePercent = 0;
        }
        relapses.noteFailure();
    }

    /** For a second whose delays say nothing about the node's own capacity. */
    public void suspend() {
        isSaturated = false;
        lateness = 1;
        lateSeconds = 0;
        onTimeSeconds = 0;
    }

    /** A restart may have been the cure. */
    public void noteRestart() {
        startAfresh(Math.max(percent, HALF), "has restarted");
    }

    public void reset() {
        startAfresh(FULL, "was reset by an operator");
    }

    private void startAfresh(int newPercent, String reason) {
        suspend();
        relapses.forgive();
        pausePercent = 0;
        isKnownWeak = false;
        set(newPercent, reason);
    }

    private void set(int wanted, String reason) {
        int before = percent;
        percent = Math.clamp(wanted, LEAST, FULL);
        onTimeSeconds = 0;
        if (percent != before) {
            LOG.info("Node {} {}. Its share is now {}% of hot partitions", node, reason, percent);
        }
    }

    public double fraction() {
        return (double) percent / FULL;
    }

    /** In the last few seconds, which may not be enough for a verdict. */
    public boolean isLate() {
        return lateness > LATE;
    }

    public boolean isOnTime() {
        return lateness < ON_TIME;
    }

    public boolean isSaturated() {
        return isSaturated;
    }

    public Strain strain(boolean isClusterFull) {
        NodeHealth health;
        if (isSaturated ? isStuck : isClusterFull) {
            health = NodeHealth.OVERLOADED;
        } else if (isSaturated) {
            health = NodeHealth.SATURATED;
        } else {
            health = percent < FULL ? NodeHealth.LIMITED : NodeHealth.HEALTHY;
        }
        return new Strain(health, FULL - percent);
    }
}
