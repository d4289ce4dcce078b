package quire.feature.queues.delivery;

import it.unimi.dsi.fastutil.HashCommon;
import java.util.Map;
import quire.model.metadata.GroupSettings;

/**
 * What a share group's settings say about its deliveries.
 *
 * @param maxDeliveries {@link #UNLIMITED} unless the group has set a limit or a dead-letter topic
 * @param deadLetterTopic empty if there is none
 * @param hasShortNames whether its dead letters name their topic and group without the tenant
 * @param isSqs whether the queue is served through {@link Visibility}, and so has no locks or suspects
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
        boolean readsCommitted,
        boolean isSqs) {
    public static final String LOCK_MS = GroupSettings.LOCK_MS;
    public static final String MAX_DELIVERIES = GroupSettings.MAX_DELIVERIES;
    public static final String MAX_LOCKS = "share.partition.max.record.locks";
    public static final String RENEWAL = GroupSettings.RENEWAL;
    public static final String ISOLATION = GroupSettings.ISOLATION;
    public static final String BACKOFF_MS = GroupSettings.BACKOFF_MS;
    public static final String MAX_BACKOFF_MS = GroupSettings.MAX_BACKOFF_MS;
    public static final String DELAYS = GroupSettings.DELAYS;
    public static final String DEAD_LETTER_TOPIC = GroupSettings.DEAD_LETTER_TOPIC;
    public static final String SHORT_NAMES = GroupSettings.SHORT_NAMES;

    public static final int UNLIMITED = Integer.MAX_VALUE;

    /** The limit of a group with a dead-letter topic. A message that has had so many deliveries in vain keeps failing. */
    public static final int USUAL_DELIVERIES = 5;

    private static final long MAX_STAGGER_MILLIS = 4000;

    public static final QueueSettings DEFAULTS = of(Map.of());

    public static QueueSettings of(Map<String, String> values) {
        String deadLetterTopic = values.getOrDefault(DEAD_LETTER_TOPIC, "");
        return new QueueSettings(
                lockMillisIn(values),
                number(values, MAX_DELIVERIES, deadLetterTopic.isEmpty() ? UNLIMITED : USUAL_DELIVERIES),
                number(values, MAX_LOCKS, Deliveries.MAX_UNFINISHED),
                Boolean.parseBoolean(values.getOrDefault(RENEWAL, "true")),
                number(values, BACKOFF_MS, 1000),
                number(values, MAX_BACKOFF_MS, 60_000),
                Boolean.parseBoolean(values.get(DELAYS)),
                deadLetterTopic,
                Boolean.parseBoolean(values.get(SHORT_NAMES)),
                "read_committed".equalsIgnoreCase(values.get(ISOLATION)),
                false);
    }

    public static QueueSettings forSqs(int maxReceives, String deadLetterTopic, boolean delaysDelivery) {
        return new QueueSettings(0, maxReceives, 0, false, 0, 0, delaysDelivery, deadLetterTopic, true, true, true);
    }

    public static int lockMillisIn(Map<String, String> values) {
        return number(values, LOCK_MS, 30_000);
    }

    private static int number(Map<String, String> values, String name, int otherwise) {
        return values.get(name) instanceof String value ? Integer.parseInt(value) : otherwise;
    }

    /** Whether a message dies if its delivery of this number fails. */
    boolean isLast(int delivery) {
        return maxDeliveries != UNLIMITED && delivery >= maxDeliveries;
    }

    /** Whether the next delivery is both a repeat and the last. A group whose limit is one wants no message twice, whatever became of it. */
    boolean isLastAfter(int deliveries) {
        return deliveries > 0 && isLast(deliveries + 1);
    }

    /** Whether that delivery has a reply to itself, so that a message which kills its workers takes no other with it. */
    boolean goesAlone(int delivery) {
        return delivery > 1 && delivery >= Math.min(maxDeliveries, USUAL_DELIVERIES);
    }

    /** Back-offs of the same magnitude differ less than eightfold. */
    int magnitudeOfBackoffAfter(int deliveries) {
        return (Long.SIZE - Long.numberOfLeadingZeros(plainBackoffMillisAfter(deliveries))) / 3;
    }

    private long plainBackoffMillisAfter(int deliveries) {
        return Math.min(
                (long) backoffMillis << Math.min(deliveries - 1, 31), Math.max(backoffMillis, maxBackoffMillis));
    }

    /**
     * It doubles with each delivery. A limit below the first back-off doesn't shorten that. A client hands over several nodes' replies
     * together, so messages that keep failing together are also staggered.
     *
     * @param hasLeft whether the worker went away, which is seldom the message's fault the first few times
     * @param dice any number that differs between messages
     */
    long backoffMillisAfter(int deliveries, boolean hasLeft, long dice) {
        long millis = plainBackoffMillisAfter(deliveries);
        if (deliveries < USUAL_DELIVERIES - 1) {
            return hasLeft ? 0 : millis;
        }
        return millis + Math.floorMod(HashCommon.murmurHash3(dice), Math.min(millis / 2, MAX_STAGGER_MILLIS) + 1);
    }
}
