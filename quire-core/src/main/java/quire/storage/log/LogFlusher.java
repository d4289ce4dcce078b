package quire.storage.log;

import java.io.IOException;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.LongConsumer;
import quire.storage.disk.DiskFullException;
import quire.storage.runtime.StoreCounters;
import quire.storage.runtime.TaskRunner;

/**
 * Moves the log from memory to disk: one write and one flush at a time, for everything asked for by then.
 *
 * <p>A segment is created only once its predecessor is flushed, so only the last one can have a torn tail.
 */
public final class LogFlusher {
    private final SegmentWriter output;
    private final DataFiles files;
    private final TaskRunner tasks;
    private final StoreCounters counters;

    private final AtomicBoolean queued = new AtomicBoolean();
    private volatile long wantedAddress;
    private volatile boolean isOutOfSpace;
    private long flushedAddress;
    private LongConsumer onFlushed = _ -> {};
    private TaskRunner.DiskTask beforeFlush = () -> {};

    public LogFlusher(
            SegmentWriter output, DataFiles files, TaskRunner tasks, StoreCounters counters, long startAddress) {
        this.output = output;
        this.files = files;
        this.tasks = tasks;
        this.counters = counters;
        this.flushedAddress = startAddress;
        this.wantedAddress = startAddress;
    }

    /** @param listener is given each newly flushed address, on the engine thread */
    void whenFlushed(LongConsumer listener) {
        onFlushed = listener;
    }

    /** @param task is run on the flusher's thread, once it is settled which records the flush will write */
    public void beforeEachFlush(TaskRunner.DiskTask task) {
        beforeFlush = task;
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
            tasks.onFlusher(this::flush);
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
            beforeFlush.run();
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
        tasks.onEngine(() -> onFlushed.accept(after));
    }
}
