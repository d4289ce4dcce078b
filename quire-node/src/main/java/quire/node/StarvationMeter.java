package quire.node;

import com.sun.management.OperatingSystemMXBean;
import java.lang.management.ManagementFactory;
import java.util.ArrayList;
import java.util.List;
import quire.model.Ticks;
import quire.protocol.Vitals.CpuUse;

/** How long one thread has run, and waited for a core, in the last ten ticks. All of it is for that thread. */
final class StarvationMeter {
    private static final long TICK_NANOS = Ticks.MILLIS * 1_000_000L;

    /** @param processNanos for which all the process's threads have run */
    private record Sample(long atNanos, CpuTimes thread, long processNanos) {}

    private final List<Sample> samples = new ArrayList<>(List.of(new Sample(System.nanoTime(), new CpuTimes(0, 0), 0)));

    void tick() {
        long processNanos = ManagementFactory.getOperatingSystemMXBean() instanceof OperatingSystemMXBean system
                ? system.getProcessCpuTime()
                : 0;
        CpuTimes.ofThisThread().ifPresent(times -> tick(System.nanoTime(), times, processNanos));
    }

    void tick(long nowNanos, CpuTimes thread, long processNanos) {
        samples.add(new Sample(nowNanos, thread, processNanos));
        if (samples.size() > Ticks.PER_SECOND + 1) {
            samples.removeFirst();
        }
    }

    CpuUse cpuUse() {
        if (samples.size() <= Ticks.PER_SECOND) {
            return CpuUse.UNKNOWN;
        }
        Sample first = samples.getFirst();
        Sample last = samples.getLast();
        long nanos = Math.max(1, last.atNanos - first.atNanos);
        return new CpuUse((int) (100 * (last.processNanos - first.processNanos) / nanos), (int)
                (100 * last.thread.since(first.thread).waitedNanos() / nanos));
    }

    /** Between two ticks. Its own work counts only where that has put a tick off. */
    long longestWaitMicros() {
        long longest = 0;
        for (int i = 1; i < samples.size(); i++) {
            CpuTimes spent = samples.get(i).thread.since(samples.get(i - 1).thread);
            longest = Math.max(longest, spent.waitedNanos() + Math.max(0, spent.ranNanos() - TICK_NANOS));
        }
        return longest / 1000;
    }
}
