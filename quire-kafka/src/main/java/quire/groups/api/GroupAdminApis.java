package quire.groups.api;

import static quire.groups.coordinator.EmbeddedGroupCoordinator.caller;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.stream.Stream;
import org.apache.kafka.common.acl.AclOperation;
import org.apache.kafka.common.message.ConsumerGroupDescribeRequestData;
import org.apache.kafka.common.message.ConsumerGroupDescribeResponseData;
import org.apache.kafka.common.message.DeleteGroupsRequestData;
import org.apache.kafka.common.message.DeleteGroupsResponseData;
import org.apache.kafka.common.message.DeleteGroupsResponseData.DeletableGroupResult;
import org.apache.kafka.common.message.DeleteGroupsResponseData.DeletableGroupResultCollection;
import org.apache.kafka.common.message.DescribeGroupsRequestData;
import org.apache.kafka.common.message.DescribeGroupsResponseData;
import org.apache.kafka.common.message.ListGroupsRequestData;
import org.apache.kafka.common.message.ListGroupsResponseData;
import org.apache.kafka.common.message.ShareGroupDescribeRequestData;
import org.apache.kafka.common.message.ShareGroupDescribeResponseData;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.protocol.Message;
import org.apache.kafka.common.protocol.ObjectSerializationCache;
import org.apache.kafka.common.requests.DescribeGroupsResponse;
import org.apache.kafka.common.resource.ResourceType;
import org.apache.kafka.coordinator.group.GroupCoordinator;
import quire.broker.Broker;
import quire.groups.coordinator.Coordinator;
import quire.groups.coordinator.Futures;
import quire.groups.coordinator.GroupTurn;
import quire.groups.limits.ReplyBudget;
import quire.kafka.AuthorizedOperations;
import quire.kafka.Caller;
import quire.kafka.RequestContext;
import quire.kafka.cluster.TopicIds;
import quire.kafka.names.PatternVariants;
import quire.kafka.spec.ApiSpec;
import quire.kafka.spec.Audited;
import quire.kafka.spec.Cost;
import quire.kafka.spec.NameFields;
import quire.kafka.spec.OnDisconnect;
import quire.kafka.spec.RequiredAccess;
import quire.model.WatchedFuture;
import quire.model.metadata.Catalog;

/** Listing, describing and deleting groups. */
public final class GroupAdminApis {
    private static final int FRAME_BYTES = 2 << 20;

    private final Coordinator coordinator;
    private final CompleteListing listing;
    private final Broker broker;
    private final Catalog catalog;

    public GroupAdminApis(Coordinator coordinator, CompleteListing listing, Broker broker) {
        this.coordinator = coordinator;
        this.listing = listing;
        this.broker = broker;
        this.catalog = broker.cluster().catalog();
    }

    public List<ApiSpec> specs() {
        return List.of(
                ApiSpec.of(
                        ApiKeys.LIST_GROUPS,
                        ListGroupsRequestData.class,
                        // It lists only the groups that the caller may describe.
                        _ -> RequiredAccess.NOTHING,
                        NameFields.of("groups.groupId").plain("statesFilter", "typesFilter", "groups.groupType"),
                        Cost.of(4 << 10, Cost.Reply.REPORT),
                        Audited.IF_REFUSED,
                        OnDisconnect.SKIP,
                        this::list),
                ApiSpec.of(
                        ApiKeys.DESCRIBE_GROUPS,
                        DescribeGroupsRequestData.class,
                        r -> RequiredAccess.groups(AclOperation.DESCRIBE, r.groups())
                                .forEach(ResourceType.GROUP),
                        NameFields.of("groups", "groups.groupId")
                                .and(NameFields.Kind.SUBSCRIPTION, "groups.members.memberMetadata")
                                .and(NameFields.Kind.ASSIGNMENT, "groups.members.memberAssignment")
                                .plain("groups.protocolData"),
                        Cost.of(FRAME_BYTES, Cost.Reply.OPEN_ENDED),
                        Audited.IF_REFUSED,
                        OnDisconnect.SKIP,
                        this::describe),
                ApiSpec.of(
                        ApiKeys.CONSUMER_GROUP_DESCRIBE,
                        ConsumerGroupDescribeRequestData.class,
                        r -> RequiredAccess.groups(AclOperation.DESCRIBE, r.groupIds())
                                .forEach(ResourceType.GROUP),
                        NameFields.of(
                                        "groupIds",
                                        "groups.groupId",
                                        "groups.members.subscribedTopicNames",
                                        "groups.members.assignment.topicPartitions.topicName",
                                        "groups.members.targetAssignment.topicPartitions.topicName")
                                .and(NameFields.Kind.PATTERN, "groups.members.subscribedTopicRegex")
                                .plain("groups.assignorName"),
                        Cost.of(FRAME_BYTES, Cost.Reply.OPEN_ENDED),
                        Audited.IF_REFUSED,
                        OnDisconnect.SKIP,
                        this::describeConsumers),
                ApiSpec.of(
                        ApiKeys.SHARE_GROUP_DESCRIBE,
                        ShareGroupDescribeRequestData.class,
                        r -> RequiredAccess.groups(AclOperation.DESCRIBE, r.groupIds())
                                .forEach(ResourceType.GROUP),
                        NameFields.of(
                                        "groupIds",
                                        "groups.groupId",
                                        "groups.members.subscribedTopicNames",
                                        "groups.members.assignment.topicPartitions.topicName")
                                .plain("groups.assignorName"),
                        Cost.of(FRAME_BYTES, Cost.Reply.OPEN_ENDED),
                        Audited.IF_REFUSED,
                        OnDisconnect.SKIP,
                        this::describeWorkers),
                ApiSpec.of(
                        ApiKeys.DELETE_GROUPS,
                        DeleteGroupsRequestData.class,
                        r -> RequiredAccess.groups(AclOperation.DELETE, r.groupsNames())
                                .forEach(ResourceType.GROUP),
                        NameFields.of("groupsNames", "results.groupId"),
                        Cost.of(FRAME_BYTES, Cost.Reply.LIKE_REQUEST),
                        Audited.ALWAYS,
                        OnDisconnect.CANCEL,
                        this::delete));
    }

    private CompletableFuture<ListGroupsResponseData> list(RequestContext context, ListGroupsRequestData request) {
        Caller caller = context.caller();
        return listing.list(context, request)
                .thenApply(groups -> caller.mayOnCluster(AclOperation.DESCRIBE)
                        ? groups
                        : groups.stream()
                                .filter(group -> caller.mayOnGroup(AclOperation.DESCRIBE, group.groupId()))
                                .toList())
                .thenApply(groups -> new ListGroupsResponseData().setGroups(groups));
    }

    private CompletableFuture<DescribeGroupsResponseData> describe(
            RequestContext context, DescribeGroupsRequestData request) {
        return describeEach(
                        context,
                        request.groups(),
                        (library, ids) -> library.describeGroups(caller(context), ids),
                        DescribeGroupsResponse::groupError)
                .thenApply(groups -> {
                    groups.stream()
                            .filter(group ->
                                    request.includeAuthorizedOperations() && group.errorCode() == Errors.NONE.code())
                            .forEach(group -> group.setAuthorizedOperations(
                                    AuthorizedOperations.onGroup(context.caller(), group.groupId())));
                    return new DescribeGroupsResponseData().setGroups(groups);
                });
    }

    private CompletableFuture<ConsumerGroupDescribeResponseData> describeConsumers(
            RequestContext context, ConsumerGroupDescribeRequestData request) {
        return describeEach(
                        context,
                        request.groupIds(),
                        (library, ids) -> {
                            EmptyGroupId.refuse(context, ids.getFirst(), Errors.INVALID_GROUP_ID);
                            return library.consumerGroupDescribe(caller(context), ids);
                        },
                        (id, error) -> new ConsumerGroupDescribeResponseData.DescribedGroup()
                                .setGroupId(id)
                                .setErrorCode(error.code()))
                .thenApply(groups -> {
                    groups.stream().flatMap(group -> group.members().stream()).forEach(member -> {
                        dropDeletedTopics(member.assignment());
                        dropDeletedTopics(member.targetAssignment());
                        if (member.subscribedTopicRegex() instanceof String stored) {
                            member.setSubscribedTopicRegex(PatternVariants.original(stored));
                        }
                    });
                    return new ConsumerGroupDescribeResponseData()
                            .setGroups(groups.stream()
                                    .map(group -> shownTo(context.caller(), group, request))
                                    .toList());
                });
    }

    /** As in Kafka, a group is hidden if its members have a topic that the caller may not describe. */
    private static ConsumerGroupDescribeResponseData.DescribedGroup shownTo(
            Caller caller,
            ConsumerGroupDescribeResponseData.DescribedGroup group,
            ConsumerGroupDescribeRequestData request) {
        boolean isHidden = !caller.mayDoAnything()
                && group.members().stream()
                        .flatMap(member -> Stream.of(member.assignment(), member.targetAssignment()))
                        .flatMap(assignment -> assignment.topicPartitions().stream())
                        .anyMatch(assigned -> !caller.mayOnTopic(AclOperation.DESCRIBE, assigned.topicName()));
        if (isHidden) {
            return new ConsumerGroupDescribeResponseData.DescribedGroup()
                    .setGroupId(group.groupId())
                    .setErrorCode(Errors.TOPIC_AUTHORIZATION_FAILED.code())
                    .setErrorMessage("Its members read topics that this login may not describe.");
        }
        return request.includeAuthorizedOperations() && group.errorCode() == Errors.NONE.code()
                ? group.setAuthorizedOperations(AuthorizedOperations.onGroup(caller, group.groupId()))
                : group;
    }

    /** The library does this too, but hears of a deletion only after the client that asked for it has. */
    private void dropDeletedTopics(ConsumerGroupDescribeResponseData.Assignment assignment) {
        assignment.setTopicPartitions(assignment.topicPartitions().stream()
                .filter(assigned -> TopicIds.find(catalog, null, assigned.topicId()) != null)
                .toList());
    }

    private CompletableFuture<ShareGroupDescribeResponseData> describeWorkers(
            RequestContext context, ShareGroupDescribeRequestData request) {
        Caller caller = context.caller();
        BiFunction<String, Errors, ShareGroupDescribeResponseData.DescribedGroup> refusal =
                (id, error) -> new ShareGroupDescribeResponseData.DescribedGroup()
                        .setGroupId(id)
                        .setErrorCode(error.code());
        return describeEach(
                        context,
                        request.groupIds(),
                        (library, ids) -> {
                            EmptyGroupId.refuse(context, ids.getFirst(), Errors.INVALID_GROUP_ID);
                            return library.shareGroupDescribe(caller(context), ids);
                        },
                        refusal)
                .thenApply(groups -> {
                    var response = new ShareGroupDescribeResponseData();
                    for (var group : groups) {
                        boolean isHidden = group.members().stream()
                                .flatMap(member -> member.subscribedTopicNames().stream())
                                .anyMatch(topic -> !caller.mayOnTopic(AclOperation.DESCRIBE, topic));
                        if (request.includeAuthorizedOperations() && group.errorCode() == Errors.NONE.code()) {
                            group.setAuthorizedOperations(AuthorizedOperations.onGroup(caller, group.groupId()));
                        }
                        response.groups()
                                .add(
                                        isHidden
                                                ? refusal.apply(group.groupId(), Errors.TOPIC_AUTHORIZATION_FAILED)
                                                : group);
                    }
                    return response;
                });
    }

    private <T extends Message> CompletableFuture<List<T>> describeEach(
            RequestContext context,
            List<String> groupIds,
            BiFunction<GroupCoordinator, List<String>, CompletableFuture<List<T>>> question,
            BiFunction<String, Errors, T> refusal) {
        ReplyBudget budget = new ReplyBudget();
        return askEach(
                context,
                AclOperation.DESCRIBE,
                groupIds,
                turn -> {
                    budget.requireRoom();
                    return question.apply(turn.library(), List.of(turn.groupId()))
                            .thenApply(answers -> {
                                turn.spend(
                                        budget,
                                        answers.getFirst().size(new ObjectSerializationCache(), context.version()));
                                return answers.getFirst();
                            });
                },
                refusal);
    }

    private CompletableFuture<DeleteGroupsResponseData> delete(
            RequestContext context, DeleteGroupsRequestData request) {
        BiFunction<String, Errors, DeletableGroupResult> result =
                (id, error) -> new DeletableGroupResult().setGroupId(id).setErrorCode(error.code());
        return askEach(
                        context,
                        AclOperation.DELETE,
                        request.groupsNames(),
                        turn -> turn.delete(context, broker).thenApply(error -> result.apply(turn.groupId(), error)),
                        result)
                .thenApply(results -> new DeleteGroupsResponseData().setResults(collect(results)));
    }

    private static DeletableGroupResultCollection collect(List<DeletableGroupResult> results) {
        var collection = new DeletableGroupResultCollection(results.size());
        results.forEach(collection::add);
        return collection;
    }

    /** One at a time, so that a shard that has moved fails only its own groups. */
    private <T> CompletableFuture<List<T>> askEach(
            RequestContext context,
            AclOperation operation,
            List<String> groupIds,
            Function<GroupTurn, CompletableFuture<T>> question,
            BiFunction<String, Errors, T> refusal) {
        return Futures.each(
                context,
                groupIds.stream().distinct().toList(),
                id -> !context.caller().mayOnGroup(operation, id)
                        ? WatchedFuture.completedFuture(refusal.apply(id, Errors.GROUP_AUTHORIZATION_FAILED))
                        : coordinator
                                .ask(context.caller(), id, question)
                                .exceptionally(failure -> refusal.apply(id, Errors.forException(failure))));
    }
}
