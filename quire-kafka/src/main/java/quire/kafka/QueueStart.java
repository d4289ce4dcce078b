package quire.kafka;

import java.time.Duration;
import java.time.format.DateTimeParseException;
import java.util.Optional;
import quire.feature.queues.QueueOrder;

/** Where a new share group starts, as {@code share.auto.offset.reset} says. */
public record QueueStart(QueueOrder.Verb verb, long argument) {
    public static final String DEFAULT = "latest";

    private static final String BY_DURATION = "by_duration:";

    /** Empty if it is none of {@code earliest}, {@code latest} and {@code by_duration:} with a duration. */
    public static Optional<QueueStart> parse(String setting, long nowMillis) {
        if (!setting.startsWith(BY_DURATION)) {
            return switch (setting) {
                case "earliest" -> Optional.of(new QueueStart(QueueOrder.Verb.START, 0));
                case "latest" -> Optional.of(new QueueStart(QueueOrder.Verb.START, QueueOrder.LATEST));
                default -> Optional.empty();
            };
        }
        try {
            long millis =
                    Duration.parse(setting.substring(BY_DURATION.length())).toMillis();
            return millis < 0
                    ? Optional.empty()
                    : Optional.of(new QueueStart(QueueOrder.Verb.START_AT_TIME, nowMillis - millis));
        } catch (DateTimeParseException | ArithmeticException _) {
            return Optional.empty();
        }
    }

    public QueueOrder orderFor(long partitionId) {
        return new QueueOrder(partitionId, verb, argument);
    }
}
