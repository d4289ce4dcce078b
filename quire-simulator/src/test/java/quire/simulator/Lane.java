package quire.simulator;

import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.Executor;
import java.util.function.LongSupplier;

/** One thread of a simulated process. Its tasks run in order, each after a delay of its own. */
final class Lane implements Executor {
    private final World world;
    private final LongSupplier delay;
    private final Runnable afterEach;
    private final Runnable step = this::step;
    private final ArrayDeque<Runnable> tasks = new ArrayDeque<>();
    private boolean scheduled;
    private boolean paused;
    private long pausedAt;
    private final Map<Long, Long> pausesByStart = new HashMap<>();
    private boolean ended;

    Lane(World world, LongSupplier delay, Runnable afterEach) {
        this.world = world;
        this.delay = delay;
        this.afterEach = afterEach;
    }

    @Override
    public void execute(Runnable task) {
        if (!ended) {
            tasks.add(task);
            schedule();
        }
    }

    /** Like a timer with a fixed delay: a thread that was held up doesn't make up for the calls that it missed. */
    void repeat(long period, Runnable task) {
        execute(() -> {
            task.run();
            world.after(period, () -> repeat(period, task));
        });
    }

    /** When it went on, if it was held up at that time, and so could first hear of what happened then. */
    long heardBy(long time) {
        return pausesByStart.entrySet().stream()
                .filter(pause -> pause.getKey() <= time)
                .mapToLong(Map.Entry::getValue)
                .reduce(time, Math::max);
    }

    void setPaused(boolean nowPaused) {
        if (nowPaused && !paused) {
            pausedAt = world.now();
        } else if (paused && !nowPaused) {
            pausesByStart.put(pausedAt, world.now());
        }
        paused = nowPaused;
        schedule();
    }

    boolean isIdle() {
        return tasks.isEmpty();
    }

    int waiting() {
        return tasks.size();
    }

    void end() {
        ended = true;
        tasks.clear();
    }

    private void schedule() {
        if (!scheduled && !paused && !tasks.isEmpty()) {
            scheduled = true;
            world.after(delay.getAsLong(), step);
        }
    }

    private void step() {
        if (!paused && !ended) {
            tasks.remove().run();
            if (!ended) {
                afterEach.run();
            }
        }
        scheduled = false;
        schedule();
    }
}
