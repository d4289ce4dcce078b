package quire.security;

import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One log line for each administrative action, on the node that was asked for it. */
public final class Audit {
    public static final String LOGGER = "quire.audit";
    /** No other line of a node's log contains it. */
    public static final String PREFIX = "audit who=";

    private static final Logger LOG = LoggerFactory.getLogger(LOGGER);
    private static final int MAX_FIELD_CHARS = 8192;
    /** The time, the level and the prefix. */
    private static final int FRAME_CHARS = 40;

    private static final AuditShare STRANGERS = new AuditShare(1 << 10);

    private Audit() {}

    /** For operators and the node itself. What a tenant causes goes through its {@link AuditShare}. */
    public static void record(String who, String from, String action, String outcome) {
        write(who, from, action, outcome);
    }

    /** Anybody can cause these, so beyond a few a second they are only counted. */
    public static void refusal(String who, String from, String action, String reason) {
        STRANGERS.refusal(who, from, action, reason);
    }

    /** Returns the length of the line. */
    static int write(String who, String from, String action, String outcome) {
        String line = quote(who) + " from=" + quote(from) + " action=" + quote(action) + " outcome=" + quote(outcome);
        LOG.info("{}{}", PREFIX, line);
        return FRAME_CHARS + line.length();
    }

    /** Names come from strangers, who must not be able to forge a line. */
    static String quote(String text) {
        String shown = text.length() > MAX_FIELD_CHARS ? text.substring(0, MAX_FIELD_CHARS) + "..." : text;
        return '"' + shown.replaceAll("[^ -~]|[\"\\\\]", "?") + '"';
    }
}
