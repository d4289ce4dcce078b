package quire.controller.policy;

/** Whether one node's delay has for some time been well above that of its peers. */
final class RelativeLatency {
    static final int LASTING_SECONDS = 15;

    /** Added to both sides of the comparison, so that delays too short for clients to mind count for little. */
    private static final double NEGLIGIBLE_MICROS = 8_000;

    private static final double LATE = 1.75;
    private static final double VERY_LATE = 2.5;
    private static final double ON_TIME = 1.25;

    /** No second counts for more, so that one pause doesn't pass for lasting slowness. */
    private static final double LATEST = 4;

    private static final double SMOOTHING = 0.15;
    private static final double ABOUT = 1.5;

    private double ratio = 1;
    private int lateSeconds;
    private double latest = 1;
    private double micros;
    private double peersMicros;
    private double borneCost;

    /**
     * Called once a second. Returns true each time that it has been late for another {@link #LASTING_SECONDS}.
     *
     * @param cost of the load that {@link #hasBorne} may be asked about
     */
    boolean observe(double ownMicros, double othersMicros, long cost) {
        micros += SMOOTHING * (ownMicros - micros);
        peersMicros += SMOOTHING * (othersMicros - peersMicros);
        latest = Math.min(LATEST, (ownMicros + NEGLIGIBLE_MICROS) / (othersMicros + NEGLIGIBLE_MICROS));
        ratio += SMOOTHING * (latest - ratio);
        if (isOnTime() && !wasLateJustNow()) {
            borneCost += SMOOTHING * (cost - borneCost);
        }
        lateSeconds = isLate() ? lateSeconds + 1 : Math.max(0, lateSeconds - 1);
        if (lateSeconds < LASTING_SECONDS) {
            return false;
        }
        lateSeconds = 0;
        return true;
    }

    /** Whether it carried about this much when it was last on time. If not, the lateness came with the load. */
    boolean hasBorne(long cost) {
        return cost <= ABOUT * borneCost;
    }

    boolean wasLateJustNow() {
        return latest > LATE;
    }

    boolean isLate() {
        return ratio > LATE;
    }

    boolean isVeryLate() {
        return ratio > VERY_LATE;
    }

    boolean isOnTime() {
        return ratio < ON_TIME;
    }

    void forget() {
        ratio = 1;
        lateSeconds = 0;
    }

    @Override
    public String toString() {
        return Math.round(micros / 1000) + " ms against others' " + Math.round(peersMicros / 1000);
    }
}
