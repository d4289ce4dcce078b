package quire.kafka.api.admin;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.acl.AclOperation;
import org.apache.kafka.common.message.CreatePartitionsRequestData;
import org.apache.kafka.common.message.CreatePartitionsRequestData.CreatePartitionsTopic;
import org.apache.kafka.common.message.CreatePartitionsResponseData;
import org.apache.kafka.common.message.CreatePartitionsResponseData.CreatePartitionsTopicResult;
import org.apache.kafka.common.message.CreateTopicsRequestData;
import org.apache.kafka.common.message.CreateTopicsRequestData.CreatableTopic;
import org.apache.kafka.common.message.CreateTopicsResponseData;
import org.apache.kafka.common.message.CreateTopicsResponseData.CreatableTopicConfigs;
import org.apache.kafka.common.message.CreateTopicsResponseData.CreatableTopicResult;
import org.apache.kafka.common.message.CreateTopicsResponseData.CreatableTopicResultCollection;
import org.apache.kafka.common.message.DeleteTopicsRequestData;
import org.apache.kafka.common.message.DeleteTopicsRequestData.DeleteTopicState;
import org.apache.kafka.common.message.DeleteTopicsResponseData;
import org.apache.kafka.common.message.DeleteTopicsResponseData.DeletableTopicResult;
import org.apache.kafka.common.message.DeleteTopicsResponseData.DeletableTopicResultCollection;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.DescribeConfigsResponse.ConfigSource;
import org.apache.kafka.common.resource.ResourceType;
import quire.feature.queues.SqsTopics;
import quire.kafka.Caller;
import quire.kafka.InternalTopics;
import quire.kafka.KafkaConfig;
import quire.kafka.RequestContext;
import quire.kafka.cluster.PartitionLocator;
import quire.kafka.cluster.TopicIds;
import quire.kafka.names.TopicNames;
import quire.kafka.net.NamelessTopics;
import quire.kafka.spec.ApiSpec;
import quire.kafka.spec.Audited;
import quire.kafka.spec.Cost;
import quire.kafka.spec.NameFields;
import quire.kafka.spec.OnDisconnect;
import quire.kafka.spec.RequiredAccess;
import quire.model.RequestCancellation;
import quire.model.WatchedFuture;
import quire.model.metadata.AdminCommand;
import quire.model.metadata.JournalRow;
import quire.model.metadata.Topic;

/**
 * CreateTopics, DeleteTopics and CreatePartitions.
 *
 * <p>Whatever changes an existing topic syncs first, so that a name never stands for a topic that has since been
 * deleted and made again.
 */
public record TopicAdmin(PartitionLocator locator, KafkaConfig config) {
    /** It is answered once no leader can serve any topic that has been deleted. */
    public static final AdminCommand.DeleteTopic DELETION_OF_NOTHING = new AdminCommand.DeleteTopic(-1);

    private static final int MAX_FRAME_BYTES = 4 << 20;
    private static final int AUTO_CREATE_TIMEOUT_MILLIS = 2000;

    public List<ApiSpec> specs() {
        return List.of(
                ApiSpec.of(
                        ApiKeys.CREATE_TOPICS,
                        CreateTopicsRequestData.class,
                        r -> RequiredAccess.topics(AclOperation.CREATE, r.topics(), t -> t.name())
                                .forEach(ResourceType.TOPIC),
                        NameFields.of("topics.name").plain("topics.configs.name", "topics.configs.value"),
                        Cost.of(MAX_FRAME_BYTES, Cost.Reply.LIKE_REQUEST),
                        Audited.ALWAYS,
                        OnDisconnect.CANCEL_AT_CONTROLLER,
                        this::create),
                ApiSpec.of(
                        ApiKeys.DELETE_TOPICS,
                        DeleteTopicsRequestData.class,
                        r -> RequiredAccess.topics(AclOperation.DELETE, r.topicNames(), name -> name)
                                .andTopics(
                                        AclOperation.DELETE,
                                        r.topics(),
                                        t -> TopicIds.unlessById(t.name(), t.topicId()))
                                .forEach(ResourceType.TOPIC),
                        NameFields.of("topicNames", "topics.name", "responses.name"),
                        Cost.of(MAX_FRAME_BYTES, Cost.Reply.LIKE_REQUEST),
                        Audited.ALWAYS,
                        OnDisconnect.CANCEL_AT_CONTROLLER,
                        this::delete),
                ApiSpec.of(
                        ApiKeys.CREATE_PARTITIONS,
                        CreatePartitionsRequestData.class,
                        r -> RequiredAccess.topics(AclOperation.ALTER, r.topics(), t -> t.name())
                                .forEach(ResourceType.TOPIC),
                        NameFields.of("topics.name", "results.name"),
                        Cost.of(MAX_FRAME_BYTES, Cost.Reply.LIKE_REQUEST),
                        Audited.ALWAYS,
                        OnDisconnect.CANCEL_AT_CONTROLLER,
                        this::grow));
    }

    /** Creates these topics if mentioning a topic may. False if one that is still missing may yet appear. */
    public CompletableFuture<Boolean> createMentioned(
            List<String> names, Caller caller, RequestCancellation cancellation) {
        List<AdminCommand> commands = names.stream()
                .filter(name -> config.newTopics().autoCreate()
                        && TopicNames.isLegal(name, caller)
                        && !TopicNames.isReserved(name, caller))
                .<AdminCommand>map(name -> creation(name, config.newTopics().partitions(), Map.of(), caller))
                .toList();
        if (commands.isEmpty() || caller.isRevoked()) {
            return WatchedFuture.completedFuture(true);
        }
        return locator.broker()
                .administer(commands, AUTO_CREATE_TIMEOUT_MILLIS, cancellation)
                .thenApply(_ -> false);
    }

    private CompletableFuture<CreateTopicsResponseData> create(
            RequestContext context, CreateTopicsRequestData request) {
        // As large as the request's table, which the screen has judged. Numbered names can crowd one that grows.
        var response = new CreateTopicsResponseData()
                .setTopics(new CreatableTopicResultCollection(request.topics().size()));
        var wanted = new DuplicateNames<>(request.topics(), CreatableTopic::name);
        ControllerCommands.Plan plan = (commands, topics) -> {
            for (CreatableTopic topic : wanted.distinct()) {
                var result = new CreatableTopicResult().setName(topic.name());
                response.topics().add(result);
                commands.add(
                        () -> checkCreation(wanted.requireOnce(topic), request, topics, context.caller()), error -> {
                            result.setErrorCode(error.error().code()).setErrorMessage(error.message());
                            if (error.isSuccess()) {
                                describeCreated(topic, result, context.caller());
                            }
                        });
            }
        };
        // The controller judges a real creation, but a dry run is judged by the catalog here.
        var done = request.validateOnly()
                ? ControllerCommands.afterSync(locator, context, request.timeoutMs(), true, plan)
                : ControllerCommands.afterLoginCheck(locator, context, request.timeoutMs(), plan);
        return done.thenApply(_ -> response);
    }

    private AdminCommand checkCreation(
            CreatableTopic topic, CreateTopicsRequestData request, SyncedTopics topics, Caller caller) {
        if (!caller.mayCreate(topic.name())) {
            throw Errors.TOPIC_AUTHORIZATION_FAILED.exception();
        }
        TopicNames.validate(topic.name(), caller);
        if (TopicNames.isReserved(topic.name(), caller)) {
            throw internal(topic.name());
        }
        ReplicaRequests.check(topic);
        if (!caller.isUnrestricted()) {
            topics.requireController();
        }
        if (request.validateOnly() && topics.isTaken(topic.name())) {
            throw Errors.TOPIC_ALREADY_EXISTS.exception("Topic '%s' already exists.".formatted(topic.name()));
        }
        return creation(topic.name(), checkCount(partitionsOf(topic), 0), settingsOf(topic), caller);
    }

    private int partitionsOf(CreatableTopic topic) {
        if (!topic.assignments().isEmpty()) {
            return topic.assignments().size();
        }
        return topic.numPartitions() == -1 ? config.newTopics().partitions() : topic.numPartitions();
    }

    private static Map<String, String> settingsOf(CreatableTopic topic) {
        Map<String, String> settings = new HashMap<>();
        for (var setting : topic.configs()) {
            TopicSettings.put(settings, setting.name(), setting.value());
        }
        TopicSettings.requireConsistent(settings);
        return settings;
    }

    private static AdminCommand creation(String name, int partitions, Map<String, String> settings, Caller caller) {
        return new AdminCommand.CreateTopic(name, partitions, settings, TopicIds.newSalt(), caller.tenantId());
    }

    private void describeCreated(CreatableTopic wanted, CreatableTopicResult result, Caller caller) {
        Topic topic = locator.catalog().topic(wanted.name());
        result.setTopicId(topic == null ? Uuid.ZERO_UUID : TopicIds.of(topic));
        if (!caller.mayOnTopic(AclOperation.DESCRIBE_CONFIGS, wanted.name())) {
            result.setTopicConfigErrorCode(Errors.TOPIC_AUTHORIZATION_FAILED.code());
            return;
        }
        result.setNumPartitions(partitionsOf(wanted)).setReplicationFactor((short) JournalRow.COPIES);
        Map<String, String> settings = settingsOf(wanted);
        for (KafkaSetting setting : TopicSettings.ALL) {
            ConfigSource source =
                    settings.containsKey(setting.name()) ? ConfigSource.TOPIC_CONFIG : ConfigSource.DEFAULT_CONFIG;
            result.configs()
                    .add(new CreatableTopicConfigs()
                            .setName(setting.name())
                            .setValue(setting.valueIn(settings))
                            .setReadOnly(setting.fixed())
                            .setConfigSource(source.id()));
        }
    }

    private CompletableFuture<DeleteTopicsResponseData> delete(
            RequestContext context, DeleteTopicsRequestData request) {
        List<DeleteTopicState> named = request.topicNames().isEmpty()
                ? request.topics()
                : request.topicNames().stream()
                        .map(name -> new DeleteTopicState().setName(name))
                        .toList();
        var wanted = new DuplicateNames<>(named, each -> each.name() + " " + each.topicId());
        var response = new DeleteTopicsResponseData().setResponses(new DeletableTopicResultCollection(named.size()));
        ControllerCommands.Plan plan = (commands, topics) -> {
            NamelessTopics nameless = new NamelessTopics();
            for (DeleteTopicState each : wanted.distinct()) {
                var result = new DeletableTopicResult().setTopicId(each.topicId());
                nameless.name(each.name(), result::setName);
                response.responses().add(result);
            }
            nameless.restore();
            var results = response.responses().iterator();
            for (DeleteTopicState each : wanted.distinct()) {
                DeletableTopicResult result = results.next();
                commands.add(
                        () -> {
                            wanted.requireOnce(each);
                            // As in Kafka, the right to delete on the cluster covers every topic.
                            boolean mayDeleteAny = context.caller().mayOnCluster(AclOperation.DELETE);
                            Topic topic = topics.changeable(
                                    each.name(),
                                    each.topicId(),
                                    mayDeleteAny ? AclOperation.ANY : AclOperation.DESCRIBE);
                            result.setName(topic.name());
                            if (!mayDeleteAny) {
                                topics.requireRight(topic.name(), Uuid.ZERO_UUID, AclOperation.DELETE);
                            }
                            result.setTopicId(TopicIds.of(topic));
                            return new AdminCommand.DeleteTopic(topic.number());
                        },
                        error -> result.setErrorCode(error.error().code()).setErrorMessage(error.message()));
            }
        };
        return ControllerCommands.afterSync(locator, context, request.timeoutMs(), false, plan)
                .thenCompose(_ -> confirmAbsences(response, request.timeoutMs(), context))
                .thenApply(_ -> response);
    }

    /** To one who repeats a deletion, "no such topic" means that it is done. So that waits for the leaders too. */
    private CompletableFuture<Void> confirmAbsences(
            DeleteTopicsResponseData response, int timeoutMillis, RequestContext context) {
        List<DeletableTopicResult> absent = response.responses().stream()
                .filter(result -> result.errorCode() == Errors.UNKNOWN_TOPIC_OR_PARTITION.code()
                        || result.errorCode() == Errors.UNKNOWN_TOPIC_ID.code())
                .toList();
        var commands = new ControllerCommands(false);
        if (!absent.isEmpty()) {
            commands.add(() -> DELETION_OF_NOTHING, error -> {
                if (error.isFailure() && !error.is(Errors.UNKNOWN_TOPIC_OR_PARTITION)) {
                    absent.forEach(
                            result -> result.setErrorCode(error.error().code()).setErrorMessage(error.message()));
                }
            });
        }
        return commands.run(locator.broker(), timeoutMillis, context);
    }

    private CompletableFuture<CreatePartitionsResponseData> grow(
            RequestContext context, CreatePartitionsRequestData request) {
        var wanted = new DuplicateNames<>(request.topics(), CreatePartitionsTopic::name);
        var response = new CreatePartitionsResponseData();
        ControllerCommands.Plan plan = (commands, topics) -> {
            for (CreatePartitionsTopic each : wanted.distinct()) {
                var result = new CreatePartitionsTopicResult().setName(each.name());
                response.results().add(result);
                commands.add(
                        () -> checkGrowth(
                                wanted.requireOnce(each),
                                topics.changeable(each.name(), Uuid.ZERO_UUID, AclOperation.ALTER)),
                        error -> result.setErrorCode(error.error().code()).setErrorMessage(error.message()));
            }
        };
        return ControllerCommands.afterSync(locator, context, request.timeoutMs(), request.validateOnly(), plan)
                .thenApply(_ -> response);
    }

    private static AdminCommand checkGrowth(CreatePartitionsTopic wanted, Topic topic) {
        if (SqsTopics.isQueue(topic)) {
            throw Errors.INVALID_PARTITIONS.exception("This topic is an SQS queue, which has one partition.");
        }
        int count = checkCount(wanted.count(), topic.partitionCount());
        // kafkajs sends an empty list where it means none.
        if (wanted.assignments() != null && !wanted.assignments().isEmpty()) {
            ReplicaRequests.check(wanted.assignments(), count - topic.partitionCount());
        }
        return new AdminCommand.GrowTopic(topic.number(), count);
    }

    private static int checkCount(int wanted, int present) {
        if (wanted <= present || wanted > Topic.MAX_PARTITIONS) {
            throw Errors.INVALID_PARTITIONS.exception("This topic can be given from %d to %d partitions, not %d."
                    .formatted(present + 1, Topic.MAX_PARTITIONS, wanted));
        }
        return wanted;
    }

    static void refuseIfInternal(String name) {
        if (InternalTopics.contains(name)) {
            throw internal(name);
        }
    }

    private static RuntimeException internal(String name) {
        return Errors.INVALID_TOPIC_EXCEPTION.exception(name + " is internal, and only Quire may change it.");
    }
}
