package quire.kafka.net;

import static java.util.concurrent.TimeUnit.SECONDS;

import java.util.ArrayDeque;
import java.util.List;
import java.util.Optional;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import java.util.stream.LongStream;
import quire.pacing.TcpInfo;

/** The connections that have had most of one loop's latest bytes. */
final class ReplySamples {
    private static final int BYTES_PER_SAMPLE = 256 << 10;

    /** As many recent ones take a mebibyte a second. Less fills no link that a node could work with. */
    static final int SAMPLES = 8;

    private static final long RECENT_NANOS = SECONDS.toNanos(2);

    private record Sample(Supplier<Optional<TcpInfo>> connection, long nanos) {}

    private final ArrayDeque<Sample> samples = new ArrayDeque<>();
    private final LongSupplier nanoClock;
    private long unsampledBytes;

    ReplySamples(LongSupplier nanoClock) {
        this.nanoClock = nanoClock;
    }

    /** For the loop's thread. */
    void onSending(Supplier<Optional<TcpInfo>> connection, long bytes) {
        for (unsampledBytes += bytes; unsampledBytes >= BYTES_PER_SAMPLE; unsampledBytes -= BYTES_PER_SAMPLE) {
            add(new Sample(connection, nanoClock.getAsLong()));
        }
    }

    private synchronized void add(Sample sample) {
        if (samples.size() == SAMPLES) {
            samples.remove();
        }
        samples.add(sample);
    }

    private synchronized List<Sample> all() {
        return List.copyOf(samples);
    }

    private synchronized void drop(Sample sample) {
        samples.remove(sample);
    }

    /** Of the samples that still count, in microseconds. Any thread may call it. */
    LongStream queues(long nowNanos) {
        LongStream.Builder queues = LongStream.builder();
        for (Sample sample : all()) {
            sample.connection()
                    .get()
                    .filter(info ->
                            nowNanos - sample.nanos() < RECENT_NANOS || info.undeliveredBytes() > BYTES_PER_SAMPLE / 4)
                    .ifPresentOrElse(info -> queues.add(queueMicros(info)), () -> drop(sample));
        }
        return queues.build();
    }

    /** A client that is short of CPU acknowledges late too, and its round trips show that long afterwards. But a queue holds bytes. */
    private static long queueMicros(TcpInfo info) {
        return info.undeliveredBytes() > 0 ? info.queueMicros() : 0;
    }
}
