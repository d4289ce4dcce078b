package quire.kafka.net;

import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/** One API's end of one connection. It is made when first needed, and called on the connection's loop. */
public interface Endpoint {
    /**
     * Starts a request, and sees to it that the exchange is finished exactly once. Throwing means that the request is
     * malformed and nothing was started; it closes the connection, unless {@link InFlightRequest#parse} found the request
     * excessive, which is answered with an error.
     *
     * @param body valid only during the call
     */
    void serve(InFlightRequest request, ByteBuffer body);

    /** A request that is waiting by choice should stop, since a later request or a close are waiting for it. */
    default void hurry() {}

    /** The client is asking where an epoch ended, as a consumer does just before it starts to fetch a partition here. */
    default void onEpochQuestion() {}

    /** Asked of Produce's endpoint, and only while a write without sequence numbers has met a debt. */
    default @Nullable WriteDeadlines writeDeadlines() {
        return null;
    }

    /** Whether the client would lose something if the connection were closed for being idle. */
    default boolean expectsSilence() {
        return false;
    }

    /** Just before {@link #closed}, if it had been idle for exactly as long as Java clients allow by default. Its client is likely to return. */
    default void onClosedAsIdle() {}

    /** The connection is gone. Unfinished exchanges must still be finished. */
    default void closed() {}
}
