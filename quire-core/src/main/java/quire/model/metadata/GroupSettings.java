package quire.model.metadata;

import java.util.HashMap;
import java.util.Map;
import quire.model.codec.ByteReader;
import quire.model.codec.ByteWriter;

/**
 * What has been set for one group, under Kafka's names. The group needn't exist, and its settings outlast it.
 *
 * @param values checked by the front end. Topics have their full names.
 */
public record GroupSettings(String group, Map<String, String> values) {
    public static final String DEAD_LETTER_TOPIC = "errors.deadletterqueue.topic.name";

    /** Clients neither see nor set it. It follows the login that set the dead-letter topic. */
    public static final String SHORT_NAMES = "errors.deadletterqueue.short.names";

    public static final String START = "share.auto.offset.reset";
    public static final String LOCK_MS = "share.record.lock.duration.ms";
    public static final String MAX_DELIVERIES = "share.delivery.count.limit";
    public static final String RENEWAL = "share.renew.acknowledge.enable";
    public static final String ISOLATION = "share.isolation.level";
    public static final String BACKOFF_MS = "share.redelivery.backoff.ms";
    public static final String MAX_BACKOFF_MS = "share.redelivery.backoff.max.ms";
    public static final String DELAYS = "share.delayed.delivery.enable";

    public GroupSettings {
        values = Map.copyOf(values);
    }

    public GroupSettings changedBy(AdminCommand.ConfigureGroup command) {
        Map<String, String> changed = new HashMap<>(values);
        command.unset().forEach(changed::remove);
        changed.putAll(command.set());
        return new GroupSettings(group, changed);
    }

    /**
     * For two versions of which either may be the later. A setting that only one has is kept, except for a limit on deliveries that would
     * drop messages. Of two values, the one is kept that is less likely to lose a message, or to deliver one that shouldn't be.
     */
    public GroupSettings saferWith(GroupSettings other) {
        Map<String, String> safer = new HashMap<>(values);
        other.values.forEach(
                (name, theirs) -> safer.merge(name, theirs, (ours, _) -> isSafer(name, theirs, ours) ? theirs : ours));
        if (safer.getOrDefault(DEAD_LETTER_TOPIC, "").isEmpty()
                && !(values.containsKey(MAX_DELIVERIES) && other.values.containsKey(MAX_DELIVERIES))) {
            safer.remove(MAX_DELIVERIES);
        }
        return new GroupSettings(group, safer);
    }

    private boolean isSafer(String name, String value, String than) {
        return switch (name) {
            case DEAD_LETTER_TOPIC, SHORT_NAMES ->
                values.getOrDefault(DEAD_LETTER_TOPIC, "").isEmpty();
            case START -> value.equalsIgnoreCase("earliest") || than.equalsIgnoreCase("latest");
            case LOCK_MS, MAX_DELIVERIES, BACKOFF_MS, MAX_BACKOFF_MS ->
                Integer.parseInt(value) > Integer.parseInt(than);
            case RENEWAL, DELAYS -> Boolean.parseBoolean(value);
            case ISOLATION -> value.equalsIgnoreCase("read_committed");
            default -> false;
        };
    }

    public void write(ByteWriter out) {
        out.string(group).strings(values);
    }

    public static GroupSettings read(ByteReader in) {
        return new GroupSettings(in.string(), SharedSettings.of(in.strings()));
    }
}
