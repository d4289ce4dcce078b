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

    private double ratio = 1;
    private int lateSeconds;
    private double micros;
    private double peersMicros;

    /** Called once a second. Returns true each time that it has been late for another {@link #LASTING_SECONDS}. */
    boolean observe(double ownMicros, double othersMicros) {
        micros += SMOOTHING * (ownMicros - micros);
        peersMicros += SMOOTHING * (othersMicros - peersMicros);
        double latest = Math.min(LATEST, (ownMicros + NEGLIGIBLE_MICROS) / (othersMicros + NEGLIGIBLE_MICROS));
        ratio += SMOOTHING * (latest - ratio);
        lateSeconds = isLate() ? lateSeconds + 1 : Math.max(0, lateSeconds - 1);
        if (lateSeconds < LASTING_SECONDS) {
            return false;
        }
        lateSeconds = 0;
        return true;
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
