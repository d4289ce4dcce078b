package quire.storage;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Objects;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Moves the log from memory to disk: one write and one flush at a time, for everything asked for by then.
 *
 * <p>A segment is created only once its predecessor is flushed, so only the last one can have a torn tail.
 */
final class LogFlusher {
    private final Disk disk;
    private final DataFiles files;
    private final LogCache cache;
    private final Health health;
    private final Executor lane;
    private final LongConsumer onFlushed;
    private final AtomicBoolean queued = new AtomicBoolean();
    private volatile long wantedAddress;
    private long flushedAddress;
    private @Nullable DataFile segment;

    /** @param onFlushed is given each newly flushed address, on the engine thread */
    LogFlusher(StoreParts parts, LongConsumer onFlushed) {
        this.disk = parts.disk();
        this.files = parts.files();
        this.cache = parts.cache();
        this.health = parts.health();
        this.lane = parts.threads().flusher();
        this.onFlushed = onFlushed;
        this.flushedAddress = cache.endAddress();
        this.wantedAddress = flushedAddress;
    }

    void flushTo(long address) {
        if (address > wantedAddress) {
            wantedAddress = address;
            if (!queued.getAndSet(true)) {
                health.run(lane, this::flush);
            }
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
        health.logBytes.add(target - flushedAddress);
        while (flushedAddress < target) {
            DataFile file = Objects.requireNonNull(files.holding(flushedAddress));
            flushWithin(file, Math.min(target, file.end()));
        }
        health.flushes.increment();
        health.flushNanos.add(System.nanoTime() - startNanos);
        health.onEngine(() -> onFlushed.accept(target));
    }

    private void flushWithin(DataFile file, long target) throws IOException {
        if (file != segment) {
            disk.create(file.name());
            disk.syncDirectory();
            segment = file;
        }
        for (long address = flushedAddress; address < target; ) {
            ByteBuffer part = cache.unflushed(address, target);
            disk.write(file.name(), address - file.address(), part);
            address += part.remaining();
        }
        disk.sync(file.name());
        flushedAddress = target;
    }
}
