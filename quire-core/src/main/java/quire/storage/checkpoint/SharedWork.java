package quire.storage.checkpoint;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicInteger;
import quire.model.WatchedFuture;

/**
 * Independent tasks that idle threads may help with. Their owner does those that nobody has begun, so it never waits for
 * an executor to get round to it.
 */
final class SharedWork implements Runnable {
    private final List<? extends Runnable> tasks;
    private final List<CompletableFuture<Boolean>> outcomes = new ArrayList<>();
    private final AtomicInteger next = new AtomicInteger();

    private SharedWork(List<? extends Runnable> tasks) {
        this.tasks = tasks;
        while (outcomes.size() < tasks.size()) {
            outcomes.add(new WatchedFuture<>());
        }
    }

    static SharedWork offer(List<? extends Runnable> tasks, List<Executor> helpers) {
        SharedWork work = new SharedWork(tasks);
        for (Executor helper : helpers) {
            helper.execute(work);
        }
        return work;
    }

    @Override
    public void run() {
        for (int i = next.getAndIncrement(); i < tasks.size(); i = next.getAndIncrement()) {
            try {
                tasks.get(i).run();
                outcomes.get(i).complete(true);
            } catch (RuntimeException | Error e) {
                outcomes.get(i).completeExceptionally(e);
            }
        }
    }

    /** Returns once all are done, or throws what the first to fail threw. */
    void finish() {
        run();
        try {
            for (CompletableFuture<Boolean> outcome : outcomes) {
                outcome.join();
            }
        } catch (CompletionException e) {
            throw e.getCause() instanceof RuntimeException cause ? cause : e;
        }
    }
}
