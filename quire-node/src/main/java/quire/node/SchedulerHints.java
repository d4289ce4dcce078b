package quire.node;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.io.File;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.regex.Pattern;

/**
 * Tells Linux which threads clients wait for. It often wakes a thread on a busy core though another is idle, and one of the
 * two then waits out the other's time slice of several milliseconds. So threads on a write's path get short slices, which
 * lets them go first when they wake, and background threads never go first.
 *
 * <p>Every write also passes through the one engine of each replica, and Linux would share a core equally between that and any
 * other thread. So on a node with cores of its own, the others become nicer: journal/decisions/what-the-slowest-writes-wait-for.md.
 *
 * <p>It is only advice, so refusals are ignored. Kernels before 6.12 ignore the slices.
 */
final class SchedulerHints {
    enum Cores {
        OWN,
        /** A nicer thread would make way for other processes rather than for the engine. */
        SHARED,
        /** With so many nodes that threads which go first would only interrupt each other's turns. */
        CROWDED
    }

    private static final Pattern URGENT = Pattern.compile("engine-|flusher-|hot-links-|kafka-\\d");
    private static final Pattern BACKGROUND =
            Pattern.compile("storage-|maintenance-|cleaner-|C[12] CompilerThr|G1 Refine|G1 Conc");
    private static final long URGENT_SLICE_NANOS = 300_000;

    /** The compiler is here, since a cold node that is short of CPU needs it most. */
    private static final Pattern AFTER_ENGINE =
            Pattern.compile("hot-links-|kafka-|reader-|maintenance-|ForkJoinPool-|C[12] CompilerThr|G1 Refine|G1 Conc");

    private static final Pattern LAST = Pattern.compile("storage-|cleaner-|tier-|bucket-");

    // These leave a thread 0.4 and 0.1 times the engine's weight.
    private static final int AFTER_ENGINE_NICENESS = 4;
    private static final int LAST_NICENESS = 10;
    private static final int MOST_NICENESS = 19;

    private static final long BUSY_BYTES_PER_SECOND = 256 << 10;

    private static final String THREADS = "/proc/self/task";

    /** The number of sched_setattr, which most C libraries lack; 0 if it is unknown. That of sched_getattr is the next. */
    private static final long SET_ATTRIBUTES = Map.of("Linux amd64", 314, "Linux aarch64", 274)
            .getOrDefault(System.getProperty("os.name") + " " + System.getProperty("os.arch"), 0);

    // The kernel's struct sched_attr, and two of its policies.
    private static final long ATTRIBUTES_BYTES = 48;
    private static final long POLICY_AT = 4;
    private static final long NICENESS_AT = 16;
    private static final long SLICE_AT = 24;
    private static final int USUAL_POLICY = 0;
    private static final int BATCH_POLICY = 3;

    /** Apart, so that a node that is never busy doesn't pay for linking. */
    private static final class Libc {
        static final MethodHandle SYSCALL = Linker.nativeLinker()
                .downcallHandle(
                        Linker.nativeLinker().defaultLookup().findOrThrow("syscall"),
                        FunctionDescriptor.of(JAVA_LONG, JAVA_LONG, JAVA_LONG, ADDRESS, JAVA_LONG, JAVA_LONG),
                        Linker.Option.firstVariadicArg(1));
    }

    private final Cores cores;
    private Set<String> knownIds = Set.of();
    private long lastLogBytes = Long.MAX_VALUE;

    SchedulerHints(Cores cores) {
        this.cores = cores;
    }

    /** Once a second. */
    void review(long logBytes) {
        if (logBytes - lastLogBytes >= BUSY_BYTES_PER_SECOND) {
            giveToNewThreads();
        }
        lastLogBytes = logBytes;
    }

    /** For the threads that have started since the last call. It goes by their names, since some are the JVM's own. */
    void giveToNewThreads() {
        if (SET_ATTRIBUTES != 0 && new File(THREADS).list() instanceof String[] ids) {
            for (String id : ids) {
                if (!knownIds.contains(id)) {
                    advise(Long.parseLong(id), nameOf(id));
                }
            }
            knownIds = Set.copyOf(List.of(ids));
        }
    }

    private static String nameOf(String id) {
        try {
            return Files.readString(Path.of(THREADS, id, "comm"));
        } catch (IOException ended) {
            return "";
        }
    }

    /** Keeps any policy that an operator has chosen. */
    private void advise(long id, String name) {
        try (Arena arena = Arena.ofConfined()) {
            MemorySegment attributes = arena.allocate(ATTRIBUTES_BYTES, Long.BYTES);
            if (!call(SET_ATTRIBUTES + 1, id, attributes, ATTRIBUTES_BYTES)
                    || attributes.get(JAVA_INT, POLICY_AT) != USUAL_POLICY) {
                return;
            }
            boolean isUrgent = URGENT.matcher(name).lookingAt();
            boolean isBackground = BACKGROUND.matcher(name).lookingAt();
            boolean awaitsItsTurn = isBackground || cores == Cores.CROWDED;
            int nicer = cores == Cores.OWN ? nicenessOverEngine(name) : 0;
            if (isUrgent || isBackground || nicer > 0) {
                // A new thread has its maker's niceness, and only a privileged process may lower that.
                int niceness = Math.min(nicenessOfProcess(arena) + nicer, MOST_NICENESS);
                attributes.set(JAVA_INT, NICENESS_AT, Math.max(niceness, attributes.get(JAVA_INT, NICENESS_AT)));
                attributes.set(JAVA_INT, POLICY_AT, awaitsItsTurn ? BATCH_POLICY : USUAL_POLICY);
                attributes.set(JAVA_LONG, SLICE_AT, isUrgent && !awaitsItsTurn ? URGENT_SLICE_NANOS : 0);
                call(SET_ATTRIBUTES, id, attributes, 0);
            }
        }
    }

    private static int nicenessOverEngine(String name) {
        if (LAST.matcher(name).lookingAt()) {
            return LAST_NICENESS;
        }
        return AFTER_ENGINE.matcher(name).lookingAt() ? AFTER_ENGINE_NICENESS : 0;
    }

    /** That of its first thread, which is the operator's choice. */
    private static int nicenessOfProcess(Arena arena) {
        MemorySegment attributes = arena.allocate(ATTRIBUTES_BYTES, Long.BYTES);
        call(SET_ATTRIBUTES + 1, ProcessHandle.current().pid(), attributes, ATTRIBUTES_BYTES);
        return attributes.get(JAVA_INT, NICENESS_AT);
    }

    private static boolean call(long number, long id, MemorySegment attributes, long sizeOrFlags) {
        try {
            return (long) Libc.SYSCALL.invokeExact(number, id, attributes, sizeOrFlags, 0L) == 0;
        } catch (Throwable refused) {
            return false;
        }
    }
}
