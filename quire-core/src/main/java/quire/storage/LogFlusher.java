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
    /** Flushes larger than this gain less from padding than writing everything twice costs them. */
    private static final int SMALL_FLUSH_BYTES = 16 << 10;

    private final Disk disk;
    private final ByteBuffer zeros;
    private final DataFiles files;
    private final LogCache cache;
    private final Health health;
    private final Executor lane;
    private final LongConsumer onFlushed;
    private final AtomicBoolean queued = new AtomicBoolean();
    private volatile long wantedAddress;
    private volatile boolean isOutOfSpace;
    private long flushedAddress;
    private @Nullable DataFile segment;
    private long paddedAddress;
    private long usualFlushBytes;

    /** @param onFlushed is given each newly flushed address, on the engine thread */
    LogFlusher(StoreParts parts, LongConsumer onFlushed) {
        this.disk = parts.disk();
        this.zeros = ByteBuffer.allocateDirect(parts.config().segmentBytes() / 64);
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
            health.run(lane, this::flush);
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
                flushWithin(file, Math.min(target, file.end()));
            }
        } catch (DiskFullException e) {
            isOutOfSpace = true;
        }
        long after = flushedAddress;
        health.logBytes.add(after - before);
        health.flushes.increment();
        health.flushNanos.add(System.nanoTime() - startNanos);
        health.onEngine(() -> onFlushed.accept(after));
    }

    private void flushWithin(DataFile file, long target) throws IOException {
        if (file != segment) {
            disk.create(file.name());
            disk.syncDirectory();
            segment = file;
            paddedAddress = 0;
        }
        for (long address = flushedAddress; address < target; ) {
            ByteBuffer part = cache.unflushed(address, target);
            disk.write(file.name(), address - file.address(), part);
            address += part.remaining();
        }
        usualFlushBytes += (target - flushedAddress - usualFlushBytes) / 8;
        if (target > paddedAddress && usualFlushBytes < SMALL_FLUSH_BYTES) {
            pad(file, target);
        }
        disk.sync(file.name());
        flushedAddress = target;
    }

    /** A flush that overwrites needn't wait for the file system's own journal, as one that grows a file must. */
    private void pad(DataFile file, long from) throws IOException {
        try {
            disk.write(file.name(), from - file.address(), zeros);
            paddedAddress = from + zeros.limit();
        } catch (DiskFullException e) {
            // The records fitted, which is all that matters.
        }
    }
}
