package quire.cli.logging;

import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Logs what ends one of a node's threads, and the bugs that callbacks report. */
public final class UncaughtFailures implements Thread.UncaughtExceptionHandler {
    private static final Logger LOG = LoggerFactory.getLogger(UncaughtFailures.class);

    @Override
    public void uncaughtException(Thread thread, Throwable thrown) {
        LOG.error("Unexpected failure on thread {}", thread.getName(), thrown);
    }
}
