package quire.broker.status;

import java.util.function.LongSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import quire.broker.replica.LocalJournal;

/** Times a new leader from its election until it serves. It must be made before the epoch's first entry is appended. */
public final class TakeoverTimer {
    private static final Logger LOG = LoggerFactory.getLogger(TakeoverTimer.class);

    private final LocalJournal journal;
    private final LongSupplier clock;
    private final Telemetry telemetry;
    private final int epoch;
    private final long electedNanos;
    private final long quietMillisAtElection;

    public TakeoverTimer(LocalJournal journal, LongSupplier clock, Telemetry telemetry) {
        this.journal = journal;
        this.clock = clock;
        this.telemetry = telemetry;
        this.epoch = journal.row().epoch();
        this.electedNanos = clock.getAsLong();
        this.quietMillisAtElection = journal.clock().nowMillis() - journal.lastStampMillis();
    }

    public void onServing() {
        long nanos = clock.getAsLong() - electedNanos;
        telemetry.tookOver(journal.id(), electedNanos + nanos);
        if (epoch > 1) {
            LOG.info(
                    "Took over journal {} in {} ms, {} ms after its last entry",
                    journal.id(),
                    nanos / 1_000_000,
                    quietMillisAtElection + nanos / 1_000_000);
        }
    }
}
