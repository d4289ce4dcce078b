package quire.groups.scheduling;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.Executor;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.ToLongFunction;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.coordinator.common.runtime.CoordinatorEvent;
import org.apache.kafka.coordinator.common.runtime.CoordinatorEventProcessor;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import quire.kafka.ThreadProgress;
import quire.model.metadata.Quota;
import quire.model.metadata.Topic;

/**
 * The coordinator's one thread. Each tenant's tasks run in the order given, and tenants take equal turns.
 *
 * <p>The library's events don't say whose they are. So it is only ever called from within a task, and the events that
 * it makes then run as part of that task. Those from other threads report commits, and go before everything else.
 */
public final class FairScheduler implements CoordinatorEventProcessor {
    private static final Logger LOG = LoggerFactory.getLogger(FairScheduler.class);
    private static final int MAX_WAITING_TASKS = 20_000;

    /** A tenant with quotas gets a third of the thread at most, even when nobody else wants it. */
    private static final int TIME_FACTOR = 3;

    /** How many bytes read cost as much as one written. */
    private static final int READS_PER_WRITE = 8;

    private final ToLongFunction<String> logBytesPerSecond;
    private final Thread thread =
            Thread.ofPlatform().name("quire-groups-events").daemon().unstarted(this::work);
    private final Map<String, TenantTaskQueue> lanes = new HashMap<>();
    private final Deque<TenantTaskQueue> rotation = new ArrayDeque<>();
    private final Queue<TenantTaskQueue> retiring = new ArrayDeque<>();
    private final Queue<CoordinatorEvent> reports = new ArrayDeque<>();
    private boolean closed;
    private volatile long step = ThreadProgress.IDLE;

    // These belong to the thread.
    private final Queue<CoordinatorEvent> followUps = new ArrayDeque<>();
    private @Nullable TenantTaskQueue current;
    private long sleepNanos;
    private long steps;

    /** @param logBytesPerSecond for a tenant. {@link Quota#UNLIMITED} leaves it unpaced. */
    public FairScheduler(ToLongFunction<String> logBytesPerSecond) {
        this.logBytesPerSecond = logBytesPerSecond;
    }

    public void start() {
        thread.start();
    }

    /** Any thread. See {@link ThreadProgress#step}. */
    public long step() {
        return step;
    }

    /** For work that is bounded by other means, and can't be refused. */
    public Executor laneOf(String tenant) {
        return task -> submit(tenant, task);
    }

    /** For loading and compacting shards, which take their turns like one more tenant. */
    public Executor housekeeping() {
        return laneOf(Topic.GROUPS);
    }

    /** False if the tenant has too many of these waiting already. Its other tasks don't count. */
    public synchronized boolean trySubmit(String tenant, Runnable task) {
        TenantTaskQueue queue = laneFor(tenant);
        if (queue.refusableTasks >= MAX_WAITING_TASKS) {
            return false;
        }
        queue.refusableTasks++;
        return submit(tenant, () -> {
            synchronized (this) {
                queue.refusableTasks--;
            }
            task.run();
        });
    }

    private TenantTaskQueue laneFor(String tenant) {
        return lanes.computeIfAbsent(tenant, _ -> new TenantTaskQueue(tenant, System.nanoTime()));
    }

    /** For a request that holds its part of the request memory while it waits. False only once closed. */
    public boolean submit(String tenant, Runnable task) {
        synchronized (this) {
            if (closed) {
                return false;
            }
            TenantTaskQueue queue = laneFor(tenant);
            queue.tasks.add(task);
            if (!queue.isInRotation) {
                queue.isInRotation = true;
                rotation.addLast(queue);
            }
        }
        LockSupport.unpark(thread);
        return true;
    }

    /** Charges a write to the running task's tenant. The result must be run, on any thread, once it has an outcome. */
    public Runnable chargeWrite(int bytes) {
        TenantTaskQueue queue = current;
        if (queue == null) {
            return () -> {};
        }
        long rate = logBytesPerSecond.applyAsLong(queue.tenant);
        synchronized (this) {
            queue.uncommittedBytes += bytes;
            queue.owe(rate == Quota.UNLIMITED ? 0 : TimeUnit.SECONDS.toNanos(bytes) / rate, System.nanoTime());
        }
        return () -> {
            synchronized (this) {
                queue.uncommittedBytes -= bytes;
            }
            LockSupport.unpark(thread);
        };
    }

    /** Charges what has been read out of a tenant's groups, which a few bytes of request can make megabytes. */
    public synchronized void chargeRead(String tenant, long bytes) {
        long rate = logBytesPerSecond.applyAsLong(tenant);
        if (rate != Quota.UNLIMITED && lanes.get(tenant) instanceof TenantTaskQueue queue) {
            queue.owe(TimeUnit.SECONDS.toNanos(bytes) / READS_PER_WRITE / rate, System.nanoTime());
        }
    }

    /** Lets a task see the effect of what it has asked of the library so far. */
    public void runEvents() {
        for (CoordinatorEvent event = followUps.poll(); event != null; event = followUps.poll()) {
            event.run();
        }
    }

    @Override
    public void enqueueFirst(CoordinatorEvent event) {
        enqueueLast(event);
    }

    @Override
    public void enqueueLast(CoordinatorEvent event) {
        if (Thread.currentThread() == thread) {
            followUps.add(event);
            return;
        }
        synchronized (this) {
            if (closed) {
                throw new RejectedExecutionException("the coordinator has shut down");
            }
            reports.add(event);
        }
        LockSupport.unpark(thread);
    }

    private void work() {
        while (takeReports()) {
            runLogged(() -> {});
            Runnable task = nextTask();
            if (task != null) {
                long startNanos = System.nanoTime();
                runLogged(task);
                finishTask(System.nanoTime() - startNanos);
            } else {
                LockSupport.parkNanos(sleepNanos);
            }
        }
        followUps.forEach(event -> event.complete(Errors.NOT_COORDINATOR.exception()));
    }

    private void runLogged(Runnable task) {
        step = steps++;
        try {
            task.run();
            runEvents();
        } catch (RuntimeException | LinkageError | StackOverflowError e) {
            LOG.error("Consumer groups on this node may be unavailable after an unexpected failure", e);
        }
        // Not reached if an error ends the thread, which then counts as stuck.
        step = ThreadProgress.IDLE;
    }

    /** False once closed. */
    private synchronized boolean takeReports() {
        followUps.addAll(reports);
        reports.clear();
        return !closed;
    }

    /** Leaves the task's lane at the head of the rotation. If there is none, it sets how long to sleep. */
    private synchronized @Nullable Runnable nextTask() {
        long now = System.nanoTime();
        forgetIdleLanes(now);
        // The wake-up for a report may have been used up by a wait for one of the library's locks.
        sleepNanos = reports.isEmpty() ? Long.MAX_VALUE : 0;
        for (int held = 0; held < rotation.size(); rotation.addLast(rotation.removeFirst())) {
            TenantTaskQueue queue = rotation.getFirst();
            long delayNanos = queue.delayNanos(now);
            if (delayNanos > 0) {
                sleepNanos = Math.min(sleepNanos, delayNanos);
                held++;
            } else if (queue.overrunNanos >= TenantTaskQueue.TURN_NANOS) {
                queue.overrunNanos -= TenantTaskQueue.TURN_NANOS;
                held = 0;
            } else {
                current = queue;
                return queue.tasks.remove();
            }
        }
        return null;
    }

    private synchronized void finishTask(long nanos) {
        current = null;
        TenantTaskQueue queue = rotation.getFirst();
        if (logBytesPerSecond.applyAsLong(queue.tenant) != Quota.UNLIMITED) {
            queue.owe(TIME_FACTOR * nanos, System.nanoTime());
        }
        queue.overrunNanos += nanos;
        if (queue.tasks.isEmpty()) {
            rotation.removeFirst();
            queue.isInRotation = false;
            queue.overrunNanos = 0;
            if (!queue.isRetiring) {
                queue.isRetiring = true;
                retiring.add(queue);
            }
        }
    }

    /** More for each task than it can add, so idle tenants leave nothing behind, and need no timer. */
    private void forgetIdleLanes(long nowNanos) {
        for (int left = Math.min(retiring.size(), 4); left > 0; left--) {
            TenantTaskQueue queue = retiring.remove();
            if (queue.isForgettable(nowNanos)) {
                lanes.remove(queue.tenant);
            } else {
                retiring.add(queue);
            }
        }
    }

    @Override
    public void close() throws InterruptedException {
        synchronized (this) {
            closed = true;
        }
        LockSupport.unpark(thread);
        thread.join(2000);
    }
}
