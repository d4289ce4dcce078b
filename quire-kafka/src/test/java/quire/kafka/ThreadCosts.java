package quire.kafka;

import com.sun.management.ThreadMXBean;
import java.lang.management.ManagementFactory;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;

/** What a server's threads spend. It goes by their own CPU time, so a busy machine hardly changes it. */
final class ThreadCosts {
    private static final ThreadMXBean THREADS = (ThreadMXBean) ManagementFactory.getThreadMXBean();

    /** @param sharedMillis on the threads that all tenants wait for: the event loops and the coordinator */
    record Cost(long sharedMillis, long sideMillis, long allocatedBytes) {}

    private record Reading(long nanos, long bytes) {}

    /** Make it before the server, so that other tests' threads are left out. */
    private final Set<Thread> others = Thread.getAllStackTraces().keySet();

    Cost of(Runnable step) {
        Map<Thread, Reading> before = read();
        step.run();
        long sharedNanos = 0;
        long sideNanos = 0;
        long bytes = 0;
        for (var after : read().entrySet()) {
            Reading first = before.getOrDefault(after.getKey(), new Reading(0, 0));
            long nanos = Math.max(0, after.getValue().nanos() - first.nanos());
            boolean isSide = after.getKey().getName().startsWith("kafka-side");
            sideNanos += isSide ? nanos : 0;
            sharedNanos += isSide ? 0 : nanos;
            bytes += Math.max(0, after.getValue().bytes() - first.bytes());
        }
        return new Cost(sharedNanos / 1_000_000, sideNanos / 1_000_000, bytes);
    }

    private Map<Thread, Reading> read() {
        Map<Thread, Reading> readings = new HashMap<>();
        for (Thread thread : Thread.getAllStackTraces().keySet()) {
            if (!others.contains(thread) && thread.getName().matches("(kafka-|quire-groups).*")) {
                long id = thread.threadId();
                readings.put(thread, new Reading(THREADS.getThreadCpuTime(id), THREADS.getThreadAllocatedBytes(id)));
            }
        }
        return readings;
    }
}
