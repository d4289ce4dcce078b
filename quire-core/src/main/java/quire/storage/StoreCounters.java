package quire.storage;

import java.util.concurrent.atomic.LongAdder;
import quire.model.Histogram;

/** The running totals behind {@link StoreStats}. */
final class StoreCounters {
    final Histogram.Recorder flushLatency = new Histogram.Recorder();
    final LongAdder logBytes = new LongAdder();
    final LongAdder splitBytes = new LongAdder();
    final LongAdder indexBytes = new LongAdder();
    final LongAdder readBytes = new LongAdder();
    final LongAdder damagedRanges = new LongAdder();
}
