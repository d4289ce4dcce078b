package quire.kafka.api.admin;

import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Predicate;
import org.apache.kafka.clients.admin.AlterConfigOp.OpType;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.acl.AclOperation;
import org.apache.kafka.common.config.ConfigResource;
import org.apache.kafka.common.message.AlterConfigsRequestData;
import org.apache.kafka.common.message.AlterConfigsResponseData;
import org.apache.kafka.common.message.DescribeConfigsRequestData;
import org.apache.kafka.common.message.DescribeConfigsResponseData;
import org.apache.kafka.common.message.IncrementalAlterConfigsRequestData;
import org.apache.kafka.common.message.IncrementalAlterConfigsResponseData;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.resource.ResourceType;
import org.jspecify.annotations.Nullable;
import quire.kafka.Caller;
import quire.kafka.KafkaConfig;
import quire.kafka.RequestContext;
import quire.kafka.cluster.PartitionLocator;
import quire.kafka.spec.ApiSpec;
import quire.kafka.spec.Audited;
import quire.kafka.spec.Cost;
import quire.kafka.spec.NameFields;
import quire.kafka.spec.OnDisconnect;
import quire.kafka.spec.RequiredAccess;
import quire.model.WatchedFuture;
import quire.model.metadata.AdminCommand;
import quire.model.metadata.CleanupPolicy;
import quire.model.metadata.Topic;

/** DescribeConfigs, IncrementalAlterConfigs, and the older AlterConfigs, which is all that some clients have. */
public record ConfigAdmin(PartitionLocator locator, KafkaConfig config) {
    private static final int MAX_FRAME_BYTES = 4 << 20;
    private static final NameFields NAMES_IN_CHANGES = NameFields.NONE
            .and(NameFields.Kind.CONFIG_RESOURCE, "resources.resourceName", "responses.resourceName")
            .plain("resources.configs.name", "resources.configs.value");

    public List<ApiSpec> specs() {
        return List.of(
                ApiSpec.of(
                        ApiKeys.DESCRIBE_CONFIGS,
                        DescribeConfigsRequestData.class,
                        r -> accessTo(
                                AclOperation.DESCRIBE_CONFIGS,
                                r.resources(),
                                t -> t.resourceType(),
                                t -> t.resourceName()),
                        NameFields.NONE
                                .and(NameFields.Kind.CONFIG_RESOURCE, "resources.resourceName", "results.resourceName")
                                .plain(
                                        "resources.configurationKeys",
                                        "results.configs.name",
                                        "results.configs.value",
                                        "results.configs.documentation",
                                        "results.configs.synonyms.name",
                                        "results.configs.synonyms.value"),
                        Cost.ofSurvey(MAX_FRAME_BYTES, Cost.Reply.REPORT),
                        Audited.IF_REFUSED,
                        OnDisconnect.SKIP,
                        this::describe),
                ApiSpec.of(
                        ApiKeys.ALTER_CONFIGS,
                        AlterConfigsRequestData.class,
                        r -> accessTo(
                                AclOperation.ALTER_CONFIGS,
                                r.resources(),
                                t -> t.resourceType(),
                                t -> t.resourceName()),
                        NAMES_IN_CHANGES,
                        Cost.of(MAX_FRAME_BYTES, Cost.Reply.LIKE_REQUEST),
                        Audited.ALWAYS,
                        OnDisconnect.CANCEL_AT_CONTROLLER,
                        this::replace),
                ApiSpec.of(
                        ApiKeys.INCREMENTAL_ALTER_CONFIGS,
                        IncrementalAlterConfigsRequestData.class,
                        r -> accessTo(
                                AclOperation.ALTER_CONFIGS,
                                r.resources(),
                                t -> t.resourceType(),
                                t -> t.resourceName()),
                        NAMES_IN_CHANGES,
                        Cost.of(MAX_FRAME_BYTES, Cost.Reply.LIKE_REQUEST),
                        Audited.ALWAYS,
                        OnDisconnect.CANCEL_AT_CONTROLLER,
                        this::amend));
    }

    private static <T> RequiredAccess accessTo(
            AclOperation operation,
            Collection<T> resources,
            Function<T, Byte> type,
            Function<T, @Nullable String> name) {
        Predicate<T> isTopic = resource -> type.apply(resource) == ConfigResource.Type.TOPIC.id();
        return RequiredAccess.topics(
                        operation, resources.stream().filter(isTopic).toList(), name)
                .forEach(ResourceType.TOPIC)
                .about(resources.stream()
                        .filter(isTopic.negate())
                        .map(resource -> ConfigResource.Type.forId(type.apply(resource)) + ":" + name.apply(resource)));
    }

    /** Syncs first, so that it shows a change that was just made through another node. */
    private CompletableFuture<DescribeConfigsResponseData> describe(
            RequestContext context, DescribeConfigsRequestData request) {
        if (names(request, ConfigResource.Type.BROKER)) {
            context.requireIntendedNode();
        }
        return (names(request, ConfigResource.Type.TOPIC) || names(request, ConfigResource.Type.GROUP)
                        ? locator.syncPatiently()
                        : WatchedFuture.completedFuture(false))
                .thenApplyAsync(
                        synced -> new ConfigReport(
                                        new SyncedTopics(locator.seenBy(context.caller()), synced), config, request)
                                .build(),
                        context.executor());
    }

    private static boolean names(DescribeConfigsRequestData request, ConfigResource.Type type) {
        return request.resources().stream().anyMatch(resource -> resource.resourceType() == type.id());
    }

    private CompletableFuture<AlterConfigsResponseData> replace(
            RequestContext context, AlterConfigsRequestData request) {
        var repeats =
                new DuplicateNames<>(request.resources(), each -> each.resourceType() + " " + each.resourceName());
        var response = new AlterConfigsResponseData();
        ControllerCommands.Plan plan = (commands, topics) -> {
            for (var resource : request.resources()) {
                var result = new AlterConfigsResponseData.AlterConfigsResourceResponse()
                        .setResourceType(resource.resourceType())
                        .setResourceName(resource.resourceName());
                response.responses().add(result);
                commands.add(
                        () -> replacement(repeats.requireOnce(resource), topics),
                        error -> result.setErrorCode(error.error().code()).setErrorMessage(error.message()));
            }
        };
        return ControllerCommands.afterSync(
                        locator, context, ControllerCommands.DEFAULT_TIMEOUT_MILLIS, request.validateOnly(), plan)
                .thenApply(_ -> response);
    }

    private static AdminCommand replacement(
            AlterConfigsRequestData.AlterConfigsResource resource, SyncedTopics topics) {
        if (resource.resourceType() == ConfigResource.Type.GROUP.id()) {
            return groupReplacement(resource, topics);
        }
        Topic topic = topicFor(resource.resourceType(), resource.resourceName(), topics);
        var repeats = new DuplicateNames<>(resource.configs(), AlterConfigsRequestData.AlterableConfig::name);
        resource.configs()
                .forEach(setting -> requireValue(repeats.requireOnce(setting).value()));
        Map<String, String> set = new HashMap<>();
        resource.configs().forEach(setting -> TopicSettings.put(set, setting.name(), setting.value()));
        TopicSettings.requireConsistent(set);
        TopicSettings.requireFitFor(topic, set);
        List<String> unset = TopicSettings.ALL.stream()
                .filter(setting -> !set.containsKey(setting.name()))
                .map(KafkaSetting::name)
                .toList();
        return new AdminCommand.ConfigureTopic(topic.number(), set, unset);
    }

    private CompletableFuture<IncrementalAlterConfigsResponseData> amend(
            RequestContext context, IncrementalAlterConfigsRequestData request) {
        var repeats =
                new DuplicateNames<>(request.resources(), each -> each.resourceType() + " " + each.resourceName());
        var response = new IncrementalAlterConfigsResponseData();
        ControllerCommands.Plan plan = (commands, topics) -> {
            for (var resource : request.resources()) {
                var result = new IncrementalAlterConfigsResponseData.AlterConfigsResourceResponse()
                        .setResourceType(resource.resourceType())
                        .setResourceName(resource.resourceName());
                response.responses().add(result);
                commands.add(
                        () -> amendment(repeats.requireOnce(resource), topics),
                        error -> result.setErrorCode(error.error().code()).setErrorMessage(error.message()));
            }
        };
        return ControllerCommands.afterSync(
                        locator, context, ControllerCommands.DEFAULT_TIMEOUT_MILLIS, request.validateOnly(), plan)
                .thenApply(_ -> response);
    }

    private static AdminCommand amendment(
            IncrementalAlterConfigsRequestData.AlterConfigsResource resource, SyncedTopics topics) {
        if (resource.resourceType() == ConfigResource.Type.GROUP.id()) {
            return groupAmendment(resource, topics);
        }
        Topic topic = topicFor(resource.resourceType(), resource.resourceName(), topics);
        var repeats =
                new DuplicateNames<>(resource.configs(), IncrementalAlterConfigsRequestData.AlterableConfig::name);
        for (var change : resource.configs()) {
            if (repeats.requireOnce(change).configOperation() != OpType.DELETE.id()) {
                requireValue(change.value());
            }
        }
        Map<String, String> set = new HashMap<>();
        List<String> unset = new ArrayList<>();
        for (var change : resource.configs()) {
            byte operation = change.configOperation();
            // MirrorMaker deletes every setting that is at its default in its source, which may be a newer Kafka.
            if (operation == OpType.DELETE.id() && !TopicSettings.includes(change.name())) {
                continue;
            }
            KafkaSetting setting = TopicSettings.named(change.name());
            if (operation == OpType.DELETE.id()) {
                unset.add(setting.name());
            } else if (operation == OpType.SET.id()) {
                TopicSettings.put(set, setting.name(), change.value());
            } else if (setting.isList() && (operation == OpType.APPEND.id() || operation == OpType.SUBTRACT.id())) {
                TopicSettings.put(set, setting.name(), changedList(topic, setting, change));
            } else {
                throw Errors.INVALID_CONFIG.exception(setting.name() + " can only be set or deleted.");
            }
        }
        Map<String, String> result = new HashMap<>(topic.settings());
        unset.forEach(result::remove);
        result.putAll(set);
        TopicSettings.requireFitFor(topic, result);
        // Earlier releases took any two lags, and such a topic's other settings can still be changed.
        if (set.containsKey(CleanupPolicy.MIN_LAG_MS) || set.containsKey(CleanupPolicy.MAX_LAG_MS)) {
            TopicSettings.requireConsistent(result);
        }
        return new AdminCommand.ConfigureTopic(topic.number(), set, unset);
    }

    private static String changedList(
            Topic topic, KafkaSetting setting, IncrementalAlterConfigsRequestData.AlterableConfig change) {
        Set<String> items =
                new LinkedHashSet<>(itemsOf(topic.settings().getOrDefault(setting.name(), setting.value())));
        if (change.configOperation() == OpType.APPEND.id()) {
            items.addAll(itemsOf(change.value()));
        } else {
            itemsOf(change.value()).forEach(items::remove);
        }
        return String.join(",", items);
    }

    private static List<String> itemsOf(String list) {
        return list.isEmpty() ? List.of() : List.of(list.split(","));
    }

    private static AdminCommand groupReplacement(
            AlterConfigsRequestData.AlterConfigsResource resource, SyncedTopics topics) {
        var repeats = new DuplicateNames<>(resource.configs(), AlterConfigsRequestData.AlterableConfig::name);
        Map<String, @Nullable String> changes = new HashMap<>();
        GroupSettingRules.ALL.forEach(setting -> changes.put(setting.name(), null));
        for (var setting : resource.configs()) {
            requireValue(repeats.requireOnce(setting).value());
            changes.put(setting.name(), setting.value());
        }
        return GroupSettingRules.change(resource.resourceName(), changes, topics);
    }

    private static AdminCommand groupAmendment(
            IncrementalAlterConfigsRequestData.AlterConfigsResource resource, SyncedTopics topics) {
        var repeats =
                new DuplicateNames<>(resource.configs(), IncrementalAlterConfigsRequestData.AlterableConfig::name);
        Map<String, @Nullable String> changes = new HashMap<>();
        for (var change : resource.configs()) {
            byte operation = repeats.requireOnce(change).configOperation();
            if (operation == OpType.SET.id()) {
                requireValue(change.value());
            } else if (operation != OpType.DELETE.id()) {
                throw Errors.INVALID_CONFIG.exception("A group's settings can only be set or deleted.");
            }
            changes.put(change.name(), operation == OpType.SET.id() ? change.value() : null);
        }
        return GroupSettingRules.change(resource.resourceName(), changes, topics);
    }

    private static void requireValue(@Nullable String value) {
        if (value == null) {
            throw Errors.INVALID_REQUEST.exception("A setting can't be given a null value.");
        }
    }

    private static Topic topicFor(byte resourceType, String name, SyncedTopics topics) {
        if (resourceType != ConfigResource.Type.TOPIC.id()) {
            Caller caller = topics.locator().caller();

            if (!caller.isUnrestricted() || !caller.mayDoAnything()) {
                throw Errors.CLUSTER_AUTHORIZATION_FAILED.exception(
                        "Only topics' and groups' settings can be changed this way.");
            }
            throw Errors.INVALID_REQUEST.exception(
                    "Only topics' and groups' settings can be changed this way. A node's are given to it when it starts.");
        }
        return topics.changeable(name, Uuid.ZERO_UUID, AclOperation.ALTER_CONFIGS);
    }
}
