package quire.kafka.net.share;

import java.util.LinkedHashMap;
import java.util.SequencedMap;

/** A node's line for requests so large that it holds only one at a time. Any event loop may use it. */
public final class HugeRequests {
    public static final int ABOVE_BYTES = 32 << 20;

    private final SequencedMap<RequestMemory.Reservation, Runnable> line = new LinkedHashMap<>();

    /** Joins the line, if it hasn't yet, and says whether it is first. */
    synchronized boolean isTurnOf(RequestMemory.Reservation request, Runnable onTurn) {
        line.putIfAbsent(request, onTurn);
        return line.firstEntry().getKey() == request;
    }

    synchronized boolean isAnyWaiting() {
        return line.size() > 1;
    }

    synchronized void leave(RequestMemory.Reservation request) {
        line.remove(request);
        if (!line.isEmpty()) {
            line.firstEntry().getValue().run();
        }
    }
}
