package quire.storage.disk;

import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.IOException;
import java.nio.channels.ClosedChannelException;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.List;
import org.slf4j.LoggerFactory;

/** Keeps the most recently used files of a directory open, so that descriptors don't grow with retained data. */
final class OpenFiles {
    private static final int LIMIT = 128;

    private final Path directory;
    private final LinkedHashMap<String, Handle> handles = new LinkedHashMap<>(16, 0.75f, true);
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
        /** The cache counts as one. */
        private int users = 1;

        private Handle(Path path) throws IOException {
            this.channel = FileChannel.open(path, READ, WRITE);
            this.exactReads = new ExactReads(path);
        }

        @Override
        public void close() {
            if (release(this)) {
                closeQuietly(channel);
                exactReads.close();
            }
        }
    }

    synchronized Handle borrow(String name) throws IOException {
        if (closed) {
            throw new ClosedChannelException();
        }
        Handle handle = handles.get(name);
        // Interrupting one reader closes the channel for all.
        if (handle == null || !handle.channel.isOpen()) {
            if (handles.remove(name) instanceof Handle broken) {
                broken.close();
            }
            evictIfFull();
            handle = new Handle(directory.resolve(name));
            handles.put(name, handle);
        }
        handle.users++;
        return handle;
    }

    private void evictIfFull() {
        for (var oldestFirst = handles.values().iterator(); handles.size() >= LIMIT && oldestFirst.hasNext(); ) {
            Handle handle = oldestFirst.next();
            if (handle.users == 1 && !handle.unsynced) {
                oldestFirst.remove();
                handle.close();
            }
        }
    }

    private synchronized boolean release(Handle handle) {
        return --handle.users == 0;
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
