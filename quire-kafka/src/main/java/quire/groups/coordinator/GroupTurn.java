package quire.groups.coordinator;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.message.ConsumerGroupHeartbeatRequestData;
import org.apache.kafka.common.message.ConsumerGroupHeartbeatResponseData;
import org.apache.kafka.common.message.JoinGroupRequestData;
import org.apache.kafka.common.message.OffsetCommitRequestData;
import org.apache.kafka.common.message.OffsetCommitResponseData;
import org.apache.kafka.common.message.OffsetDeleteRequestData;
import org.apache.kafka.common.message.OffsetDeleteResponseData;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.OffsetCommitRequest;
import org.apache.kafka.coordinator.common.runtime.CoordinatorOperationExceptionHelper;
import org.apache.kafka.coordinator.common.runtime.CoordinatorRecord;
import org.apache.kafka.coordinator.common.runtime.CoordinatorResult;
import org.apache.kafka.coordinator.group.GroupCoordinator;
import org.apache.kafka.coordinator.group.GroupCoordinatorRecordHelpers;
import org.apache.kafka.coordinator.group.classic.ClassicGroup;
import org.apache.kafka.coordinator.group.modern.consumer.ConsumerGroup;
import org.apache.kafka.coordinator.group.modern.consumer.ConsumerGroupMember;
import org.apache.kafka.coordinator.group.modern.share.ShareGroup;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import quire.broker.Broker;
import quire.groups.limits.Admission;
import quire.groups.limits.GroupUsage;
import quire.groups.limits.ReplyBudget;
import quire.kafka.Caller;
import quire.kafka.LateRequestCheck;
import quire.kafka.RequestContext;
import quire.model.RequestCancellation;
import quire.model.metadata.Topic;

/** One request's turn with one group, on the scheduler's thread. */
public final class GroupTurn {
    private static final Logger LOG = LoggerFactory.getLogger(GroupTurn.class);

    /** @param written false if it was refused, or repeated what the shard holds */
    public record Commit(OffsetCommitResponseData response, boolean written) {}

    private final HostedShard shard;
    private final EmbeddedGroupCoordinator library;
    private final Caller caller;
    private final String groupId;
    private boolean joined;
    private boolean isDeletingGroup;

    GroupTurn(HostedShard shard, EmbeddedGroupCoordinator library, Caller caller, String groupId) {
        this.shard = shard;
        this.library = library;
        this.caller = caller;
        this.groupId = groupId;
    }

    public Caller caller() {
        return caller;
    }

    public String groupId() {
        return groupId;
    }

    /** Throws if the group is deferred, since the library would say that there is no such group. */
    public GroupCoordinator library() {
        requireLoaded();
        return library.service();
    }

    public ShareGroupTurn queues(Broker broker) {
        requireLoaded();
        return new ShareGroupTurn(shard, library, caller, groupId, broker);
    }

    public Admission admission() {
        requireLoaded();
        return shard.admission(groupId);
    }

    public void admitJoin(JoinGroupRequestData request) {
        admission().join(caller, request);
        joined = true;
    }

    /**
     * Each step of a rebalance waits for a heartbeat, so a member that has just taken one is asked back after {@code promptMillis}.
     * That goes by the member's state and not by the request, since some clients repeat their subscription in every one.
     */
    public CompletableFuture<ConsumerGroupHeartbeatResponseData> heartbeat(
            RequestContext context, ConsumerGroupHeartbeatRequestData request, int promptMillis) {
        requireLoaded();
        ConsumerGroupMember before = member(request.memberId());
        shard.patterns.choosePattern(request, caller);
        admission().heartbeat(caller, request);
        shard.patterns.noteHeartbeat(request, caller);
        var answer = library().consumerGroupHeartbeat(EmbeddedGroupCoordinator.caller(context), request);
        // A group's first heartbeat has only now made it.
        library.scheduler().runEvents();
        shard.patterns.noteHeartbeat(request, caller);
        boolean hasTakenAStep = request.memberEpoch() == 0
                || (request.memberEpoch() > 0 && !Objects.equals(before, member(request.memberId())));
        return answer.thenApply(response -> hasTakenAStep && response.errorCode() == Errors.NONE.code()
                ? response.setHeartbeatIntervalMs(promptMillis)
                : response);
    }

    private @Nullable ConsumerGroupMember member(String memberId) {
        return shard.group(groupId) instanceof ConsumerGroup group
                ? group.members().get(memberId)
                : null;
    }

    boolean hasJoined() {
        return joined;
    }

    /** Whether this is a classic consumer that offered that assignor when it joined. */
    public boolean supportsAssignor(String memberId, @Nullable String name) {
        return switch (shard.group(groupId)) {
            case ClassicGroup classic
            when classic.hasMember(memberId) && classic.usesConsumerGroupProtocol() ->
                classic.member(memberId).supportedProtocols().stream()
                        .anyMatch(protocol -> protocol.name().equals(name));
            case ConsumerGroup modern
            when modern.members().get(memberId) instanceof ConsumerGroupMember member ->
                member.supportedClassicProtocols().orElse(List.of()).stream()
                        .anyMatch(protocol -> protocol.name().equals(name));
            case null, default -> false;
        };
    }

    /** Throws if the answer is to be left out of the reply. */
    public void spend(ReplyBudget budget, long answerBytes) {
        budget.spend(answerBytes);
        library.scheduler().chargeRead(Topic.tenantOf(groupId), answerBytes);
    }

    /**
     * The library checks the member whether or not anything is written. Without a write, it answers once the shard's earlier
     * ones have committed, since one of them may hold these offsets.
     *
     * @throws LateRequestCheck.Unsettled if it may have been held up, and could undo something
     */
    public CompletableFuture<Commit> commit(RequestContext context, OffsetCommitRequestData request) {
        requireLoaded();
        RequestCancellation client = clientOf(context, request);
        return library.runtime()
                .scheduleWriteOperation("commit-offset", shard.partition, state -> {
                    if (client.isGone()) {
                        throw Errors.REQUEST_TIMED_OUT.exception();
                    }
                    var accepted = state.commitOffset(EmbeddedGroupCoordinator.caller(context), request);
                    library.writers().noteCommit(context.client(), request);
                    List<CoordinatorRecord> records = shard.leases()
                            .toWrite(accepted.records(), shard.log.isInDoubt() || shard.transactions.hasAnyIn(groupId));
                    return new CoordinatorResult<>(records, new Commit(accepted.response(), !records.isEmpty()));
                })
                .exceptionally(failure -> CoordinatorOperationExceptionHelper.handleOperationException(
                        "commit-offset",
                        "a commit",
                        failure,
                        (error, _) -> new Commit(OffsetCommitRequest.getErrorResponse(request, error), false),
                        LOG));
    }

    /** The library checks the member, but the offsets stay pending beside it. */
    public CompletableFuture<Commit> commitInTransaction(
            RequestContext context, OffsetCommitRequestData request, CommitPermit permit) {
        admission().commitInTransaction(request, permit.producer().transactionalId());
        context.requireClient();
        var accepted = shard.state()
                .commitTransactionalOffset(
                        EmbeddedGroupCoordinator.caller(context), TransactionalCommits.asTransactional(request));
        library.writers().noteCommit(context.client(), request);
        var commit = new Commit(
                TransactionalCommits.asOrdinary(accepted.response()),
                !accepted.records().isEmpty());
        return shard.transactions.add(permit, accepted.records()).thenApply(_ -> commit);
    }

    /** The partitions whose offsets a transaction may be about to change. */
    public Set<TopicPartition> unstableOffsets() {
        return shard.transactions.unstableIn(groupId);
    }

    boolean isDeletingGroup() {
        return isDeletingGroup;
    }

    private RequestCancellation clientOf(RequestContext context, OffsetCommitRequestData commit) {
        if (!(context.cancellation() instanceof LateRequestCheck lateCheck)) {
            return context.cancellation();
        }
        if (shard.hasSeenAllCommitsSince(lateCheck.silentFromNanos())
                && !library.writers().mayUndo(context.client(), commit, lateCheck.silentFromNanos())) {
            return lateCheck.socket();
        }
        if (!lateCheck.isSettled()) {
            throw new LateRequestCheck.Unsettled();
        }
        return lateCheck;
    }

    /** For the last moment before the group, or some of its offsets, are deleted. */
    private void beginDeletion(RequestContext context) {
        context.requireClient();
        library.writers().noteDeletionIn(groupId);
    }

    public CompletableFuture<OffsetDeleteResponseData> deleteOffsets(
            RequestContext context, OffsetDeleteRequestData request) {
        requireLoaded();
        beginDeletion(context);
        return library.runtime()
                .scheduleWriteOperation(
                        "delete-offsets",
                        shard.partition,
                        state -> withPendingToo(state.deleteOffsets(EmbeddedGroupCoordinator.caller(context), request)))
                .exceptionally(failure -> CoordinatorOperationExceptionHelper.handleOperationException(
                        "delete-offsets",
                        "some offsets",
                        failure,
                        (error, _) -> new OffsetDeleteResponseData().setErrorCode(error.code()),
                        LOG));
    }

    /** The library writes tombstones only for the offsets that it knows of. */
    private CoordinatorResult<OffsetDeleteResponseData, CoordinatorRecord> withPendingToo(
            CoordinatorResult<OffsetDeleteResponseData, CoordinatorRecord> deletion) {
        Set<TopicPartition> pending = unstableOffsets();
        List<CoordinatorRecord> tombstones = new ArrayList<>(deletion.records());
        for (var topic : deletion.response().topics()) {
            for (var partition : topic.partitions()) {
                if (partition.errorCode() == Errors.NONE.code()
                        && pending.contains(new TopicPartition(topic.name(), partition.partitionIndex()))) {
                    tombstones.add(GroupCoordinatorRecordHelpers.newOffsetCommitTombstoneRecord(
                            groupId, topic.name(), partition.partitionIndex()));
                }
            }
        }
        return new CoordinatorResult<>(tombstones, deletion.response());
    }

    /** A deferred group has no live members, and is deleted without being loaded. */
    public CompletableFuture<Errors> delete(RequestContext context, Broker broker) {
        beginDeletion(context);
        isDeletingGroup = true;
        CompletableFuture<Errors> deleted = isDeferred()
                ? shard.log
                        .deleteUnloaded(groupId)
                        .thenApplyAsync(
                                _ -> {
                                    shard.log.index().forgetUnloaded(groupId);
                                    return Errors.NONE;
                                },
                                library.scheduler().housekeeping())
                : shard.group(groupId) instanceof ShareGroup
                        ? queues(broker).afterDroppingQueues(() -> deleteLoaded(context))
                        : deleteLoaded(context);
        return deleted.exceptionally(failure -> CoordinatorOperationExceptionHelper.handleOperationException(
                "delete-groups", "a group", failure, (error, _) -> error, LOG));
    }

    private CompletableFuture<Errors> deleteLoaded(RequestContext context) {
        return library.runtime()
                .scheduleWriteOperation(
                        "delete-groups",
                        shard.partition,
                        state -> state.deleteGroups(EmbeddedGroupCoordinator.caller(context), List.of(groupId)))
                .thenApply(results -> Errors.forCode(results.iterator().next().errorCode()));
    }

    private boolean isDeferred() {
        GroupUsage usage = shard.log.index().find(groupId);
        return usage != null && !usage.isLoaded();
    }

    private void requireLoaded() {
        if (isDeferred()) {
            throw new GroupDeferredException();
        }
    }
}
