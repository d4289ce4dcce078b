package quire.kafka;

import java.util.concurrent.CompletableFuture;
import org.apache.kafka.common.errors.RetriableException;
import quire.model.RequestCancellation;

/**
 * What is known of the client of a request that ended its connection's silence. A cut may have held the request up, and
 * the client's hang-up would then show a moment later (see {@code LateBytes}).
 *
 * <p>A request that could undo something calls {@link #settle} and waits. One that couldn't asks {@link #socket} instead,
 * and goes on at once. Asked directly, this counts the client as gone until the doubt is settled in its favour.
 *
 * <p>No later request of the connection starts while one that began unsettled is unanswered. Any thread may ask.
 */
public interface LateRequestCheck extends RequestCancellation {
    /** An attempt has changed nothing, and is to be repeated once the doubt is settled. */
    final class Unsettled extends RetriableException {
        @Override
        public synchronized Throwable fillInStackTrace() {
            return this;
        }
    }

    /** The request was sent after this, by {@link System#nanoTime}. */
    long silentFromNanos();

    /** Knows only of a hang-up that has arrived. */
    RequestCancellation socket();

    /** Completes when a hang-up would have shown, or is known to be able to hide behind unread requests. */
    CompletableFuture<Void> settle();

    boolean isSettled();

    /** Whether it is settled, and no hang-up can be hiding. */
    boolean isCleared();

    @Override
    default long silentMillis() {
        return isCleared() ? socket().silentMillis() : GONE;
    }

    /** For a command, since the controller can tell whether its age matters. */
    default RequestCancellation asOldAsItMayBe() {
        return () -> Math.max(
                socket().silentMillis(), isCleared() ? 0 : (System.nanoTime() - silentFromNanos()) / 1_000_000);
    }
}
