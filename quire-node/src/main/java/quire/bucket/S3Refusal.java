package quire.bucket;

import java.io.UncheckedIOException;

/** A server's answer that isn't a success. */
final class S3Refusal extends RuntimeException {
    private final int status;
    private final String code;

    private S3Refusal(int status, String code, String message) {
        super(code.isEmpty() ? "HTTP " + status : code + ": " + message);
        this.status = status;
        this.code = code;
    }

    static S3Refusal of(int status, XmlElement error) {
        return new S3Refusal(status, error.text("Code"), error.text("Message"));
    }

    static S3Refusal of(int status, byte[] body) {
        try {
            return of(status, XmlElement.parse(body));
        } catch (UncheckedIOException notFromAnS3Server) {
            return new S3Refusal(status, "", "");
        }
    }

    int status() {
        return status;
    }

    /** S3's name for the error, or empty if the answer has none. */
    String code() {
        return code;
    }
}
