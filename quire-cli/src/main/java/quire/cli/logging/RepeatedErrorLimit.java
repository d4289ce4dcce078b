package quire.cli.logging;

import ch.qos.logback.classic.Level;
import ch.qos.logback.classic.spi.ILoggingEvent;
import ch.qos.logback.core.filter.Filter;
import ch.qos.logback.core.spi.FilterReply;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Lets one error every ten seconds into the log from each source that a tenant could otherwise fill the disk with. Kafka's
 * group coordinator logs all the text of some malformed requests, and a request that meets a bug can be sent again and again.
 */
public final class RepeatedErrorLimit extends Filter<ILoggingEvent> {
    private static final List<String> SOURCES =
            List.of("org.apache.kafka.coordinator.", UncaughtFailures.class.getName());
    private static final long INTERVAL_NANOS = Duration.ofSeconds(10).toNanos();

    private final Map<String, Long> nextNanos = new HashMap<>();

    @Override
    public FilterReply decide(ILoggingEvent event) {
        boolean isTooSoon = event.getLevel() == Level.ERROR
                && SOURCES.stream().anyMatch(source -> event.getLoggerName().startsWith(source) && !isDue(source));
        return isTooSoon ? FilterReply.DENY : FilterReply.NEUTRAL;
    }

    private synchronized boolean isDue(String source) {
        long now = System.nanoTime();
        boolean due = now - nextNanos.getOrDefault(source, now) >= 0;
        if (due) {
            nextNanos.put(source, now + INTERVAL_NANOS);
        }
        return due;
    }
}
