package quire.flow;

import java.util.ArrayDeque;

/** How many bytes had been sent when a probe left, for probes whose reports are still to come. */
final class SendHistory {
    /** About a second's worth, in case no report ever comes. */
    private static final int MOST_KEPT = 1024;

    private record Slice(long nanos, long bytes) {}

    private final ArrayDeque<Slice> recent = new ArrayDeque<>();
    private long earlierBytes;

    void add(long nowNanos, long bytes) {
        if (recent.size() == MOST_KEPT) {
            earlierBytes += recent.remove().bytes();
        }
        recent.add(new Slice(nowNanos, bytes));
    }

    /** It forgets what came before, so ask in order. */
    long bytesBefore(long nanos) {
        while (!recent.isEmpty() && recent.element().nanos() - nanos < 0) {
            earlierBytes += recent.remove().bytes();
        }
        return earlierBytes;
    }
}
