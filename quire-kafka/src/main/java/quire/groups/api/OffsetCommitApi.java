package quire.groups.api;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import org.apache.kafka.common.acl.AclOperation;
import org.apache.kafka.common.message.OffsetCommitRequestData;
import org.apache.kafka.common.message.OffsetCommitRequestData.OffsetCommitRequestTopic;
import org.apache.kafka.common.message.OffsetCommitResponseData;
import org.apache.kafka.common.message.OffsetCommitResponseData.OffsetCommitResponsePartition;
import org.apache.kafka.common.message.OffsetCommitResponseData.OffsetCommitResponseTopic;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.OffsetCommitRequest;
import org.apache.kafka.common.resource.ResourceType;
import quire.broker.Broker;
import quire.groups.coordinator.Coordinator;
import quire.groups.coordinator.Futures;
import quire.groups.coordinator.GroupTurn;
import quire.groups.coordinator.GroupTurn.Commit;
import quire.groups.limits.RequestLimits;
import quire.kafka.Caller;
import quire.kafka.LateRequestCheck;
import quire.kafka.RequestContext;
import quire.kafka.cluster.TopicIds;
import quire.kafka.spec.ApiSpec;
import quire.kafka.spec.Audited;
import quire.kafka.spec.Cost;
import quire.kafka.spec.NameFields;
import quire.kafka.spec.OnDisconnect;
import quire.kafka.spec.RequiredAccess;
import quire.model.WatchedFuture;
import quire.model.metadata.Topic;

/** Commits offsets, each under its topic's id, so that a later topic of the same name doesn't inherit them. */
public final class OffsetCommitApi {
    /** Ends the name of the group that keeps a redrive's place. If that expired, dead letters would be written back twice. */
    public static final String REDRIVE_SUFFIX = "-redrive";

    /** As good as for ever. The library adds it to the time, and a sum that wrapped around would be due at once. */
    private static final long MAX_RETENTION_MILLIS = Long.MAX_VALUE / 2;

    private final Broker broker;
    private final Coordinator coordinator;

    private record Unknown(TopicRef topic, int partition) {}

    /** Commits offsets of partitions that exist, in their group's turn. */
    interface Committer extends BiFunction<GroupTurn, OffsetCommitRequestData, CompletableFuture<Commit>> {}

    public OffsetCommitApi(Broker broker, Coordinator coordinator) {
        this.broker = broker;
        this.coordinator = coordinator;
    }

    public ApiSpec spec() {
        return ApiSpec.of(
                ApiKeys.OFFSET_COMMIT,
                OffsetCommitRequestData.class,
                r -> RequiredAccess.group(AclOperation.READ, r.groupId())
                        .andTopics(AclOperation.READ, r.topics(), t -> TopicIds.unlessById(t.name(), t.topicId()))
                        .forEach(ResourceType.TOPIC),
                NameFields.of("groupId", "topics.name").plain("topics.partitions.committedMetadata"),
                // Consumers commit without waiting, and each commit would otherwise cost them a flush of its own.
                Cost.of(4 << 20, Cost.Reply.LIKE_REQUEST).pipelined(256),
                Audited.IF_REFUSED,
                OnDisconnect.CANCEL_FOR_CONSUMER,
                (context, request) -> commit(context, request, (turn, known) -> turn.commit(context, known)));
    }

    /** Only a consumer's commit has a leader epoch, and the stored form with a retention time has no room for it. */
    private static boolean isARedrivesPlace(OffsetCommitRequestData request) {
        return request.groupId().endsWith(REDRIVE_SUFFIX)
                && request.topics().stream()
                        .flatMap(topic -> topic.partitions().stream())
                        .allMatch(partition -> partition.committedLeaderEpoch() < 0);
    }

    CompletableFuture<OffsetCommitResponseData> commit(
            RequestContext context, OffsetCommitRequestData request, Committer committer) {
        if (coordinator.isOutOfSpace(request.groupId())) {
            return WatchedFuture.completedFuture(
                    OffsetCommitRequest.getErrorResponse(request, Errors.COORDINATOR_NOT_AVAILABLE));
        }
        request.setRetentionTimeMs(
                isARedrivesPlace(request)
                        ? MAX_RETENTION_MILLIS
                        : Math.min(request.retentionTimeMs(), MAX_RETENTION_MILLIS));
        if (!RequestLimits.isGroupId(request.groupId())) {
            return WatchedFuture.completedFuture(
                    OffsetCommitRequest.getErrorResponse(request, Errors.INVALID_GROUP_ID));
        }
        // All the pieces are queued at once, so no later commit overtakes one.
        List<OffsetCommitRequestData> pieces = CommitPieces.split(request);
        if (pieces.size() == 1) {
            return commitPiece(context, request, _ -> {}, committer);
        }
        // The first asks for room for them all, so a commit that is too large is refused whole.
        CompletableFuture<GroupTurn> firstTurn = new WatchedFuture<>();
        CompletableFuture<Void> admitted = firstTurn.thenAccept(
                turn -> turn.admission().commit(withoutUnknown(request, context.caller(), new ArrayList<>())));
        Consumer<GroupTurn> admitAll = turn -> {
            firstTurn.complete(turn);
            admitted.join();
        };
        return Futures.all(pieces.stream()
                        .map(piece -> commitPiece(context, piece, admitAll, committer))
                        .toList())
                .thenApplyAsync(
                        answers -> CommitPieces.merge(
                                answers,
                                TopicIds.isGiven(request.topics().getFirst().topicId())),
                        context.executor());
    }

    private CompletableFuture<OffsetCommitResponseData> commitPiece(
            RequestContext context, OffsetCommitRequestData piece, Consumer<GroupTurn> first, Committer committer) {

        return coordinator
                .ask(
                        context.caller(),
                        piece.groupId(),
                        turn -> {
                            first.accept(turn);
                            return commitKnown(turn, context, piece, committer);
                        },
                        OffsetCommitApi::isBackedByWrite)
                .thenApply(Commit::response)
                .exceptionallyCompose(
                        failure -> Errors.maybeUnwrapException(failure) instanceof LateRequestCheck.Unsettled
                                ? context.onceSettled(() -> commitPiece(context, piece, first, committer))
                                : WatchedFuture.completedFuture(
                                        OffsetCommitRequest.getErrorResponse(piece, Errors.forException(failure))));
    }

    /** The library would make a group even for a commit of nothing. */
    private static CompletableFuture<Commit> commitAny(
            GroupTurn turn, Committer committer, OffsetCommitRequestData request) {
        return request.topics().isEmpty()
                ? WatchedFuture.completedFuture(new Commit(new OffsetCommitResponseData(), false))
                : committer.apply(turn, request);
    }

    /**
     * Topics are looked up here, where the shard's requests pass one at a time. Otherwise a commit to a deleted topic could
     * fall behind one to the next topic of that name, and replace it.
     */
    private CompletableFuture<Commit> commitKnown(
            GroupTurn turn, RequestContext context, OffsetCommitRequestData request, Committer committer) {
        List<Unknown> unknown = new ArrayList<>();
        OffsetCommitRequestData known = withoutUnknown(request, context.caller(), unknown);
        turn.admission().commit(known);
        known.topics().forEach(topic -> topic.partitions().forEach(StoredCommits::prepare));
        CompletableFuture<Commit> committed = commitAny(turn, committer, known);
        return unknown.isEmpty()
                ? committed
                : committed.thenCombineAsync(
                        broker.sync(),
                        (commit, synced) -> new Commit(
                                refuse(unknown, synced, commit.response(), context.caller()), commit.written()),
                        context.executor());
    }

    /** A copy with only the partitions that the catalog has, with both the name and the id of their topics. */
    private OffsetCommitRequestData withoutUnknown(
            OffsetCommitRequestData request, Caller caller, List<Unknown> unknown) {
        OffsetCommitRequestData known = request.duplicate();
        for (OffsetCommitRequestTopic asked : known.topics()) {
            TopicRef ref = new TopicRef(asked.name(), asked.topicId());
            Topic topic = ref.in(broker.cluster().catalog(), caller, AclOperation.READ);
            asked.partitions()
                    .removeIf(partition -> ref.check(partition.partitionIndex(), topic) != Errors.NONE
                            && unknown.add(new Unknown(ref, partition.partitionIndex())));
            if (topic != null) {
                asked.setName(topic.name()).setTopicId(TopicIds.of(topic));
            }
        }
        known.topics().removeIf(asked -> asked.partitions().isEmpty());
        return known;
    }

    /** A repeat isn't: a later coordinator may have stored other offsets, which it should have replaced. */
    private static boolean isBackedByWrite(Commit commit) {
        return commit.written()
                && commit.response().topics().stream()
                        .flatMap(topic -> topic.partitions().stream())
                        .allMatch(partition -> partition.errorCode() == Errors.NONE.code());
    }

    /**
     * A partition that turns out to exist is refused too, with an error that clients retry. Writing it now could undo a
     * later commit that didn't have to wait.
     */
    private OffsetCommitResponseData refuse(
            List<Unknown> unknown, boolean synced, OffsetCommitResponseData response, Caller caller) {
        Map<TopicRef, OffsetCommitResponseTopic> answers = new HashMap<>();
        boolean byId = unknown.getFirst().topic().isById();
        for (OffsetCommitResponseTopic answer : response.topics()) {
            answers.put(byId ? TopicRef.withId(answer.topicId()) : TopicRef.named(answer.name()), answer);
        }
        for (Unknown each : unknown) {
            Errors error =
                    each.topic().refusal(each.partition(), broker.cluster().catalog(), caller, AclOperation.READ);
            if (!synced || error == Errors.NONE) {
                error = Errors.COORDINATOR_LOAD_IN_PROGRESS;
            }
            answers.computeIfAbsent(
                            each.topic(),
                            ref -> new OffsetCommitResponseTopic()
                                    .setName(ref.name())
                                    .setTopicId(ref.id()))
                    .partitions()
                    .add(new OffsetCommitResponsePartition()
                            .setPartitionIndex(each.partition())
                            .setErrorCode(error.code()));
        }
        return response.setTopics(List.copyOf(answers.values()));
    }
}
