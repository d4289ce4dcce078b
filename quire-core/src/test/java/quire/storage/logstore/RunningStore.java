package quire.storage.logstore;

import java.io.IOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.random.RandomGenerator;
import quire.model.OffsetRange;
import quire.model.entry.Entry;
import quire.storage.Store;
import quire.storage.StoreConfig;
import quire.storage.StoreThreads;
import quire.storage.disk.SimulatedDisk;

/** One run of a store, whose threads move only when a test says so, and in a random order. */
final class RunningStore implements Store.Listener {
    record Damage(int journal, OffsetRange range) {}

    final SimulatedDisk disk;
    final Store store;
    final List<Damage> damage = new ArrayList<>();
    final List<IOException> failures = new ArrayList<>();

    long backgroundCpuNanos;

    private final RandomGenerator random;
    private final List<Queue<Runnable>> lanes = List.of(new ArrayDeque<>(), new ArrayDeque<>(), new ArrayDeque<>());
    private long nowMillis;

    RunningStore(SimulatedDisk disk, StoreConfig config, RandomGenerator random) throws IOException {
        this.disk = disk;
        this.random = random;
        var threads =
                new StoreThreads(lanes.get(0)::add, lanes.get(1)::add, lanes.get(2)::add, () -> backgroundCpuNanos);
        store = LogStore.open(disk, config, threads, random);
        store.listen(this);
    }

    /** Runs one task. Returns false if there was none. */
    boolean step() {
        List<Queue<Runnable>> busy =
                lanes.stream().filter(lane -> !lane.isEmpty()).toList();
        if (!busy.isEmpty()) {
            busy.get(random.nextInt(busy.size())).remove().run();
        }
        return !busy.isEmpty();
    }

    void drain() {
        while (step()) {}
    }

    /** Runs every task but the background thread's. */
    void drainForeground() {
        while (!lanes.get(0).isEmpty() || !lanes.get(1).isEmpty()) {
            lanes.get(lanes.get(0).isEmpty() ? 1 : 0).remove().run();
        }
    }

    void stepBackground() {
        if (!lanes.get(2).isEmpty()) {
            lanes.get(2).remove().run();
        }
    }

    void tick() {
        nowMillis += 100;
        store.tick(nowMillis);
    }

    void runFor(long millis) {
        for (long end = nowMillis + millis; nowMillis < end; ) {
            tick();
            drain();
        }
    }

    @Override
    public void flushed(int journal) {}

    @Override
    public void applied(int journal, Entry entry) {}

    @Override
    public void damaged(int journal, OffsetRange range) {
        damage.add(new Damage(journal, range));
    }

    @Override
    public void failed(IOException cause) {
        failures.add(cause);
    }
}
