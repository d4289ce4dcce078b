package quire.http;

import java.util.List;
import quire.http.report.Phrases;
import quire.model.metadata.AdminResult;

/** A refused request, on either side of the connection. Its reason travels as the body, in plain text. */
public final class ApiException extends RuntimeException {
    public static final int BAD_REQUEST = 400;
    static final int UNAUTHORIZED = 401;
    public static final int FORBIDDEN = 403;
    public static final int NOT_FOUND = 404;
    public static final int CONFLICT = 409;
    public static final int MISDIRECTED = 421;
    public static final int TOO_MANY_REQUESTS = 429;
    public static final int UNAVAILABLE = 503;

    private static final String BUSY = "too many requests at once";

    private final int status;
    private final String reason;
    private final String plainReason;

    public ApiException(int status, String reason) {
        this(status, reason, "");
    }

    /** @param commandAdvice follows the reason for somebody who has the command line */
    public ApiException(int status, String reason, String commandAdvice) {
        super(reason + commandAdvice);
        this.status = status;
        this.reason = reason + commandAdvice;
        this.plainReason = reason;
    }

    /** For the console's users. */
    ApiException withoutCommands() {
        return reason.equals(plainReason) ? this : new ApiException(status, plainReason);
    }

    static ApiException busy() {
        return new ApiException(UNAVAILABLE, BUSY + "; try again");
    }

    public static ApiException busy(List<Integer> otherNodes) {
        return new ApiException(UNAVAILABLE, BUSY + " on " + Phrases.of("node", otherNodes) + "; try again");
    }

    /** A refusal that says nothing of any node's health. */
    public boolean isBusy() {
        return status == UNAVAILABLE && reason.startsWith(BUSY);
    }

    /** A revocation that is committed, though some nodes may not have heard of it. */
    public boolean isSaved() {
        return status == UNAVAILABLE && reason.startsWith(AdminResult.SAVED);
    }

    public int status() {
        return status;
    }

    /** Whether the fault is in what was asked, whatever state the cluster is in. */
    public boolean isMisuse() {
        return status == BAD_REQUEST;
    }

    public String reason() {
        return reason;
    }
}
