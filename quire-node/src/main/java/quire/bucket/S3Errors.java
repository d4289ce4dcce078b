package quire.bucket;

import java.util.Set;
import quire.spi.BucketException;
import quire.spi.BucketException.Reason;

/** Words a server's refusal so that it names what the operator must change. */
final class S3Errors {
    private static final Set<Integer> STATUSES_OF_AN_UNKNOWN_CALL = Set.of(400, 404, 405, 501);

    private S3Errors() {}

    static boolean isUnknownCall(S3Refusal refusal) {
        return STATUSES_OF_AN_UNKNOWN_CALL.contains(refusal.status());
    }

    static BucketException of(BucketAddress address, String what, RuntimeException failure) {
        if (failure instanceof S3Refusal refusal) {
            return ofRefusal(address, what, refusal);
        }
        Throwable cause = failure;
        while (cause.getCause() != null) {
            cause = cause.getCause();
        }
        return failure(Reason.UNAVAILABLE, address, what, "no answer (" + cause + ")");
    }

    private static BucketException ofRefusal(BucketAddress address, String what, S3Refusal refusal) {
        String said = " (" + refusal.getMessage() + ")";
        return switch (refusal.code()) {
            // Only the server's own word shows that an object is gone. A proxy's bare 404 doesn't.
            case "NoSuchKey", "NoSuchVersion" ->
                failure(Reason.NO_SUCH_OBJECT, address, what, "there is no such object");
            case "NoSuchBucket", "InvalidBucketName" ->
                failure(Reason.MISCONFIGURED, address, what, "there is no such bucket" + said);
            case "PermanentRedirect", "AuthorizationHeaderMalformed" ->
                failure(Reason.MISCONFIGURED, address, what, "it has another region or endpoint" + said);
            case "AccessDenied", "ExpiredToken", "InvalidToken" ->
                failure(Reason.DENIED, address, what, "the login is refused" + said);
            default ->
                switch (refusal.status()) {
                    case 401, 403 -> failure(Reason.DENIED, address, what, "the login is refused" + said);
                    case 301, 302, 404, 405 ->
                        failure(
                                Reason.MISCONFIGURED,
                                address,
                                what,
                                "the endpoint doesn't answer as an S3 server does" + said);
                    default -> failure(Reason.UNAVAILABLE, address, what, "the server failed" + said);
                };
        };
    }

    static BucketException failure(Reason reason, BucketAddress address, String what, String why) {
        return new BucketException(reason, "can't " + what + " in " + address + ": " + why);
    }
}
