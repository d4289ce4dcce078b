package quire.storage;

import java.io.IOException;
import java.util.Objects;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.LongConsumer;

/**
 * Moves the log from memory to disk: one write and one flush at a time, for everything asked for by then.
 *
 * <p>A segment is created only once its predecessor is flushed, so only the last one can have a torn tail.
 */
final class LogFlusher {
    private final SegmentFile output;
    private final DataFiles files;
    private final Supervisor supervisor;
    private final StoreCounters counters;
    private final Executor lane;
    private final LongConsumer onFlushed;
    private final AtomicBoolean queued = new AtomicBoolean();
    private volatile long wantedAddress;
    private volatile boolean isOutOfSpace;
    private long flushedAddress;

    /** @param onFlushed is given each newly flushed address, on the engine thread */
    LogFlusher(StoreParts parts, LongConsumer onFlushed) {
        this.output = new SegmentFile(parts);
        this.files = parts.files();
        this.supervisor = parts.supervisor();
        this.counters = parts.counters();
        this.lane = parts.threads().flusher();
        this.onFlushed = onFlushed;
        this.flushedAddress = parts.cache().endAddress();
        this.wantedAddress = flushedAddress;
    }

    void flushTo(long address) {
        if (address > wantedAddress) {
            wantedAddress = address;
            if (!isOutOfSpace) {
                schedule();
            }
        }
    }

    /** Tries again if the last write found no room. Nothing was flushed in vain then: the bytes are still in memory. */
    void resume() {
        if (isOutOfSpace) {
            isOutOfSpace = false;
            schedule();
        }
    }

    private void schedule() {
        if (!queued.getAndSet(true)) {
            supervisor.run(lane, this::flush);
        }
    }

    private void flush() throws IOException {
        queued.set(false);
        long target = wantedAddress;
        if (target == flushedAddress) {
            return;
        }
        // Only ever reported, never acted on, so a simulation stays repeatable.
        long startNanos = System.nanoTime();
        long before = flushedAddress;
        try {
            while (flushedAddress < target) {
                DataFile file = Objects.requireNonNull(files.holding(flushedAddress));
                long end = Math.min(target, file.end());
                output.flush(file, flushedAddress, end);
                flushedAddress = end;
            }
        } catch (DiskFullException e) {
            isOutOfSpace = true;
        }
        long after = flushedAddress;
        counters.logBytes.add(after - before);
        counters.flushLatency.record(System.nanoTime() - startNanos);
        supervisor.onEngine(() -> onFlushed.accept(after));
    }
}
