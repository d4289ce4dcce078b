package quire.sqs;

import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.OptionalInt;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.apache.kafka.common.acl.AclOperation;
import quire.feature.queues.SqsAnswer;
import quire.feature.queues.SqsDesk;
import quire.feature.queues.SqsMessage;
import quire.feature.queues.SqsTopics;
import quire.kafka.api.admin.TopicAdmin;
import quire.kafka.cluster.PartitionLocator;
import quire.kafka.cluster.TopicIds;
import quire.model.WatchedFuture;
import quire.model.metadata.AdminCommand;
import quire.model.metadata.AdminResult;
import quire.model.metadata.Topic;

/** The actions about whole queues. A queue is a topic, so each needs the right that Kafka's API asks for the same. */
record QueueActions(PartitionLocator locator, QueueAccess queues, SqsDesk desk) {
    private static final int CONTROLLER_TIMEOUT_MILLIS = 10_000;
    private static final int MOST_LISTED = 1000;

    /** For a queue's name and the markup around its URL. */
    private static final int LISTED_BYTES = 112;

    private static final String VISIBLE = "ApproximateNumberOfMessages";
    private static final String HIDDEN = "ApproximateNumberOfMessagesNotVisible";
    private static final String DELAYED = "ApproximateNumberOfMessagesDelayed";
    private static final String ALL = "All";

    Map<String, Action> byName() {
        return Map.of(
                "CreateQueue", new Action(Action.Kind.ADMINISTERS, this::create),
                "DeleteQueue", new Action(Action.Kind.ADMINISTERS, this::delete),
                "PurgeQueue", new Action(Action.Kind.ADMINISTERS, this::purge),
                "SetQueueAttributes", new Action(Action.Kind.ADMINISTERS, this::setAttributes),
                "GetQueueAttributes", new Action(Action.Kind.OTHER, this::getAttributes),
                "GetQueueUrl", new Action(Action.Kind.OTHER, this::getUrl),
                "ListQueues", new Action(Action.Kind.OTHER, this::list),
                "ListDeadLetterSourceQueues", new Action(Action.Kind.OTHER, this::listSources));
    }

    private Action.Step create(SqsCall call, Parameters parameters) {
        String name = call.topicName(QueueNames.requireLegal(parameters.text("QueueName")));
        Map<String, String> attributes = parameters.textsByName("Attributes");
        QueueChange change = QueueChange.of(attributes, call);
        call.noteChanges(attributes);
        return () -> queues.afterSync(call, () -> {
                    if (!call.caller.mayCreate(name)) {
                        throw QueueAccess.denied(call, name, AclOperation.CREATE);
                    }
                    if (locator.catalog().topic(name) != null) {
                        return WatchedFuture.completedFuture(List.of(AdminResult.OK));
                    }
                    // An older node would neither serve the queue nor keep its topic from being changed.
                    if (!locator.broker().cluster().versions().allows(SqsMessage.FIRST_VERSION)) {
                        throw SqsError.SERVICE_UNAVAILABLE.because(
                                "SQS's API works once the cluster's upgrade has been finalised.");
                    }
                    change.requireTarget(name, call, queues);
                    return administer(
                            call,
                            new AdminCommand.CreateTopic(
                                    name,
                                    1,
                                    change.forNewTopic(locator.clock().wallMillis()),
                                    TopicIds.newSalt(),
                                    call.caller.tenantId()));
                })
                .thenApplyAsync(results -> created(call, name, change, results.getFirst()), call.loop());
    }

    private Map<String, Object> created(SqsCall call, String name, QueueChange change, AdminResult result) {
        if (result.code() != AdminResult.Code.ALREADY_EXISTS) {
            requireOk(result);
        }
        if (!(locator.catalog().topic(name) instanceof Topic topic)) {
            throw SqsError.SERVICE_UNAVAILABLE.because("Another request has just deleted the queue.");
        }
        if (!SqsTopics.isQueue(topic)) {
            throw SqsError.QUEUE_NAME_EXISTS.because("A topic that isn't an SQS queue has that name.");
        }
        if (!change.changesNothingOf(topic)) {
            throw SqsError.QUEUE_NAME_EXISTS.because("A queue of that name exists, with other attributes.");
        }
        return Map.of("QueueUrl", call.urlOf(name));
    }

    private Action.Step delete(SqsCall call, Parameters parameters) {
        String name = QueueNames.topicIn(parameters, call);
        return () -> queues.afterSync(call, () -> {
            // To one who repeats a deletion, "no such queue" means that it is done. So that waits for the leaders too.
            if (call.may(AclOperation.DELETE, name) && queues.find(call, name) == null) {
                return carryOut(TopicAdmin.DELETION_OF_NOTHING, call).thenApply(_ -> {
                    throw QueueNames.missing();
                });
            }
            Topic topic = queues.require(call, name, AclOperation.DELETE);
            return carryOut(new AdminCommand.DeleteTopic(topic.number()), call);
        });
    }

    private CompletableFuture<Map<String, Object>> carryOut(AdminCommand.DeleteTopic deletion, SqsCall call) {
        return withoutResult(
                locator.broker().deleteTopics(List.of(deletion), CONTROLLER_TIMEOUT_MILLIS, call.cancellation), call);
    }

    private Action.Step setAttributes(SqsCall call, Parameters parameters) {
        String name = QueueNames.topicIn(parameters, call);
        Map<String, String> attributes = parameters.textsByName("Attributes");
        if (attributes.isEmpty()) {
            throw SqsError.MISSING_PARAMETER.because("The request must contain the parameter Attributes.");
        }
        QueueChange change = QueueChange.of(attributes, call);
        call.noteChanges(attributes);
        return () -> withoutResult(
                queues.afterSync(call, () -> {
                    Topic topic = queues.require(call, name, AclOperation.ALTER_CONFIGS);
                    change.requireTarget(name, call, queues);
                    return administer(
                            call, change.forExisting(topic, locator.clock().wallMillis()));
                }),
                call);
    }

    private CompletableFuture<List<AdminResult>> administer(SqsCall call, AdminCommand command) {
        return locator.broker().administer(List.of(command), CONTROLLER_TIMEOUT_MILLIS, call.cancellation);
    }

    private static CompletableFuture<Map<String, Object>> withoutResult(
            CompletableFuture<List<AdminResult>> results, SqsCall call) {
        return results.thenApplyAsync(
                each -> {
                    requireOk(each.getFirst());
                    return Map.of();
                },
                call.loop());
    }

    private static void requireOk(AdminResult result) {
        String reason = "The controller says that " + result.message() + ".";
        switch (result.code()) {
            case OK -> {}
            case NOT_FOUND -> throw QueueNames.missing();
            case OVER_QUOTA, INVALID -> throw SqsError.OVER_LIMIT.because(reason);
            case THROTTLED -> throw SqsError.REQUEST_THROTTLED.because(reason);
            case ALREADY_EXISTS, TOO_FEW_NODES, TIMED_OUT -> throw SqsError.SERVICE_UNAVAILABLE.because(reason);
        }
    }

    private Action.Step purge(SqsCall call, Parameters parameters) {
        String name = QueueNames.topicIn(parameters, call);
        return () -> queues.with(
                call,
                name,
                AclOperation.DELETE,
                topic -> desk.purge(topic, QueueAccess.clientOf(call, topic, AclOperation.DELETE, true))
                        .thenApplyAsync(QueueAccess::requireOk, call.loop())
                        .thenApply(_ -> Map.of()));
    }

    private Action.Step getUrl(SqsCall call, Parameters parameters) {
        String owner = Objects.requireNonNullElse(parameters.optionalText("QueueOwnerAWSAccountId"), call.tenant);
        String name = QueueNames.topicOf(parameters.text("QueueName"), owner.equals(call.tenant), call);
        return () -> queues.withLatest(
                call,
                name,
                AclOperation.DESCRIBE,
                _ -> WatchedFuture.completedFuture(Map.of("QueueUrl", call.urlOf(name))));
    }

    private Action.Step getAttributes(SqsCall call, Parameters parameters) {
        String name = QueueNames.topicIn(parameters, call);
        List<String> wanted = parameters.texts("AttributeNames");
        return () -> queues.withLatest(call, name, AclOperation.DESCRIBE, topic -> {
            Map<String, String> attributes = attributesOf(topic, call);
            CompletableFuture<?> counted = Stream.of(ALL, VISIBLE, HIDDEN, DELAYED)
                            .anyMatch(wanted::contains)
                    ? desk.count(topic, QueueAccess.clientOf(call, topic, AclOperation.DESCRIBE, false))
                            .thenAcceptAsync(
                                    answer -> addCounts(
                                            QueueAccess.requireOk(answer).counts(), attributes),
                                    call.loop())
                    : WatchedFuture.completedFuture(null);
            return counted.thenApply(_ -> select(attributes, wanted));
        });
    }

    private Map<String, String> attributesOf(Topic topic, SqsCall call) {
        Map<String, String> settings = topic.settings();
        Map<String, String> attributes = new TreeMap<>();
        for (QueueAttribute attribute : QueueAttribute.values()) {
            // A tenant's cap is shown in place of a longer retention, since that is how long messages are really kept.
            int value = attribute == QueueAttribute.RETENTION
                    ? QueueAttribute.secondsOf(locator.catalog().tenants().retentionMillis(topic))
                    : attribute.of(topic);
            attributes.put(attribute.sqsName, Integer.toString(value));
        }
        String created = settings.getOrDefault(QueueChange.CREATED, "0");
        attributes.put("CreatedTimestamp", created);
        attributes.put("LastModifiedTimestamp", settings.getOrDefault(QueueChange.MODIFIED, created));
        attributes.put("QueueArn", call.arnOf(topic.name()));
        attributes.put("SqsManagedSseEnabled", "false");
        if (settings.get(SqsTopics.DEAD_LETTER_TOPIC) instanceof String target) {
            attributes.put(
                    QueueChange.REDRIVE_POLICY,
                    "{\"deadLetterTargetArn\":\"%s\",\"maxReceiveCount\":%s}"
                            .formatted(call.arnOf(target), settings.get(SqsTopics.MAX_RECEIVES)));
        }
        return attributes;
    }

    private static void addCounts(SqsAnswer.Counts counts, Map<String, String> attributes) {
        attributes.put(VISIBLE, Long.toString(counts.visible()));
        attributes.put(HIDDEN, Long.toString(counts.hidden()));
        attributes.put(DELAYED, Long.toString(counts.delayed()));
    }

    private static Map<String, Object> select(Map<String, String> attributes, List<String> wanted) {
        for (String name : wanted) {
            if (!attributes.containsKey(name)
                    && !name.equals(ALL)
                    && !name.equals(QueueChange.REDRIVE_POLICY)
                    && !QueueChange.UNSUPPORTED.contains(name)) {
                throw SqsError.INVALID_ATTRIBUTE_NAME.because(
                        "A queue has no attribute " + SqsException.quote(name) + ".");
            }
        }
        if (!wanted.contains(ALL)) {
            attributes.keySet().retainAll(wanted);
        }
        return attributes.isEmpty() ? Map.of() : Map.of("Attributes", attributes);
    }

    private Action.Step list(SqsCall call, Parameters parameters) {
        String prefix = call.tenant + "." + Objects.requireNonNullElse(parameters.optionalText("QueueNamePrefix"), "");
        Listing listing = new Listing(parameters);
        return () -> queues.afterSync(
                call, () -> page(call, listing, topic -> topic.name().startsWith(prefix), "QueueUrls"));
    }

    /** Amazon's model has this list's name in lower case, and has it even if it is empty. */
    private Action.Step listSources(SqsCall call, Parameters parameters) {
        String name = QueueNames.topicIn(parameters, call);
        Listing listing = new Listing(parameters);
        return () -> queues.afterSync(call, () -> {
            Topic target = queues.require(call, name, AclOperation.DESCRIBE);
            return page(
                            call,
                            listing,
                            topic -> target.name().equals(topic.settings().get(SqsTopics.DEAD_LETTER_TOPIC)),
                            "queueUrls")
                    .thenApply(page -> page.isEmpty() ? Map.of("queueUrls", List.of()) : page);
        });
    }

    /** @param after the name of the last queue on the page before */
    private record Listing(OptionalInt most, String after) {
        Listing(Parameters parameters) {
            this(
                    parameters.optionalNumber("MaxResults", 1, MOST_LISTED),
                    Objects.requireNonNullElse(parameters.optionalText("NextToken"), ""));
        }
    }

    private CompletableFuture<Map<String, Object>> page(
            SqsCall call, Listing listing, Predicate<Topic> isWanted, String field) {
        int topics = locator.catalog().topicsOf(call.tenant).size();
        call.tenancy.allowance().chargeItems(topics);
        int bytesEach = LISTED_BYTES + call.urlOf(call.tenant + ".").length();
        return call.reserveReply(bytesEach * Math.min(topics, listing.most.orElse(MOST_LISTED)))
                .thenCompose(_ -> buildPage(call, listing, isWanted, field));
    }

    private CompletableFuture<Map<String, Object>> buildPage(
            SqsCall call, Listing listing, Predicate<Topic> isWanted, String field) {
        int most = listing.most.orElse(MOST_LISTED);
        return WatchedFuture.supplyAsync(
                () -> {
                    List<String> names = locator.catalog().topicsOf(call.tenant).stream()
                            .filter(topic -> SqsTopics.isQueue(topic)
                                    && isWanted.test(topic)
                                    && call.may(AclOperation.DESCRIBE, topic.name()))
                            .map(Topic::name)
                            .filter(name -> QueueNames.ofTopic(name).compareTo(listing.after) > 0)
                            .sorted()
                            .toList();
                    Map<String, Object> page = new TreeMap<>();
                    if (!names.isEmpty()) {
                        page.put(
                                field,
                                names.stream().limit(most).map(call::urlOf).toList());
                    }
                    if (listing.most.isPresent() && names.size() > most) {
                        page.put("NextToken", QueueNames.ofTopic(names.get(most - 1)));
                    }
                    return page;
                },
                call.tenancy.share().background());
    }
}
