package quire.kafka.api.admin;

import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.kafka.common.config.ConfigDef;
import org.apache.kafka.common.config.ConfigException;
import org.apache.kafka.common.config.TopicConfig;
import org.apache.kafka.common.errors.InvalidConfigurationException;
import org.apache.kafka.common.requests.DescribeConfigsResponse.ConfigType;
import org.apache.kafka.storage.internals.log.LogConfig;
import org.jspecify.annotations.Nullable;
import quire.feature.queues.SqsTopics;
import quire.kafka.batch.BatchRules;
import quire.model.entry.BatchBytes;
import quire.model.metadata.CleanupPolicy;
import quire.model.metadata.JournalRow;
import quire.model.metadata.Topic;

/**
 * The topic settings that Quire accepts, with Kafka's types and ranges. A value is accepted if Quire honours it, gives at least
 * what it asks, or if it only describes Kafka's files. All else is refused by name.
 */
final class TopicSettings {
    private static final Map<String, ConfigDef.ConfigKey> KAFKAS = LogConfig.configKeys();
    private static final Map<String, ConfigDef.ConfigKey> OWN = new ConfigDef()
            .define(Topic.LEADER_MOVES, ConfigDef.Type.BOOLEAN, ConfigDef.Importance.LOW, "")
            .configKeys();

    private record Rule(KafkaSetting setting, ConfigDef.ConfigKey key, Predicate<Object> accepts) {}

    private static final Map<String, Rule> RULES = Stream.of(
                    honoured(),
                    cleanup(),
                    satisfied(),
                    inert("Any topic can take dead letters.", TopicConfig.ERRORS_DEADLETTERQUEUE_GROUP_ENABLE_CONFIG),
                    inert(
                            "It describes Kafka's files, and changes nothing that a client sees.",
                            TopicConfig.SEGMENT_JITTER_MS_CONFIG,
                            TopicConfig.SEGMENT_INDEX_BYTES_CONFIG,
                            TopicConfig.INDEX_INTERVAL_BYTES_CONFIG,
                            TopicConfig.FILE_DELETE_DELAY_MS_CONFIG,
                            TopicConfig.PREALLOCATE_CONFIG,
                            TopicConfig.LOCAL_LOG_RETENTION_MS_CONFIG,
                            TopicConfig.LOCAL_LOG_RETENTION_BYTES_CONFIG,
                            TopicConfig.REMOTE_LOG_COPY_DISABLE_CONFIG,
                            TopicConfig.REMOTE_LOG_DELETE_ON_DISABLE_CONFIG),
                    inert(
                            "A batch that must be compressed anew gets its codec's default level.",
                            TopicConfig.COMPRESSION_GZIP_LEVEL_CONFIG,
                            TopicConfig.COMPRESSION_LZ4_LEVEL_CONFIG,
                            TopicConfig.COMPRESSION_ZSTD_LEVEL_CONFIG))
            .flatMap(List::stream)
            .collect(Collectors.toMap(rule -> rule.setting.name(), rule -> rule, (one, _) -> one, TreeMap::new));

    static final List<KafkaSetting> ALL =
            RULES.values().stream().map(Rule::setting).toList();

    private TopicSettings() {}

    private static List<Rule> honoured() {
        return List.of(
                rule(
                        Topic.RETENTION_MS,
                        Topic.DEFAULT_RETENTION_MILLIS,
                        _ -> true,
                        "How long messages are kept; -1 is for ever."),
                rule(
                        Topic.RETENTION_BYTES,
                        Topic.UNLIMITED,
                        bytes -> (long) bytes >= Topic.UNLIMITED,
                        "How many bytes each partition keeps; -1 is unlimited."),
                rule(
                        Topic.LEADER_MOVES,
                        false,
                        _ -> true,
                        "Lets balancing change the partitions' leaders even if that may make a producer lose, repeat or reorder messages."),
                rule(
                        TopicConfig.MAX_MESSAGE_BYTES_CONFIG,
                        BatchRules.DEFAULT.maxBytes(),
                        bytes -> (int) bytes <= BatchBytes.MAX_BYTES,
                        "The largest batch, which may be up to " + BatchBytes.MAX_BYTES + " bytes."),
                rule(
                        TopicConfig.COMPRESSION_TYPE_CONFIG,
                        "producer",
                        _ -> true,
                        "The codec in which batches are stored; producer keeps each as it was sent."),
                rule(
                        TopicConfig.MESSAGE_TIMESTAMP_TYPE_CONFIG,
                        "CreateTime",
                        _ -> true,
                        "Whether a message has its producer's time or, with LogAppendTime, its leader's."),
                rule(
                        TopicConfig.MESSAGE_TIMESTAMP_BEFORE_MAX_MS_CONFIG,
                        BatchRules.DEFAULT.maxBeforeMillis(),
                        _ -> true,
                        "How far a producer's timestamp may lie behind the leader's clock."),
                rule(
                        TopicConfig.MESSAGE_TIMESTAMP_AFTER_MAX_MS_CONFIG,
                        BatchRules.DEFAULT.maxAfterMillis(),
                        _ -> true,
                        "How far a producer's timestamp may lie ahead of the leader's clock."));
    }

    private static List<Rule> cleanup() {
        CleanupPolicy usual = CleanupPolicy.DEFAULT;
        return List.of(
                rule(
                        CleanupPolicy.POLICY,
                        CleanupPolicy.DELETE,
                        _ -> true,
                        "With delete, the limits of retention apply. With compact, a message may go once a later one has its key."),
                rule(
                        CleanupPolicy.DELETE_RETENTION_MS,
                        usual.tombstoneMillis(),
                        _ -> true,
                        "How long a key's deletion can still be read after it was first compacted."),
                rule(CleanupPolicy.MIN_LAG_MS, usual.minLagMillis(), _ -> true, "No younger message is compacted."),
                rule(
                        CleanupPolicy.MAX_LAG_MS,
                        usual.maxLagMillis(),
                        _ -> true,
                        "A partition is compacted once a message is older, however little that gains."),
                rule(
                        CleanupPolicy.DIRTY_RATIO,
                        usual.dirtyRatio(),
                        ratio -> !Double.isNaN((double) ratio),
                        "The share of a partition that must be new before it is compacted again."),
                rule(
                        CleanupPolicy.SEGMENT_MS,
                        usual.segmentMillis(),
                        _ -> true,
                        "Compaction spares the newest messages for 15 minutes, or for this long if that is less."),
                rule(
                        CleanupPolicy.SEGMENT_BYTES,
                        usual.segmentBytes(),
                        _ -> true,
                        "Compaction spares at most 1 GiB of the newest messages, or this much if that is less."));
    }

    private static List<Rule> satisfied() {
        String flushed = "Every write is flushed before it is acknowledged.";
        return List.of(
                rule(
                        TopicConfig.MIN_IN_SYNC_REPLICAS_CONFIG,
                        JournalRow.MIN_COPIES,
                        copies -> (int) copies <= JournalRow.MIN_COPIES,
                        "A write is acknowledged once every in-sync replica has it, and there are at least two."),
                rule(TopicConfig.FLUSH_MESSAGES_INTERVAL_CONFIG, 1, _ -> true, flushed),
                rule(TopicConfig.FLUSH_MS_CONFIG, 0, _ -> true, flushed),
                rule(
                        TopicConfig.UNCLEAN_LEADER_ELECTION_ENABLE_CONFIG,
                        false,
                        Boolean.FALSE::equals,
                        "Only an operator's command can accept the loss of messages."),
                rule(
                        TopicConfig.REMOTE_LOG_STORAGE_ENABLE_CONFIG,
                        false,
                        Boolean.FALSE::equals,
                        "Where old messages are kept isn't chosen by topic."));
    }

    /** Settings that change nothing. They keep Kafka's defaults. */
    private static List<Rule> inert(String effect, String... names) {
        return Stream.of(names)
                .map(name -> rule(name, keyOf(name).defaultValue, _ -> true, effect))
                .toList();
    }

    private static Rule rule(String name, Object byDefault, Predicate<Object> accepts, String meaning) {
        ConfigDef.ConfigKey key = keyOf(name);
        return new Rule(
                new KafkaSetting(name, ConfigType.valueOf(key.type.name()), byDefault.toString(), false, meaning),
                key,
                accepts);
    }

    private static ConfigDef.ConfigKey keyOf(String name) {
        return Objects.requireNonNull(OWN.getOrDefault(name, KAFKAS.get(name)), name);
    }

    static boolean includes(String name) {
        return RULES.containsKey(name);
    }

    static KafkaSetting named(String name) {
        return ruleFor(name).setting;
    }

    private static Rule ruleFor(String name) {
        Rule rule = RULES.get(name);
        if (rule == null) {
            throw new InvalidConfigurationException("Quire does not support the topic setting " + name + ".");
        }
        return rule;
    }

    /** For all that a topic would have, once each has been checked by itself. */
    static void requireConsistent(Map<String, String> settings) {
        CleanupPolicy policy = CleanupPolicy.of(settings);
        if (policy.minLagMillis() > policy.maxLagMillis()) {
            throw new InvalidConfigurationException("%s (%d) can't be above %s (%d)."
                    .formatted(
                            CleanupPolicy.MIN_LAG_MS,
                            policy.minLagMillis(),
                            CleanupPolicy.MAX_LAG_MS,
                            policy.maxLagMillis()));
        }
    }

    /** For all that an existing topic would have. */
    static void requireFitFor(Topic topic, Map<String, String> settings) {
        if (SqsTopics.isQueue(topic) && CleanupPolicy.of(settings).compacts()) {
            throw new InvalidConfigurationException("This topic is an SQS queue, which can't be compacted.");
        }
    }

    /** Checks a value, and adds it to those for the catalog in its plainest form, which is short whatever was sent. */
    static void put(Map<String, String> settings, String name, @Nullable String requested) {
        Rule rule = ruleFor(name);
        try {
            Object value = ConfigDef.parseType(name, Objects.toString(requested, ""), rule.key.type);
            if (rule.key.validator != null) {
                rule.key.validator.ensureValid(name, value);
            }
            if (!rule.accepts.test(value)) {
                throw new InvalidConfigurationException(
                        "%s can't be '%s'. %s".formatted(name, requested, rule.setting.meaning()));
            }
            settings.put(name, ConfigDef.convertToString(value, rule.key.type));
        } catch (ConfigException e) {
            throw new InvalidConfigurationException(e.getMessage());
        }
    }
}
