package quire.broker.status;

import java.util.Arrays;
import java.util.stream.Stream;
import quire.broker.BrokerStatus.Latencies;
import quire.model.Histogram;
import quire.model.Ticks;
import quire.model.metadata.JournalKind;

/** How long batches wait for their acknowledgements, in each kind of journal. For the engine thread. */
final class AckLatency {
    /** What counts as recent goes back one to two of these. */
    private static final int PERIOD_TICKS = 10 * Ticks.PER_SECOND;

    private final Histogram.Recorder[] byKind =
            Stream.of(JournalKind.values()).map(_ -> new Histogram.Recorder()).toArray(Histogram.Recorder[]::new);
    private Latencies atPeriodStart = sinceStart();
    private Latencies atLastPeriodStart = atPeriodStart;
    private long tick;

    void record(JournalKind kind, long nanos) {
        byKind[kind.ordinal()].record(nanos);
    }

    void tick() {
        if (++tick % PERIOD_TICKS == 0) {
            atLastPeriodStart = atPeriodStart;
            atPeriodStart = sinceStart();
        }
    }

    long sumMicros() {
        return Arrays.stream(byKind).mapToLong(Histogram.Recorder::sumMicros).sum();
    }

    /** With the commits of consumer groups, which are neither quiet nor hot. */
    Histogram all() {
        return Arrays.stream(byKind)
                .map(Histogram.Recorder::snapshot)
                .reduce(Histogram::plus)
                .orElseThrow();
    }

    Latencies sinceStart() {
        return new Latencies(
                byKind[JournalKind.QUIET.ordinal()].snapshot(), byKind[JournalKind.HOT.ordinal()].snapshot());
    }

    Latencies recent() {
        Latencies now = sinceStart();
        return new Latencies(
                now.quiet().since(atLastPeriodStart.quiet()), now.hot().since(atLastPeriodStart.hot()));
    }
}
