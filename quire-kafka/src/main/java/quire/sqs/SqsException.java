package quire.sqs;

import java.util.concurrent.CompletionException;
import quire.model.UnexpectedFailure;

/** A refusal, with words for the client. */
final class SqsException extends RuntimeException {
    private static final int MAX_QUOTED_CHARS = 100;

    final SqsError error;
    final String reason;

    SqsException(SqsError error, String reason) {
        super(reason, null, false, false);
        this.error = error;
        this.reason = reason;
    }

    /** Anything else is a bug, and is reported. */
    static SqsException from(Throwable failure) {
        Throwable cause = failure instanceof CompletionException && failure.getCause() instanceof Throwable inner
                ? inner
                : failure;
        if (cause instanceof SqsException refusal) {
            return refusal;
        }
        UnexpectedFailure.report(cause);
        return SqsError.INTERNAL_FAILURE.because("The node has failed at this request. Its log says why.");
    }

    static SqsException noController() {
        return SqsError.SERVICE_UNAVAILABLE.because(
                "No controller answered, so this node's metadata may be out of date.");
    }

    /** A client's own text, made short and safe for a reply or a log. */
    static String quote(String text) {
        String shown = text.length() > MAX_QUOTED_CHARS ? text.substring(0, MAX_QUOTED_CHARS) + "..." : text;
        return "'" + shown.replaceAll("[^ -~]", "?") + "'";
    }
}
