package quire.feature.queues.delivery;

import java.util.Map;
import quire.model.metadata.GroupSettings;

/**
 * What a share group's settings say about its deliveries.
 *
 * @param deadLetterTopic empty if there is none
 * @param hasShortNames whether its dead letters name their topic and group without the tenant
 */
public record QueueSettings(
        int lockMillis,
        int maxDeliveries,
        int maxLocks,
        boolean allowsRenewal,
        int backoffMillis,
        int maxBackoffMillis,
        boolean delaysDelivery,
        String deadLetterTopic,
        boolean hasShortNames,
        boolean readsCommitted) {
    public static final String LOCK_MS = "share.record.lock.duration.ms";
    public static final String MAX_DELIVERIES = "share.delivery.count.limit";
    public static final String MAX_LOCKS = "share.partition.max.record.locks";
    public static final String RENEWAL = "share.renew.acknowledge.enable";
    public static final String ISOLATION = "share.isolation.level";
    public static final String BACKOFF_MS = "share.redelivery.backoff.ms";
    public static final String MAX_BACKOFF_MS = "share.redelivery.backoff.max.ms";
    public static final String DELAYS = "share.delayed.delivery.enable";
    public static final String DEAD_LETTER_TOPIC = GroupSettings.DEAD_LETTER_TOPIC;

    /** Clients neither see nor set it. It follows the login that set the dead-letter topic. */
    public static final String SHORT_NAMES = "errors.deadletterqueue.short.names";

    public static final QueueSettings DEFAULTS = of(Map.of());

    public static QueueSettings of(Map<String, String> values) {
        return new QueueSettings(
                lockMillisIn(values),
                number(values, MAX_DELIVERIES, 5),
                number(values, MAX_LOCKS, Deliveries.MAX_UNFINISHED),
                Boolean.parseBoolean(values.getOrDefault(RENEWAL, "true")),
                number(values, BACKOFF_MS, 1000),
                number(values, MAX_BACKOFF_MS, 60_000),
                Boolean.parseBoolean(values.get(DELAYS)),
                values.getOrDefault(DEAD_LETTER_TOPIC, ""),
                Boolean.parseBoolean(values.get(SHORT_NAMES)),
                "read_committed".equalsIgnoreCase(values.get(ISOLATION)));
    }

    public static int lockMillisIn(Map<String, String> values) {
        return number(values, LOCK_MS, 30_000);
    }

    private static int number(Map<String, String> values, String name, int otherwise) {
        return values.get(name) instanceof String value ? Integer.parseInt(value) : otherwise;
    }

    /** It doubles with each delivery. A limit below the first back-off doesn't shorten that. */
    long backoffMillisAfter(int deliveries) {
        return Math.min(
                (long) backoffMillis << Math.min(deliveries - 1, 31), Math.max(backoffMillis, maxBackoffMillis));
    }
}
