package quire.cli;

import ch.qos.logback.classic.spi.ILoggingEvent;
import ch.qos.logback.classic.spi.IThrowableProxy;
import ch.qos.logback.core.filter.Filter;
import ch.qos.logback.core.spi.FilterReply;
import java.util.Set;
import org.apache.kafka.common.errors.CoordinatorLoadInProgressException;
import org.apache.kafka.common.errors.NotCoordinatorException;

/**
 * Keeps one false alarm out of the log. The group library tells all its shards of a deleted topic, and reports it as an
 * error if one is changing hands just then. Nothing is wrong: offsets carry their topic's id, so those left behind are
 * never served, and the shard's next load drops them.
 */
public final class PassingShardErrors extends Filter<ILoggingEvent> {
    private static final String LIBRARY = "org.apache.kafka.coordinator.group.GroupCoordinatorService";
    private static final Set<String> CHANGING_HANDS =
            Set.of(CoordinatorLoadInProgressException.class.getName(), NotCoordinatorException.class.getName());

    @Override
    public FilterReply decide(ILoggingEvent event) {
        if (event.getLoggerName().equals(LIBRARY) && event.getMessage().contains("deleted topics")) {
            for (IThrowableProxy cause = event.getThrowableProxy(); cause != null; cause = cause.getCause()) {
                if (CHANGING_HANDS.contains(cause.getClassName())) {
                    return FilterReply.DENY;
                }
            }
        }
        return FilterReply.NEUTRAL;
    }
}
