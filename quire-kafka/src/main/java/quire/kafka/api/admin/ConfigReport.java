package quire.kafka.api.admin;

import static quire.kafka.api.admin.KafkaSetting.fixed;

import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.acl.AclOperation;
import org.apache.kafka.common.config.ConfigResource;
import org.apache.kafka.common.errors.ApiException;
import org.apache.kafka.common.message.DescribeConfigsRequestData;
import org.apache.kafka.common.message.DescribeConfigsRequestData.DescribeConfigsResource;
import org.apache.kafka.common.message.DescribeConfigsResponseData;
import org.apache.kafka.common.message.DescribeConfigsResponseData.DescribeConfigsResourceResult;
import org.apache.kafka.common.message.DescribeConfigsResponseData.DescribeConfigsResult;
import org.apache.kafka.common.message.DescribeConfigsResponseData.DescribeConfigsSynonym;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.DescribeConfigsResponse.ConfigSource;
import org.apache.kafka.common.requests.DescribeConfigsResponse.ConfigType;
import org.apache.kafka.common.security.auth.SecurityProtocol;
import org.apache.kafka.common.utils.Utils;
import quire.feature.queues.delivery.QueueSettings;
import quire.kafka.Caller;
import quire.kafka.GroupDefaults;
import quire.kafka.KafkaConfig;
import quire.kafka.cluster.PartitionLocator;
import quire.kafka.names.TopicNames;
import quire.model.entry.BatchBytes;
import quire.model.metadata.Address;
import quire.model.metadata.JournalRow;
import quire.model.metadata.NodeInfo;
import quire.model.metadata.Topic;

/** Builds one DescribeConfigs response. Topics share the entries for their defaults, since tools ask about them all. */
final class ConfigReport {
    /** A hash table would take quadratic time over resources that a client has made to hash alike. */
    private static final Comparator<DescribeConfigsResource> BY_QUESTION = Comparator.comparing(
                    DescribeConfigsResource::resourceName)
            .thenComparing(DescribeConfigsResource::resourceType)
            .thenComparing(
                    DescribeConfigsResource::configurationKeys,
                    Comparator.nullsFirst((some, others) ->
                            Arrays.compare(some.toArray(String[]::new), others.toArray(String[]::new))));

    private final SyncedTopics topics;
    private final KafkaConfig config;
    private final DescribeConfigsRequestData request;
    private final Map<KafkaSetting, DescribeConfigsResourceResult> defaults = new HashMap<>();

    ConfigReport(SyncedTopics topics, KafkaConfig config, DescribeConfigsRequestData request) {
        this.topics = topics;
        this.config = config;
        this.request = request;
    }

    DescribeConfigsResponseData build() {
        return new DescribeConfigsResponseData()
                .setResults(request.resources().stream()
                        .filter(new TreeSet<>(BY_QUESTION)::add)
                        .map(this::describe)
                        .toList());
    }

    private DescribeConfigsResult describe(DescribeConfigsResource resource) {
        var result = new DescribeConfigsResult()
                .setResourceType(resource.resourceType())
                .setResourceName(resource.resourceName())
                .setErrorMessage(null);
        List<String> keys = resource.configurationKeys();
        try {
            return result.setConfigs(entriesOf(resource)
                    .filter(entry -> keys == null || keys.isEmpty() || keys.contains(entry.name()))
                    .toList());
        } catch (ApiException e) {
            return result.setErrorCode(Errors.forException(e).code())
                    .setErrorMessage(ControllerCommands.briefly(e).messageWithFallback());
        }
    }

    private Stream<DescribeConfigsResourceResult> entriesOf(DescribeConfigsResource resource) {
        String name = resource.resourceName();
        return switch (ConfigResource.Type.forId(resource.resourceType())) {
            case TOPIC -> {
                topics.requireRight(name, Uuid.ZERO_UUID, AclOperation.DESCRIBE_CONFIGS);
                TopicNames.validate(name, topics.locator().caller());
                yield entriesOf(topics.existing(name, Uuid.ZERO_UUID, AclOperation.DESCRIBE_CONFIGS));
            }
            case BROKER -> {
                if (!topics.locator().caller().mayOnCluster(AclOperation.DESCRIBE_CONFIGS)) {
                    throw Errors.CLUSTER_AUTHORIZATION_FAILED.exception();
                }
                // No name asks for the changes made to all brokers while they run, and there are none.
                yield name.isEmpty() ? Stream.empty() : Stream.concat(entriesOfNode(name), entriesOfPlace());
            }
            case GROUP -> entriesOfGroup(name);
            default ->
                throw Errors.INVALID_REQUEST.exception("Only topics, groups and brokers have settings in Quire.");
        };
    }

    private Stream<DescribeConfigsResourceResult> entriesOf(Topic topic) {
        return TopicSettings.ALL.stream().map(setting -> entryOf(topic, setting));
    }

    /** A tenant's cap is shown in place of a longer retention, since that is how long messages are really kept. */
    private DescribeConfigsResourceResult entryOf(Topic topic, KafkaSetting setting) {
        long retention = topics.locator().catalog().tenants().retentionMillis(topic);
        if (setting.name().equals(Topic.RETENTION_MS) && retention != topic.retentionMillis()) {
            return entry(setting, Long.toString(retention), ConfigSource.TOPIC_CONFIG);
        }
        return topic.settings().containsKey(setting.name())
                ? entry(setting, setting.valueIn(topic.settings()), ConfigSource.TOPIC_CONFIG)
                : defaults.computeIfAbsent(setting, _ -> entry(setting, setting.value(), ConfigSource.DEFAULT_CONFIG));
    }

    /** Tenants read these too, so nothing here may tell of other tenants, or of addresses that clients aren't given. */
    private Stream<DescribeConfigsResourceResult> entriesOfNode(String name) {
        String id = Integer.toString(topics.locator().broker().nodeId());
        if (!name.equals(id)) {
            throw Errors.INVALID_REQUEST.exception("This is node " + id + ", which knows only its own settings.");
        }
        return Stream.of(
                        fixed("node.id", ConfigType.INT, id, "This node."),
                        fixed("broker.id", ConfigType.INT, id, "This node."),
                        fixed(
                                "auto.create.topics.enable",
                                ConfigType.BOOLEAN,
                                config.newTopics().autoCreate(),
                                "Whether mentioning a topic creates it."),
                        fixed("delete.topic.enable", ConfigType.BOOLEAN, true, "Topics can be deleted."),
                        fixed(
                                "num.partitions",
                                ConfigType.INT,
                                config.newTopics().partitions(),
                                "For a topic whose creator doesn't say."),
                        fixed("default.replication.factor", ConfigType.INT, JournalRow.COPIES, "For every topic."),
                        fixed("min.insync.replicas", ConfigType.INT, JournalRow.MIN_COPIES, "For every topic."),
                        fixed(
                                "message.max.bytes",
                                ConfigType.INT,
                                BatchBytes.USUAL_MAX_BYTES,
                                "For a topic without max.message.bytes."),
                        fixed(
                                "log.retention.ms",
                                ConfigType.LONG,
                                Topic.DEFAULT_RETENTION_MILLIS,
                                "For a topic without retention.ms."),
                        fixed(
                                "connections.max.idle.ms",
                                ConfigType.LONG,
                                config.limits().idleTimeout().toMillis(),
                                "Idle connections are closed."),
                        fixed(
                                "group.initial.rebalance.delay.ms",
                                ConfigType.INT,
                                GroupDefaults.INITIAL_REBALANCE_DELAY_MILLIS,
                                "A group's first member is assigned at once."),
                        fixed(
                                "inter.broker.protocol.version",
                                ConfigType.STRING,
                                "4.0",
                                "The Kafka release that tools should treat this node as."))
                .map(setting -> entry(setting, setting.value(), ConfigSource.STATIC_BROKER_CONFIG));
    }

    /** Where its clients find it, which is the front door if there is one. */
    private Stream<DescribeConfigsResourceResult> entriesOfPlace() {
        PartitionLocator locator = topics.locator();
        if (!(locator.topology().node(locator.broker().nodeId()) instanceof NodeInfo node)) {
            return Stream.empty();
        }
        Address address = locator.addressOf(node);
        SecurityProtocol protocol =
                locator.caller().equals(Caller.ANYONE) ? SecurityProtocol.PLAINTEXT : SecurityProtocol.SASL_SSL;
        String listener = protocol + "://" + Utils.formatAddress(address.host(), address.port());
        return Stream.of(
                        fixed("advertised.listeners", ConfigType.LIST, listener, "Where clients find this node."),
                        fixed("broker.rack", ConfigType.STRING, node.rack(), "This node's rack or zone."))
                .map(setting -> entry(setting, setting.value(), ConfigSource.STATIC_BROKER_CONFIG)
                        .setValue(setting.value().isEmpty() ? null : setting.value()));
    }

    /** As in Kafka, the group needn't exist. */
    private Stream<DescribeConfigsResourceResult> entriesOfGroup(String name) {
        if (!topics.locator().caller().mayOnGroup(AclOperation.DESCRIBE_CONFIGS, name)) {
            throw Errors.GROUP_AUTHORIZATION_FAILED.exception();
        }
        if (topics.locator().caller().namespace().toShort(name).isEmpty()) {
            throw Errors.INVALID_REQUEST.exception("A group's name can't be empty.");
        }
        topics.requireCurrent();
        Map<String, String> own =
                new HashMap<>(topics.locator().catalog().groups().of(name).values());
        own.computeIfPresent(
                QueueSettings.DEAD_LETTER_TOPIC,
                (_, topic) -> topics.locator().caller().namespace().toShort(topic));
        return GroupSettingRules.ALL.stream()
                .map(setting -> own.containsKey(setting.name())
                        ? entry(setting, setting.valueIn(own), ConfigSource.GROUP_CONFIG)
                        : defaults.computeIfAbsent(
                                setting, _ -> entry(setting, setting.value(), ConfigSource.DEFAULT_CONFIG)));
    }

    private DescribeConfigsResourceResult entry(KafkaSetting setting, String value, ConfigSource source) {
        var entry = new DescribeConfigsResourceResult()
                .setName(setting.name())
                .setValue(value)
                .setReadOnly(setting.fixed())
                .setConfigSource(source.id())
                .setConfigType(setting.type().id())
                .setDocumentation(request.includeDocumentation() ? setting.meaning() : null);
        if (request.includeSynonyms()) {
            entry.synonyms()
                    .add(new DescribeConfigsSynonym()
                            .setName(setting.name())
                            .setValue(value)
                            .setSource(source.id()));
        }
        return entry;
    }
}
