package quire.kafka.screen;

import org.apache.kafka.common.errors.InvalidRequestException;

/** The request is well formed, but asks too much. Unlike a malformed one, it gets an answer. */
public final class ExcessiveRequestException extends InvalidRequestException {
    private static final long serialVersionUID = 1;

    public ExcessiveRequestException(String message) {
        super(message);
    }

    public static ExcessiveRequestException listingMoreThan(int maxItems) {
        return new ExcessiveRequestException(
                "The request lists more than %d items. Ask for fewer at a time.".formatted(maxItems));
    }
}
