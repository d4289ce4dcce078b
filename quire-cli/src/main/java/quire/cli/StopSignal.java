package quire.cli;

import java.time.Duration;
import org.jspecify.annotations.Nullable;
import sun.misc.Signal;
import sun.misc.SignalHandler;

/**
 * Ends a node's process with 0 at SIGTERM or SIGINT. Not a shutdown hook, which can't tell a signal from a library's giving
 * up, and would hide that exit code.
 */
final class StopSignal implements SignalHandler {
    /** We promise to be gone in 10 s. Leaving in the middle of a handover is as safe as a crash. */
    private static final Duration STOP_LIMIT = Duration.ofSeconds(9);

    private static volatile @Nullable Runnable handOver;
    private static volatile boolean hasCome;

    private StopSignal() {}

    /** Comes before the command line is parsed, which takes most of a second. */
    static void catchIfANodeIsToRun(String... args) {
        if (args.length > 1 && args[0].equals("node") && args[1].startsWith("-")) {
            var handler = new StopSignal();
            Signal.handle(new Signal("TERM"), handler);
            Signal.handle(new Signal("INT"), handler);
        }
    }

    /** A node that is still starting has nothing to hand over. */
    static void onSignal(Runnable stop) {
        handOver = stop;
    }

    static boolean hasCome() {
        return hasCome;
    }

    @Override
    public void handle(Signal signal) {
        stop();
    }

    private static synchronized void stop() {
        hasCome = true;
        try {
            if (handOver instanceof Runnable task) {
                Thread.ofPlatform().name("stop").start(task).join(STOP_LIMIT);
            }
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
        }
        Runtime.getRuntime().halt(0);
    }
}
