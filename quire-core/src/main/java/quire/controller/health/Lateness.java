package quire.controller.health;

import static quire.controller.health.HealthTable.LESS_LOAD;
import static quire.controller.health.HealthTable.NO_HOT_LOAD;

import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The mild end of a node's health history: whether it is somewhat late, and so should have less hot load. That disturbs no quiet tenant.
 * Relief is taken back far more slowly than it is given, since a node that has been relieved always looks well.
 */
final class Lateness {
    private static final Logger LOG = LoggerFactory.getLogger(Lateness.class);

    /** Multiples of what the others take. No second counts for more than the last, so that one pause is never enough. */
    private static final double ON_TIME = 1.25;

    static final double LATE = 1.75;
    static final double LATEST = 4;

    /** In shares. A node that carries more may be late because of that alone, so balancing is given time. */
    private static final double FAIR_LOAD = 1.25;

    private static final double OVERLOADED_SECOND = 0.25;

    /** One that carries less has nothing to gain from the first step. */
    private static final double LITTLE_LOAD = 0.25;

    private static final double SMOOTHING = 0.15;
    private static final int LASTING_SECONDS = 15;
    private static final int FIRST_RECOVERY_SECONDS = 600;
    private static final int LONGEST_RECOVERY_SECONDS = 6 * 3600;

    private final int node;
    /** Whether this controller saw it earn its latest step with neither its cores nor its link full. */
    boolean isAtFault;

    private double asFollower = 1;
    private double suspicion = 1;
    private int relief;
    private double lateSeconds;
    private int onTimeSeconds;
    private int recoverySeconds = FIRST_RECOVERY_SECONDS;
    private boolean hasRecovered;
    private boolean hasCaughtUp;

    Lateness(int node, int relief) {
        this.node = node;
        this.relief = Math.clamp(relief, 0, NO_HOT_LOAD);
    }

    /**
     * Takes a second's ratios, each NaN if it wasn't measured, and returns the relief that the node has earned.
     *
     * @param suspectRatio from signs that can have other causes, and so earn only the first step
     * @param isSwamped whether it holds a partition that would slow any leader, and that only the second step would move
     */
    int observe(double followerRatio, double suspectRatio, double share, boolean isSwamped) {
        asFollower = smoothed(asFollower, followerRatio);
        suspicion = smoothed(suspicion, suspectRatio);
        double second = share > FAIR_LOAD && !isSwamped ? OVERLOADED_SECOND : 1;
        lateSeconds = isLate() || suspicion > LATE ? lateSeconds + second : Math.max(0, lateSeconds - 1);
        if (lateSeconds >= LASTING_SECONDS) {
            lateSeconds = 0;
            onTimeSeconds = 0;
            if (isSwamped && !isLate()) {
                return 0;
            }
            return isLate() && (relief > 0 || isSwamped || share <= LITTLE_LOAD) ? NO_HOT_LOAD : LESS_LOAD;
        }
        onTimeSeconds = isLate() ? 0 : onTimeSeconds + (isOnTime() ? 1 : 0);
        if (relief > 0 && onTimeSeconds >= recoverySeconds) {
            setRelief(relief - 1, "has kept up for " + recoverySeconds + " s");
            hasRecovered = true;
        }
        return 0;
    }

    /** With all its partitions gone a node isn't measured at all, so no news must count as good news. */
    private static double smoothed(double ratio, double latest) {
        return Double.isNaN(latest)
                ? ratio + SMOOTHING / 4 * (1 - ratio)
                : ratio + SMOOTHING * (Math.min(latest, LATEST) - ratio);
    }

    void setRelief(int step, String reason) {
        if (step > relief && hasRecovered) {
            recoverySeconds = Math.min(4 * recoverySeconds, LONGEST_RECOVERY_SECONDS);
        }
        relief = step;
        hasRecovered = false;
        onTimeSeconds = 0;
        int percent = step == NO_HOT_LOAD ? 0 : step == LESS_LOAD ? 40 : 100;
        LOG.info("Node {} {}. Its share is now {}% of hot partitions", node, reason, percent);
    }

    /** A node that has yet to catch up after an absence hasn't. */
    boolean hasFallenOut(boolean isOutOfSync) {
        hasCaughtUp |= !isOutOfSync;
        return isOutOfSync && hasCaughtUp;
    }

    void forget() {
        hasCaughtUp = false;
        asFollower = 1;
        suspicion = 1;
        lateSeconds = 0;
    }

    int relief() {
        return relief;
    }

    boolean isLate() {
        return asFollower > LATE;
    }

    boolean isOnTime() {
        return asFollower < ON_TIME;
    }
}
