package quire.storage.runtime;

import java.io.IOException;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;
import quire.model.OffsetRange;
import quire.model.entry.Entry;
import quire.storage.Store;
import quire.storage.StoreThreads;

/** Runs a store's tasks and tells its listener what happens, until the store is closed or a task fails. */
public final class TaskRunner {
    private final StoreThreads threads;
    private final AtomicBoolean stopped = new AtomicBoolean();
    private final AtomicLong doneInBackground = new AtomicLong();
    private Store.@Nullable Listener listener;

    public interface DiskTask {
        void run() throws IOException;
    }

    public TaskRunner(StoreThreads threads) {
        this.threads = threads;
    }

    public void listen(Store.Listener newListener) {
        listener = newListener;
    }

    public boolean isStopped() {
        return stopped.get();
    }

    public void stop() {
        stopped.set(true);
    }

    public void onFlusher(DiskTask task) {
        run(threads.flusher(), task);
    }

    public void inBackground(DiskTask task) {
        run(threads.background(), () -> {
            task.run();
            doneInBackground.incrementAndGet();
        });
    }

    public long doneInBackground() {
        return doneInBackground.get();
    }

    /** As in {@link StoreThreads}. */
    public long backgroundCpuNanos() {
        return threads.backgroundCpuNanos().getAsLong();
    }

    /** Runs the task unless the store has stopped. Its failure stops the store: a failed flush is never retried. */
    private void run(Executor lane, DiskTask task) {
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

    public void onEngine(Runnable task) {
        threads.engine().execute(() -> {
            if (!isStopped()) {
                task.run();
            }
        });
    }

    private void fail(IOException cause) {
        if (!stopped.getAndSet(true)) {
            threads.engine().execute(() -> {
                if (listener != null) {
                    listener.failed(cause);
                }
            });
        }
    }

    public void flushed(int journal) {
        if (listener != null) {
            listener.flushed(journal);
        }
    }

    public void applied(int journal, Entry entry) {
        if (listener != null) {
            listener.applied(journal, entry);
        }
    }

    public void damaged(int journal, OffsetRange range) {
        if (listener != null) {
            listener.damaged(journal, range);
        }
    }
}
