package quire.feature.tiering.bucket;

import java.util.Objects;
import java.util.concurrent.CompletionException;
import quire.model.codec.MalformedException;
import quire.spi.BucketException;

/** Makes sense of what a future has failed with. */
public final class Failures {
    private Failures() {}

    public static Throwable cause(Throwable failure) {
        return failure instanceof CompletionException && failure.getCause() instanceof Throwable cause
                ? cause
                : failure;
    }

    /** One line for the operator. */
    public static String describe(Throwable failure) {
        Throwable cause = cause(failure);
        return Objects.requireNonNullElseGet(cause.getMessage(), cause::toString);
    }

    public static boolean isNoSuchObject(Throwable failure) {
        return cause(failure) instanceof BucketException refusal
                && refusal.reason() == BucketException.Reason.NO_SUCH_OBJECT;
    }

    public static boolean isUnavailable(Throwable failure) {
        return cause(failure) instanceof BucketException refusal
                && refusal.reason() == BucketException.Reason.UNAVAILABLE;
    }

    /** For a key that a listing has just left out. A store may tell a login that may list only under a prefix that such a key is forbidden. */
    public static boolean confirmsAbsence(Throwable failure) {
        return isNoSuchObject(failure)
                || (cause(failure) instanceof BucketException refusal
                        && refusal.reason() == BucketException.Reason.DENIED);
    }

    /** Whether the bucket answered, and doesn't have what was written. */
    public static boolean isLoss(Throwable failure) {
        return isNoSuchObject(failure) || cause(failure) instanceof MalformedException;
    }
}
