package quire.bucket;

import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import quire.spi.BucketException;
import quire.spi.BucketException.Reason;
import software.amazon.awssdk.services.s3.model.S3Exception;

/** Words a server's refusal so that it names what the operator must change. */
final class S3Errors {
    private static final Set<Integer> STATUSES_OF_AN_UNKNOWN_CALL = Set.of(400, 404, 405, 501);

    private S3Errors() {}

    static boolean isUnknownCall(S3Exception refusal) {
        return STATUSES_OF_AN_UNKNOWN_CALL.contains(refusal.statusCode());
    }

    static BucketException of(BucketAddress address, String what, RuntimeException failure) {
        if (failure instanceof S3Exception refusal && refusal.awsErrorDetails() != null) {
            var details = refusal.awsErrorDetails();
            return of(address, what, refusal.statusCode(), details.errorCode(), details.errorMessage());
        }
        Throwable cause = failure;
        while (cause.getCause() != null) {
            cause = cause.getCause();
        }
        return failure(Reason.UNAVAILABLE, address, what, "no answer (" + cause + ")");
    }

    static BucketException of(
            BucketAddress address, String what, int status, @Nullable String code, @Nullable String message) {
        String said = code == null ? " (HTTP " + status + ")" : " (" + code + ": " + message + ")";
        return switch (Objects.toString(code, "")) {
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
                switch (status) {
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
