package quire.storage.runtime;

import java.util.concurrent.atomic.LongAdder;
import quire.model.Histogram;

/** The running totals behind {@code StoreStats}. */
public final class StoreCounters {
    public final Histogram.Recorder flushLatency = new Histogram.Recorder();
    public final LongAdder logBytes = new LongAdder();
    public final LongAdder rewrittenBytes = new LongAdder();
    public final LongAdder indexBytes = new LongAdder();
    public final LongAdder readBytes = new LongAdder();
    public final LongAdder damagedRanges = new LongAdder();
}
