package quire.cli.support;

import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;

/**
 * Holds back the JVM's exit at SIGTERM or SIGINT until it is closed, so that a member can leave its group. Otherwise its partitions
 * would wait for its session to end.
 */
public final class StopRequest implements AutoCloseable {
    private static final int LEAVING_SECONDS = 5;

    private final CountDownLatch closed = new CountDownLatch(1);
    private final Thread hook = new Thread(this::onSignal);
    private volatile Runnable first = () -> {};
    private volatile boolean hasCome;

    public StopRequest() {
        Runtime.getRuntime().addShutdownHook(hook);
    }

    /** At a signal this is run on another thread, and the exit waits for however long it takes. */
    public void beginWith(Runnable task) {
        first = task;
    }

    public boolean hasCome() {
        return hasCome;
    }

    private void onSignal() {
        hasCome = true;
        first.run();
        try {
            var _ = closed.await(LEAVING_SECONDS, TimeUnit.SECONDS);
        } catch (InterruptedException _) {
            Thread.currentThread().interrupt();
        }
    }

    /** After a signal it never returns, so that the signal decides the exit code. */
    @Override
    public void close() throws InterruptedException {
        closed.countDown();
        try {
            Runtime.getRuntime().removeShutdownHook(hook);
        } catch (IllegalStateException _) {
            Thread.currentThread().join();
        }
    }
}
