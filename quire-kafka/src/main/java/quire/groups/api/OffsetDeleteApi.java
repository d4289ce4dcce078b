package quire.groups.api;

import static quire.groups.coordinator.EmbeddedGroupCoordinator.caller;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.apache.kafka.common.acl.AclOperation;
import org.apache.kafka.common.message.OffsetDeleteRequestData;
import org.apache.kafka.common.message.OffsetDeleteRequestData.OffsetDeleteRequestTopic;
import org.apache.kafka.common.message.OffsetDeleteResponseData;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.OffsetDeleteResponse;
import org.apache.kafka.common.resource.ResourceType;
import quire.broker.Broker;
import quire.groups.coordinator.Coordinator;
import quire.kafka.Caller;
import quire.kafka.RequestContext;
import quire.kafka.spec.ApiSpec;
import quire.kafka.spec.Audited;
import quire.kafka.spec.Cost;
import quire.kafka.spec.NameFields;
import quire.kafka.spec.OnDisconnect;
import quire.kafka.spec.RequiredAccess;
import quire.model.WatchedFuture;

/** Deletes some of a group's offsets. As in Kafka, each partition that doesn't exist gets an error of its own. */
public record OffsetDeleteApi(Broker broker, Coordinator coordinator) {
    /** The library's reply is a hash table, which names that hash alike would take a second of its thread to fill. */
    private static final int TOPICS_PER_TURN = 64;

    private record Unknown(String topic, int partition) {}

    public ApiSpec spec() {
        return ApiSpec.of(
                ApiKeys.OFFSET_DELETE,
                OffsetDeleteRequestData.class,
                r -> RequiredAccess.group(AclOperation.DELETE, r.groupId())
                        .andTopics(AclOperation.READ, r.topics(), t -> t.name())
                        .forEach(ResourceType.TOPIC),
                NameFields.of("groupId", "topics.name"),
                Cost.of(2 << 20, Cost.Reply.LIKE_REQUEST),
                Audited.ALWAYS,
                OnDisconnect.CANCEL,
                this::delete);
    }

    private CompletableFuture<OffsetDeleteResponseData> delete(
            RequestContext context, OffsetDeleteRequestData request) {
        EmptyGroupId.refuse(context, request.groupId(), Errors.INVALID_GROUP_ID);
        List<OffsetDeleteRequestTopic> known = new ArrayList<>();
        List<Unknown> unknown = sortOutUnknown(request, context.caller(), known);
        CompletableFuture<OffsetDeleteResponseData> deleted = deleteFrom(0, request.groupId(), known, context);
        return unknown.isEmpty()
                ? deleted
                : deleted.thenCombineAsync(
                        broker.sync(),
                        (response, synced) -> refuse(unknown, synced, response, context.caller()),
                        context.executor());
    }

    private CompletableFuture<OffsetDeleteResponseData> deleteFrom(
            int first, String group, List<OffsetDeleteRequestTopic> topics, RequestContext context) {
        int end = Math.min(topics.size(), first + TOPICS_PER_TURN);
        var piece = new OffsetDeleteRequestData().setGroupId(group);
        piece.topics().addAll(topics.subList(first, end));
        CompletableFuture<OffsetDeleteResponseData> deleted =
                coordinator.ask(context.caller(), group, turn -> turn.deleteOffsets(context, piece));
        if (end == topics.size()) {
            return deleted;
        }
        return deleted.thenComposeAsync(
                done -> done.errorCode() != Errors.NONE.code()
                        ? WatchedFuture.completedFuture(done)
                        : deleteFrom(end, group, topics, context)
                                .thenApplyAsync(rest -> combine(done, rest), context.executor()),
                context.executor());
    }

    private static OffsetDeleteResponseData combine(OffsetDeleteResponseData done, OffsetDeleteResponseData rest) {
        if (rest.errorCode() == Errors.NONE.code()) {
            done.topics().forEach(topic -> rest.topics().add(topic.duplicate()));
        }
        return rest;
    }

    private List<Unknown> sortOutUnknown(
            OffsetDeleteRequestData request, Caller caller, List<OffsetDeleteRequestTopic> known) {
        List<Unknown> unknown = new ArrayList<>();
        for (OffsetDeleteRequestTopic asked : request.topics()) {
            var kept = new OffsetDeleteRequestTopic().setName(asked.name());
            for (var partition : asked.partitions()) {
                if (exists(asked.name(), partition.partitionIndex(), caller)) {
                    kept.partitions().add(partition);
                } else {
                    unknown.add(new Unknown(asked.name(), partition.partitionIndex()));
                }
            }
            if (!kept.partitions().isEmpty()) {
                known.add(kept);
            }
        }
        return unknown;
    }

    /** A partition that turns out to exist has the client ask again. Deleting it now could undo a later commit. */
    private OffsetDeleteResponseData refuse(
            List<Unknown> unknown, boolean synced, OffsetDeleteResponseData response, Caller caller) {
        if (response.errorCode() != Errors.NONE.code()) {
            return response;
        }
        if (!synced || unknown.stream().anyMatch(each -> exists(each.topic(), each.partition(), caller))) {
            return new OffsetDeleteResponseData().setErrorCode(Errors.COORDINATOR_LOAD_IN_PROGRESS.code());
        }
        var builder = new OffsetDeleteResponse.Builder();
        unknown.forEach(each -> builder.addPartition(
                each.topic(),
                each.partition(),
                caller.mayOnTopic(AclOperation.READ, each.topic())
                        ? Errors.UNKNOWN_TOPIC_OR_PARTITION
                        : Errors.TOPIC_AUTHORIZATION_FAILED));
        return builder.merge(response).build().data();
    }

    private boolean exists(String topic, int partition, Caller caller) {
        return TopicRef.named(topic).refusal(partition, broker.cluster().catalog(), caller, AclOperation.READ)
                == Errors.NONE;
    }
}
