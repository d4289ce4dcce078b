package quire.bench.wire;

import org.apache.kafka.common.errors.RetriableException;
import org.apache.kafka.common.protocol.Errors;

/** Sorts a broker's errors into those that a client retries and those that end the run. */
public final class ErrorCodes {
    private ErrorCodes() {}

    /** True for success and false for an error worth retrying. Any other error ends the run. */
    public static boolean succeeded(short errorCode, String action) {
        if (errorCode != 0) {
            endRunIfFatal(Errors.forCode(errorCode), action);
        }
        return errorCode == 0;
    }

    /** @param action completes the sentence "could not ..." */
    public static void endRunIfFatal(Errors error, String action) {
        if (error != Errors.NONE && !(error.exception() instanceof RetriableException)) {
            throw new BenchException("could not " + action + ": " + error);
        }
    }
}
