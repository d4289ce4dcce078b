package quire.security;

import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One log line for each administrative action, on the node that was asked for it. */
public final class Audit {
    private static final Logger LOG = LoggerFactory.getLogger("quire.audit");
    private static final int MAX_FIELD_CHARS = 8192;
    private static final int REFUSALS_PER_SECOND = 5;
    private static final TokenBucket REFUSALS = new TokenBucket(System.nanoTime());
    private static long unrecorded;

    private Audit() {}

    public static void record(String who, String from, String action, String outcome) {
        LOG.info("audit who={} from={} action={} outcome={}", quote(who), quote(from), quote(action), quote(outcome));
    }

    /** Anybody can cause these, so beyond a few a second they are only counted. */
    public static synchronized void refusal(String who, String from, String action, String reason) {
        long now = System.nanoTime();
        if (REFUSALS.waitMillis(REFUSALS_PER_SECOND, now) > 0) {
            unrecorded++;
            return;
        }
        REFUSALS.spend(1, REFUSALS_PER_SECOND, now);
        record(
                who,
                from,
                action,
                "refused: " + reason + (unrecorded > 0 ? " (after " + unrecorded + " unrecorded refusals)" : ""));
        unrecorded = 0;
    }

    /** Names come from strangers, who must not be able to forge a line. */
    static String quote(String text) {
        String shown = text.length() > MAX_FIELD_CHARS ? text.substring(0, MAX_FIELD_CHARS) + "..." : text;
        return '"' + shown.replaceAll("[^ -~]|[\"\\\\]", "?") + '"';
    }
}
