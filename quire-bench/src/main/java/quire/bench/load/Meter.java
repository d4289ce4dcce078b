package quire.bench.load;

import java.nio.ByteBuffer;
import java.util.function.Consumer;
import org.HdrHistogram.Histogram;

/** Where one worker's clients report: it times each message from when it was due, and has it verified. */
final class Meter {
    /** Each waiting message holds its due time in memory, so an overload has to stop somewhere. */
    private static final long MAX_UNACKNOWLEDGED = 4_000_000;

    final Payloads payloads;
    private final Consumer<Throwable> onAbort;
    private MessageTally tally = new MessageTally();
    private long measureFromNanos = System.nanoTime();
    private long unacknowledged;
    private long unread;
    private long positioned;

    Meter(Payloads payloads, Consumer<Throwable> onAbort) {
        this.payloads = payloads;
        this.onAbort = onAbort;
    }

    /** Messages due before then are warm-up: verified and counted, but not timed. */
    void measureFrom(long nanos) {
        measureFromNanos = nanos;
    }

    void offer(LoadPartition partition, long dueNanos, int count) {
        if (unacknowledged > MAX_UNACKNOWLEDGED) {
            tally.shed += count;
            return;
        }
        tally.offered += count;
        unacknowledged += count;
        unread += count;
        partition.send(dueNanos, count);
        partition.offered += count;
    }

    void acknowledged(LoadPartition partition, long dueNanos, long offset, long now) {
        partition.ledger.acknowledged(offset);
        unacknowledged--;
        MessageTally.Part part = tally.of(kindOf(partition, dueNanos));
        part.acknowledged++;
        time(part.ack, dueNanos, now);
    }

    void received(LoadPartition partition, long offset, ByteBuffer buffer, int position, int length, long now) {
        if (!payloads.isIntact(buffer, position, length, partition.id)) {
            partition.ledger.corrupt(1);
            return;
        }
        if (!payloads.isFromThisRun(buffer, position)) {
            error("fetch: a late message from an earlier run");
            return;
        }
        long before = partition.ledger.readUpTo();
        partition.ledger.read(Payloads.sequence(buffer, position), offset);
        unread -= partition.ledger.readUpTo() - before;
        long dueNanos = Payloads.dueNanos(buffer, position);
        MessageTally.Part part = tally.of(kindOf(partition, dueNanos));
        part.read++;
        time(part.endToEnd, dueNanos, now);
    }

    /** A message counts as what its tenant was when it fell due, however late it completes. */
    Kind kindOf(LoadPartition partition, long dueNanos) {
        return partition.kindAt(dueNanos - measureFromNanos);
    }

    private void time(Histogram histogram, long dueNanos, long now) {
        if (dueNanos - measureFromNanos >= 0) {
            histogram.recordValue(Math.max(0, now - dueNanos) / 1_000);
        }
    }

    void expired(LoadPartition partition, long count) {
        partition.ledger.expired(count);
        unread -= count;
    }

    /** A consumer has found the end of its partition, and will read whatever is written from now on. */
    void positioned() {
        positioned++;
    }

    /** Counts something that clients recover from. */
    void error(String what) {
        tally.errors.merge(what, 1L, Long::sum);
    }

    /** Ends the run. Any thread may call this. */
    void abort(Throwable cause) {
        onAbort.accept(cause);
    }

    long unacknowledged() {
        return unacknowledged;
    }

    MessageTally tally() {
        return tally;
    }

    /** Hands over the tally and starts a new one. */
    Generator.Sample sample(long cpuNanos) {
        var sample = new Generator.Sample(tally, positioned, unacknowledged, unread, new long[] {cpuNanos});
        tally = new MessageTally();
        return sample;
    }
}
