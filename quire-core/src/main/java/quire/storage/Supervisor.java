package quire.storage;

import java.io.IOException;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicBoolean;
import org.jspecify.annotations.Nullable;
import quire.model.Entry;
import quire.model.OffsetRange;

/** Runs a store's tasks and tells its listener what happens, until the store is closed or a task fails. */
final class Supervisor {
    private final Executor engine;
    private final AtomicBoolean stopped = new AtomicBoolean();
    private Store.@Nullable Listener listener;

    interface DiskTask {
        void run() throws IOException;
    }

    Supervisor(Executor engine) {
        this.engine = engine;
    }

    void listen(Store.Listener newListener) {
        listener = newListener;
    }

    boolean isStopped() {
        return stopped.get();
    }

    void stop() {
        stopped.set(true);
    }

    /** Runs the task unless the store has stopped. Its failure stops the store: a failed flush is never retried. */
    void run(Executor lane, DiskTask task) {
        lane.execute(() -> {
            try {
                if (!isStopped()) {
                    task.run();
                }
            } catch (IOException e) {
                fail(e);
            } catch (RuntimeException | OutOfMemoryError e) {
                fail(new IOException("storage broke down: " + e, e));
                throw e;
            }
        });
    }

    void onEngine(Runnable task) {
        engine.execute(() -> {
            if (!isStopped()) {
                task.run();
            }
        });
    }

    private void fail(IOException cause) {
        if (!stopped.getAndSet(true)) {
            engine.execute(() -> {
                if (listener != null) {
                    listener.failed(cause);
                }
            });
        }
    }

    void flushed(int journal) {
        if (listener != null) {
            listener.flushed(journal);
        }
    }

    void applied(int journal, Entry entry) {
        if (listener != null) {
            listener.applied(journal, entry);
        }
    }

    /** Any thread may call it. */
    void damaged(Holdings replica, OffsetRange range) {
        onEngine(() -> {
            if (listener != null && !replica.isDropped()) {
                listener.damaged(replica.journal(), range);
            }
        });
    }
}
