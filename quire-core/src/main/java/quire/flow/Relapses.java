package quire.flow;

/** How long a node must do well before it gets back what it lost. That doubles whenever it fails again soon afterwards. */
public final class Relapses {
    /** After so long with all that it had, its next trouble is a new one. */
    private static final double FORGIVEN_SECONDS = 60;

    private final double firstWaitSeconds;
    private final double longestWaitSeconds;
    private double waitSeconds;
    private boolean hasReturned;
    private double restoredSeconds;

    public Relapses(double firstWaitSeconds, double longestWaitSeconds) {
        this.firstWaitSeconds = firstWaitSeconds;
        this.longestWaitSeconds = longestWaitSeconds;
        this.waitSeconds = firstWaitSeconds;
    }

    public double waitSeconds() {
        return waitSeconds;
    }

    /** It has got something back. */
    public void noteReturn() {
        hasReturned = true;
    }

    /** Since its last failure, so that the next would be a relapse. */
    public boolean hasReturned() {
        return hasReturned;
    }

    public void noteFailure() {
        if (hasReturned) {
            waitSeconds = Math.min(2 * waitSeconds, longestWaitSeconds);
        }
        hasReturned = false;
        restoredSeconds = 0;
    }

    /** For time in which it has everything back. */
    public void noteRestoredFor(double seconds) {
        restoredSeconds += seconds;
        if (restoredSeconds >= FORGIVEN_SECONDS) {
            forgive();
        }
    }

    public void forgive() {
        hasReturned = false;
        waitSeconds = firstWaitSeconds;
    }
}
