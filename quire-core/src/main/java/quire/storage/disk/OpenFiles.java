package quire.storage.disk;

import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.IOException;
import java.nio.channels.ClosedChannelException;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;

/** Keeps the most recently used files of a directory open, so that descriptors don't grow with retained data. */
final class OpenFiles {
    private static final int LIMIT = 128;

    private final Path directory;
    private final Map<String, Handle> handles = new ConcurrentHashMap<>();
    /** The clock by which uses are dated. */
    private volatile long openings;

    private boolean closed;

    OpenFiles(Path directory) {
        this.directory = directory;
    }

    /** An open file. Closing it only gives it back. */
    final class Handle implements AutoCloseable {
        final FileChannel channel;
        final ExactReads exactReads;
        /** Such a file stays open, because a failed write-back might not be reported to a later descriptor. */
        volatile boolean unsynced;
        /** The cache counts as one. At zero it can't be borrowed. */
        private final AtomicInteger users = new AtomicInteger(1);
        /** Only a hint, so threads needn't agree on it. */
        private long lastUse;

        private Handle(Path path) throws IOException {
            this.channel = FileChannel.open(path, READ, WRITE);
            this.exactReads = new ExactReads(path);
        }

        /** Interrupting one reader closes the channel for all. */
        private boolean tryBorrow() {
            lastUse = openings;
            return channel.isOpen() && users.getAndUpdate(count -> count == 0 ? 0 : count + 1) > 0;
        }

        /** Nobody can write to it while this looks at {@link #unsynced}. */
        private boolean closeIfIdle() {
            if (!users.compareAndSet(1, 0)) {
                return false;
            }
            if (unsynced) {
                users.set(1);
                return false;
            }
            closeDescriptors();
            return true;
        }

        @Override
        public void close() {
            if (users.decrementAndGet() == 0) {
                closeDescriptors();
            }
        }

        private void closeDescriptors() {
            closeQuietly(channel);
            exactReads.close();
        }
    }

    /** It takes no lock if the file is open, since every batch of a backlog may need a read of its own. */
    Handle borrow(String name) throws IOException {
        return handles.get(name) instanceof Handle handle && handle.tryBorrow() ? handle : open(name);
    }

    private synchronized Handle open(String name) throws IOException {
        if (closed) {
            throw new ClosedChannelException();
        }
        if (handles.get(name) instanceof Handle handle && handle.tryBorrow()) {
            return handle;
        }
        if (handles.remove(name) instanceof Handle broken) {
            broken.close();
        }
        evictIfFull();
        var handle = new Handle(directory.resolve(name));
        handle.lastUse = ++openings;
        handle.users.incrementAndGet();
        handles.put(name, handle);
        return handle;
    }

    private void evictIfFull() {
        while (handles.size() >= LIMIT && leastUsedIdle() instanceof String name) {
            handles.computeIfPresent(name, (_, handle) -> handle.closeIfIdle() ? null : handle);
        }
    }

    private @Nullable String leastUsedIdle() {
        String least = null;
        long leastUse = Long.MAX_VALUE;
        for (var each : handles.entrySet()) {
            Handle handle = each.getValue();
            if (handle.lastUse < leastUse && !handle.unsynced && handle.users.get() == 1) {
                least = each.getKey();
                leastUse = handle.lastUse;
            }
        }
        return least;
    }

    /** Closing a deleted file frees its blocks, which is slow, so it happens outside the lock. */
    void forget(String name) {
        Handle handle;
        synchronized (this) {
            handle = handles.remove(name);
        }
        if (handle != null) {
            handle.close();
        }
    }

    synchronized void close() {
        closed = true;
        List.copyOf(handles.keySet()).forEach(this::forget);
    }

    /** Nothing depends on closing: whatever had to be durable was synced. */
    static void closeQuietly(FileChannel channel) {
        try {
            channel.close();
        } catch (IOException e) {
            LoggerFactory.getLogger(OpenFiles.class).warn("Could not close a file: {}", e.toString());
        }
    }
}
