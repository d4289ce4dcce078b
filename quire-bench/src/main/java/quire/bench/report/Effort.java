package quire.bench.report;

/**
 * How hard the generator itself worked.
 *
 * @param busiestThread the fraction of the time that its busiest worker ran
 * @param lateP99Ms how late its workers noticed due messages. This delay is inside every latency reported
 * @param bottleneck whether the figures may show the generator's limit rather than the cluster's
 */
public record Effort(double cores, double busiestThread, double lateP99Ms, boolean bottleneck) {
    private static final double SATURATED = 0.85;

    /** Half of the tightest latency limit. */
    private static final double TOO_LATE_MS = Trial.QUIET_ACK_LIMIT_MS / 2;

    public static Effort of(double cores, double busiestThread, double lateP99Ms) {
        return new Effort(cores, busiestThread, lateP99Ms, busiestThread > SATURATED || lateP99Ms > TOO_LATE_MS);
    }

    Effort plus(Effort other) {
        return of(
                cores + other.cores,
                Math.max(busiestThread, other.busiestThread),
                Math.max(lateP99Ms, other.lateP99Ms));
    }
}
