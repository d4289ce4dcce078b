package quire.kafka.api.admin;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.acl.AclOperation;
import org.apache.kafka.common.config.ConfigDef;
import org.apache.kafka.common.config.ConfigException;
import org.apache.kafka.common.errors.InvalidConfigurationException;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.DescribeConfigsResponse.ConfigType;
import org.apache.kafka.common.utils.Utils;
import org.apache.kafka.coordinator.group.GroupConfig;
import org.jspecify.annotations.Nullable;
import quire.feature.queues.delivery.QueueSettings;
import quire.kafka.Caller;
import quire.kafka.GroupDefaults;
import quire.kafka.QueueStart;
import quire.model.metadata.AdminCommand;
import quire.model.metadata.Topic;

/** The settings that a group can have, with their defaults and ranges. All others are refused by name. */
final class GroupSettingRules {
    private static final QueueSettings QUEUE = QueueSettings.DEFAULTS;
    private static final int HOUR_MILLIS = 3_600_000;
    private static final int MAX_VALUE_CHARACTERS = 320;

    private record Rule(KafkaSetting setting, ConfigDef.Validator validator) {}

    // A session always outlasts two heartbeats, whichever of the pair is set.
    private static final List<Rule> RULES = List.of(
            number(
                    GroupConfig.CONSUMER_SESSION_TIMEOUT_MS_CONFIG,
                    GroupDefaults.SESSION_TIMEOUT_MILLIS,
                    30_000,
                    1_800_000,
                    "A member that is silent for so long is dropped."),
            number(
                    GroupConfig.CONSUMER_HEARTBEAT_INTERVAL_MS_CONFIG,
                    GroupDefaults.CONSUMER_HEARTBEAT_MILLIS,
                    1000,
                    15_000,
                    "How often members are asked back."),
            number(
                    GroupConfig.CONSUMER_ASSIGNMENT_INTERVAL_MS_CONFIG,
                    GroupDefaults.ASSIGNMENT_INTERVAL_MILLIS,
                    0,
                    15_000,
                    "The least time between assignments."),
            only(
                    GroupConfig.CONSUMER_ASSIGNOR_OFFLOAD_ENABLE_CONFIG,
                    GroupDefaults.OFFLOADS_ASSIGNOR,
                    "Assignments are made within a heartbeat."),
            number(
                    GroupConfig.SHARE_SESSION_TIMEOUT_MS_CONFIG,
                    GroupDefaults.SESSION_TIMEOUT_MILLIS,
                    30_000,
                    1_800_000,
                    "A worker that is silent for so long is dropped."),
            number(
                    GroupConfig.SHARE_HEARTBEAT_INTERVAL_MS_CONFIG,
                    GroupDefaults.SHARE_HEARTBEAT_MILLIS,
                    1000,
                    15_000,
                    "How often workers are asked back."),
            number(
                    GroupConfig.SHARE_ASSIGNMENT_INTERVAL_MS_CONFIG,
                    GroupDefaults.ASSIGNMENT_INTERVAL_MILLIS,
                    0,
                    15_000,
                    "The least time between assignments."),
            only(
                    GroupConfig.SHARE_ASSIGNOR_OFFLOAD_ENABLE_CONFIG,
                    GroupDefaults.OFFLOADS_ASSIGNOR,
                    "Assignments are made within a heartbeat."),
            rule(
                    GroupConfig.SHARE_AUTO_OFFSET_RESET_CONFIG,
                    ConfigType.STRING,
                    QueueStart.DEFAULT,
                    GroupSettingRules::checkStart,
                    "Where a new group starts: earliest, latest or by_duration:PT1H."),
            rule(
                    GroupConfig.SHARE_ISOLATION_LEVEL_CONFIG,
                    ConfigType.STRING,
                    "read_uncommitted",
                    ConfigDef.ValidString.in("read_committed", "read_uncommitted"),
                    "With read_committed, workers get no message of an open or aborted transaction."),
            number(
                    QueueSettings.LOCK_MS,
                    QUEUE.lockMillis(),
                    1000,
                    12 * HOUR_MILLIS,
                    "How long a worker has for a message, unless it renews its lock."),
            number(
                    QueueSettings.MAX_DELIVERIES,
                    QueueSettings.USUAL_DELIVERIES,
                    1,
                    1000,
                    "How often a message is delivered before it dies. The default applies only with a dead-letter topic."),
            number(
                    QueueSettings.MAX_LOCKS,
                    QUEUE.maxLocks(),
                    1,
                    QUEUE.maxLocks(),
                    "How many messages of a partition workers may hold at once."),
            flag(QueueSettings.RENEWAL, QUEUE.allowsRenewal(), "Whether workers may renew their locks."),
            number(
                    QueueSettings.BACKOFF_MS,
                    QUEUE.backoffMillis(),
                    0,
                    24 * HOUR_MILLIS,
                    "The wait before a second delivery. It doubles for each later one."),
            number(
                    QueueSettings.MAX_BACKOFF_MS,
                    QUEUE.maxBackoffMillis(),
                    0,
                    24 * HOUR_MILLIS,
                    "Where the wait between deliveries stops doubling."),
            flag(QueueSettings.DELAYS, QUEUE.delaysDelivery(), "Whether a message waits for its timestamp."),
            rule(
                    QueueSettings.DEAD_LETTER_TOPIC,
                    ConfigType.STRING,
                    "",
                    (_, _) -> {},
                    "Where messages go when they die. Without one they are dropped."),
            only(
                    GroupConfig.ERRORS_DEADLETTERQUEUE_COPY_RECORD_ENABLE_CONFIG,
                    true,
                    "A dead letter always has its message's key, value and headers."));

    static final List<KafkaSetting> ALL = RULES.stream().map(Rule::setting).toList();

    private GroupSettingRules() {}

    private static Rule number(String name, int byDefault, int least, int most, String meaning) {
        return rule(name, ConfigType.INT, byDefault, ConfigDef.Range.between(least, most), meaning);
    }

    private static Rule flag(String name, boolean byDefault, String meaning) {
        return rule(name, ConfigType.BOOLEAN, byDefault, (_, _) -> {}, meaning);
    }

    private static Rule only(String name, Boolean value, String reason) {
        return new Rule(KafkaSetting.fixed(name, ConfigType.BOOLEAN, value, reason), (_, asked) -> {
            if (!value.equals(asked)) {
                throw new ConfigException(name, asked, reason);
            }
        });
    }

    private static Rule rule(
            String name, ConfigType type, Object byDefault, ConfigDef.Validator validator, String meaning) {
        return new Rule(new KafkaSetting(name, type, byDefault.toString(), false, meaning), validator);
    }

    private static void checkStart(String name, Object value) {
        if (QueueStart.parse((String) value, 0).isEmpty()) {
            throw new ConfigException(
                    name, value, "It must be earliest, latest, or by_duration: and a duration such as PT1H.");
        }
    }

    /** @param changes a null value deletes its setting */
    static AdminCommand change(String group, Map<String, @Nullable String> changes, SyncedTopics topics) {
        Caller caller = topics.locator().caller();
        if (!caller.mayOnGroup(AclOperation.ALTER_CONFIGS, group)) {
            throw Errors.GROUP_AUTHORIZATION_FAILED.exception();
        }
        if (caller.namespace().toShort(group).isEmpty() || Utils.utf8Length(group) > GroupDefaults.MAX_NAME_BYTES) {
            throw Errors.INVALID_REQUEST.exception(
                    "A group's name has from 1 to " + GroupDefaults.MAX_NAME_BYTES + " bytes.");
        }
        topics.requireController();
        Map<String, String> set = new HashMap<>();
        List<String> unset = new ArrayList<>();
        changes.forEach((name, requested) -> {
            Rule rule = ruleFor(name);
            String value = requested == null ? "" : plainest(rule, requested);
            if (name.equals(QueueSettings.DEAD_LETTER_TOPIC)) {
                unset.add(QueueSettings.SHORT_NAMES);
                value = value.isEmpty() ? "" : deadLetterTopic(group, value, topics);
            }
            if (value.isEmpty()) {
                unset.add(name);
            } else {
                set.put(name, value);
            }
        });
        if (set.containsKey(QueueSettings.DEAD_LETTER_TOPIC)
                && caller.namespace().isShort()) {
            set.put(QueueSettings.SHORT_NAMES, "true");
        }
        return new AdminCommand.ConfigureGroup(group, caller.tenantId(), set, unset);
    }

    private static Rule ruleFor(String name) {
        return RULES.stream()
                .filter(rule -> rule.setting().name().equals(name))
                .findFirst()
                .orElseThrow(() ->
                        new InvalidConfigurationException("Quire does not support the group setting " + name + "."));
    }

    private static String plainest(Rule rule, String requested) {
        String name = rule.setting().name();
        ConfigDef.Type type = ConfigDef.Type.valueOf(rule.setting().type().name());
        if (requested.length() > MAX_VALUE_CHARACTERS) {
            throw new InvalidConfigurationException("The value of " + name + " is too long.");
        }
        try {
            Object value = ConfigDef.parseType(name, requested, type);
            rule.validator().ensureValid(name, value);
            return ConfigDef.convertToString(value, type);
        } catch (ConfigException e) {
            throw new InvalidConfigurationException(e.getMessage());
        }
    }

    /** Dead letters are written with the right of whoever names their topic. */
    private static String deadLetterTopic(String group, String name, SyncedTopics topics) {
        String fullName = topics.locator().caller().namespace().toFull(name);
        topics.requireRight(fullName, Uuid.ZERO_UUID, AclOperation.WRITE);
        if (!(topics.locator().catalog().topic(fullName) instanceof Topic topic)
                || !topic.tenant().equals(Topic.tenantOf(group))) {
            throw new InvalidConfigurationException(
                    "The group's tenant has no topic " + fullName + ". Create the dead-letter topic first.");
        }
        if (topic.cleanup().compacts()) {
            throw new InvalidConfigurationException("A compacted topic would lose dead letters that share a key.");
        }
        return fullName;
    }
}
