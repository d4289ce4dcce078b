package quire.node;

import quire.model.Histogram;

/** How long the log's latest flushes took. One thread feeds it, and any may ask. */
final class FlushMeter {
    private long count;
    private long sumMicros;
    private volatile long meanMicros;

    void note(Histogram ever) {
        if (ever.count() > count) {
            meanMicros = (ever.sumMicros() - sumMicros) / (ever.count() - count);
            count = ever.count();
            sumMicros = ever.sumMicros();
        }
    }

    long meanMicros() {
        return meanMicros;
    }
}
