package quire.security;

import quire.model.TokenBucket;

/** The part of the {@link Audit} log that one tenant may fill, or all strangers together. Any thread may call it. */
public final class AuditShare {
    private final int charsPerSecond;
    private final TokenBucket written = new TokenBucket(System.nanoTime());
    private long unrecorded;

    public AuditShare(int charsPerSecond) {
        this.charsPerSecond = charsPerSecond;
    }

    /** What has been done is always recorded. The caller keeps to the share by heeding {@link #waitMillis}. */
    public synchronized void record(String who, String from, String action, String outcome) {
        written.spend(Audit.write(who, from, action, outcome), charsPerSecond, System.nanoTime());
    }

    /** A refusal has changed nothing, so beyond the share it is only counted. */
    public synchronized void refusal(String who, String from, String action, String reason) {
        if (waitMillis() > 0) {
            unrecorded++;
            return;
        }
        String missed = unrecorded > 0 ? " (after " + unrecorded + " unrecorded refusals)" : "";
        record(who, from, action, "refused: " + reason + missed);
        unrecorded = 0;
    }

    /** How long until more may be recorded; 0 if it may now. */
    public synchronized int waitMillis() {
        return written.waitMillis(charsPerSecond, System.nanoTime());
    }
}
