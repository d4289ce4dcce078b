package quire.groups.api;

import static quire.groups.coordinator.EmbeddedGroupCoordinator.caller;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.apache.kafka.clients.consumer.internals.ConsumerProtocol;
import org.apache.kafka.common.acl.AclOperation;
import org.apache.kafka.common.errors.RetriableException;
import org.apache.kafka.common.message.ConsumerGroupHeartbeatRequestData;
import org.apache.kafka.common.message.ConsumerGroupHeartbeatResponseData;
import org.apache.kafka.common.message.ConsumerProtocolAssignment;
import org.apache.kafka.common.message.ConsumerProtocolSubscription;
import org.apache.kafka.common.message.HeartbeatRequestData;
import org.apache.kafka.common.message.HeartbeatResponseData;
import org.apache.kafka.common.message.JoinGroupRequestData;
import org.apache.kafka.common.message.JoinGroupResponseData;
import org.apache.kafka.common.message.LeaveGroupRequestData;
import org.apache.kafka.common.message.LeaveGroupResponseData;
import org.apache.kafka.common.message.ShareGroupHeartbeatRequestData;
import org.apache.kafka.common.message.ShareGroupHeartbeatResponseData;
import org.apache.kafka.common.message.SyncGroupRequestData;
import org.apache.kafka.common.message.SyncGroupResponseData;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.ApiError;
import org.apache.kafka.common.requests.JoinGroupRequest;
import org.apache.kafka.common.requests.JoinGroupResponse;
import org.apache.kafka.common.requests.LeaveGroupResponse;
import org.apache.kafka.common.requests.SyncGroupRequest;
import org.apache.kafka.common.utils.internals.BufferSupplier;
import org.jspecify.annotations.Nullable;
import quire.broker.Broker;
import quire.groups.coordinator.Coordinator;
import quire.groups.coordinator.GroupDeferredException;
import quire.groups.limits.RequestLimits;
import quire.kafka.RequestContext;
import quire.kafka.screen.MemberBytes;
import quire.kafka.spec.ApiSpec;
import quire.kafka.spec.Audited;
import quire.kafka.spec.Cost;
import quire.kafka.spec.NameFields;
import quire.kafka.spec.OnDisconnect;
import quire.kafka.spec.RequiredAccess;
import quire.model.RequestCancellation;
import quire.model.WatchedFuture;

/** Joining, staying in and leaving a group, in the classic, the consumer and the share protocol. */
public final class MembershipApis {
    private static final int SMALL_FRAME_BYTES = 256 << 10;
    private static final int LARGE_FRAME_BYTES = 2 << 20;
    private static final int PROMPT_HEARTBEAT_MILLIS = 250;

    /** The only passing refusal that every client retries in all of these calls. */
    private static final Errors TRY_LATER = Errors.COORDINATOR_NOT_AVAILABLE;

    private final Broker broker;
    private final Coordinator coordinator;

    public MembershipApis(Broker broker, Coordinator coordinator) {
        this.broker = broker;
        this.coordinator = coordinator;
    }

    public List<ApiSpec> specs() {
        return List.of(
                ApiSpec.of(
                        ApiKeys.JOIN_GROUP,
                        JoinGroupRequestData.class,
                        r -> RequiredAccess.group(AclOperation.READ, r.groupId())
                                .andTopics(AclOperation.ANY, subscribed(r), name -> name),
                        NameFields.of("groupId")
                                .and(NameFields.Kind.SUBSCRIPTION, "protocols.metadata", "members.metadata")
                                .plain("protocols.name", "leader"),
                        Cost.of(LARGE_FRAME_BYTES, Cost.Reply.AWAITS_MEMBERS),
                        Audited.IF_REFUSED,
                        // A late join would fence a static member.
                        OnDisconnect.CANCEL_FOR_CONSUMER,
                        this::join),
                ApiSpec.of(
                        ApiKeys.SYNC_GROUP,
                        SyncGroupRequestData.class,
                        r -> RequiredAccess.group(AclOperation.READ, r.groupId())
                                .andTopics(AclOperation.ANY, assigned(r), name -> name),
                        NameFields.of("groupId")
                                .and(NameFields.Kind.ASSIGNMENT, "assignments.assignment", "assignment"),
                        Cost.of(LARGE_FRAME_BYTES, Cost.Reply.AWAITS_MEMBERS),
                        Audited.IF_REFUSED,
                        OnDisconnect.SKIP,
                        this::sync),
                ApiSpec.of(
                        ApiKeys.HEARTBEAT,
                        HeartbeatRequestData.class,
                        r -> RequiredAccess.group(AclOperation.READ, r.groupId()),
                        NameFields.of("groupId"),
                        Cost.of(SMALL_FRAME_BYTES, Cost.Reply.LIKE_REQUEST),
                        Audited.IF_REFUSED,
                        OnDisconnect.SKIP,
                        this::heartbeat),
                ApiSpec.of(
                        ApiKeys.LEAVE_GROUP,
                        LeaveGroupRequestData.class,
                        r -> RequiredAccess.group(AclOperation.READ, r.groupId()),
                        NameFields.of("groupId"),
                        Cost.of(LARGE_FRAME_BYTES, Cost.Reply.LIKE_REQUEST),
                        Audited.IF_REFUSED,
                        OnDisconnect.SKIP,
                        this::leave),
                ApiSpec.of(
                        ApiKeys.CONSUMER_GROUP_HEARTBEAT,
                        ConsumerGroupHeartbeatRequestData.class,
                        // The coordinator matches a pattern only against the topics that the caller may describe.
                        r -> RequiredAccess.group(AclOperation.READ, r.groupId())
                                .andTopics(AclOperation.DESCRIBE, r.subscribedTopicNames(), name -> name),
                        NameFields.of("groupId", "subscribedTopicNames")
                                .and(NameFields.Kind.PATTERN, "subscribedTopicRegex")
                                .plain("serverAssignor"),
                        Cost.of(LARGE_FRAME_BYTES, Cost.Reply.LIKE_REQUEST),
                        Audited.IF_REFUSED,
                        OnDisconnect.SKIP,
                        this::consumerHeartbeat),
                ApiSpec.of(
                        ApiKeys.SHARE_GROUP_HEARTBEAT,
                        ShareGroupHeartbeatRequestData.class,
                        r -> RequiredAccess.group(AclOperation.READ, r.groupId())
                                .andTopics(AclOperation.DESCRIBE, r.subscribedTopicNames(), name -> name),
                        NameFields.of("groupId", "subscribedTopicNames"),
                        Cost.of(LARGE_FRAME_BYTES, Cost.Reply.LIKE_REQUEST),
                        Audited.IF_REFUSED,
                        OnDisconnect.SKIP,
                        this::shareHeartbeat));
    }

    /**
     * The classic protocol's subscriptions and assignments look opaque, but the coordinator looks their topics up once
     * a member of the newer protocol joins the group, and would then tell which exist. It checks them again itself.
     */
    private static List<String> subscribed(JoinGroupRequestData request) {
        return request.protocols().stream()
                .flatMap(protocol ->
                        MemberBytes.topicsIn(new ConsumerProtocolSubscription(), protocol.metadata()).stream())
                .toList();
    }

    private static List<String> assigned(SyncGroupRequestData request) {
        return request.assignments().stream()
                .flatMap(member -> MemberBytes.topicsIn(new ConsumerProtocolAssignment(), member.assignment()).stream())
                .toList();
    }

    private CompletableFuture<JoinGroupResponseData> join(RequestContext context, JoinGroupRequestData request) {
        EmptyGroupId.refuse(context, request.groupId(), Errors.INVALID_GROUP_ID);
        if (coordinator.isOutOfSpace(request.groupId())) {
            return WatchedFuture.failedFuture(TRY_LATER.exception());
        }
        JoinGroupRequestData normal = new JoinGroupRequest(request, context.version()).data();
        // The answer can take minutes, so what waits for it holds on to nothing of the request but this.
        String memberId = request.memberId();
        // With a member id, a late copy can put nobody out: the library fences it if the instance has another by now.
        boolean mayFence = normal.groupInstanceId() != null && memberId.isEmpty();
        RequestCancellation client = mayFence ? context.cancellation() : context.presenceSoFar();
        Supplier<CompletableFuture<JoinGroupResponseData>> ask =
                () -> coordinator.askOnceLoaded(context.caller(), request.groupId(), turn -> {
                    RequestLimits.check(normal);
                    requireClientIfStatic(client, normal.groupInstanceId());
                    turn.admitJoin(normal);
                    return turn.library().joinGroup(caller(context), normal, BufferSupplier.NO_CACHING);
                });
        return (mayFence ? context.onceSettled(ask) : ask.get())
                .exceptionally(failure -> new JoinGroupResponseData()
                        .setMemberId(memberId)
                        .setErrorCode(errorFor(failure).code()))
                .thenApply(response -> new JoinGroupResponse(response, context.version()).data());
    }

    /** A late request under an instance id would put out whoever has that id by now. */
    private static void requireClientIfStatic(RequestCancellation client, @Nullable String instanceId) {
        if (instanceId != null && client.isGone()) {
            throw TRY_LATER.exception();
        }
    }

    private CompletableFuture<SyncGroupResponseData> sync(RequestContext context, SyncGroupRequestData request) {
        if (!new SyncGroupRequest(request, context.version()).areMandatoryProtocolTypeAndNamePresent()) {
            return WatchedFuture.failedFuture(Errors.INCONSISTENT_GROUP_PROTOCOL.exception());
        }
        EmptyGroupId.refuse(context, request.groupId(), Errors.INVALID_GROUP_ID);
        return coordinator
                .askOnceLoaded(context.caller(), request.groupId(), turn -> {
                    turn.admission().sync(request);

                    boolean mayBeOvertaken = ConsumerProtocol.PROTOCOL_TYPE.equals(request.protocolType())
                            && turn.supportsAssignor(request.memberId(), request.protocolName());
                    var answer = turn.library().syncGroup(caller(context), request, BufferSupplier.NO_CACHING);
                    return mayBeOvertaken ? answer.thenApply(MembershipApis::rejoinIfInconsistent) : answer;
                })
                .exceptionally(failure -> new SyncGroupResponseData()
                        .setErrorCode(errorFor(failure).code()))
                .thenApply(response ->
                        response.setErrorCode(unlessLoading(response.errorCode(), Errors.REBALANCE_IN_PROGRESS)));
    }

    /**
     * A group that changes protocol between a member's JoinGroup and its SyncGroup may expect another of the member's
     * assignors than it gave it. Clients would give up on the library's error.
     */
    private static SyncGroupResponseData rejoinIfInconsistent(SyncGroupResponseData response) {
        return response.errorCode() == Errors.INCONSISTENT_GROUP_PROTOCOL.code()
                ? new SyncGroupResponseData().setErrorCode(Errors.REBALANCE_IN_PROGRESS.code())
                : response;
    }

    /** Even "carry on" is confirmed, since another coordinator may have given the member's partitions away. */
    private CompletableFuture<HeartbeatResponseData> heartbeat(RequestContext context, HeartbeatRequestData request) {
        EmptyGroupId.refuse(context, request.groupId(), Errors.INVALID_GROUP_ID);
        return coordinator
                .ask(context.caller(), request.groupId(), turn -> turn.library().heartbeat(caller(context), request))
                .exceptionallyCompose(failure -> answerInstead(failure, request.groupId())
                        .thenApply(error -> new HeartbeatResponseData().setErrorCode(error.code())));
    }

    /**
     * Members carry on while their shard loads. Those of a deferred group give up their partitions instead, since nobody
     * knows which of them were expelled, and that may last.
     */
    private CompletableFuture<Errors> answerInstead(Throwable failure, String groupId) {
        Errors error = errorFor(failure);
        Errors ifCoordinating = isDeferred(failure) ? Errors.UNKNOWN_MEMBER_ID : Errors.NONE;
        return error == Errors.COORDINATOR_LOAD_IN_PROGRESS
                ? coordinator
                        .mayBeDeposed(groupId)
                        .thenApply(deposed -> deposed ? Errors.NOT_COORDINATOR : ifCoordinating)
                : WatchedFuture.completedFuture(error);
    }

    private static boolean isDeferred(Throwable failure) {
        return Errors.maybeUnwrapException(failure) instanceof GroupDeferredException;
    }

    /** A member gives up for good at any error that its client doesn't list for the call, even one that is retriable elsewhere. */
    private static Errors errorFor(Throwable failure) {
        Errors error = Errors.forException(failure);
        boolean isListed = error == Errors.NOT_COORDINATOR || error == Errors.COORDINATOR_LOAD_IN_PROGRESS;
        return error.exception() instanceof RetriableException && !isListed ? TRY_LATER : error;
    }

    /** Clients don't expect to hear of loading from SyncGroup or Heartbeat, and Java's would give up. */
    private static short unlessLoading(short errorCode, Errors instead) {
        return errorCode == Errors.COORDINATOR_LOAD_IN_PROGRESS.code() ? instead.code() : errorCode;
    }

    private CompletableFuture<LeaveGroupResponseData> leave(RequestContext context, LeaveGroupRequestData request) {
        EmptyGroupId.refuse(context, request.groupId(), Errors.INVALID_GROUP_ID);
        LeaveGroupRequestData normal = context.version() >= 3
                ? request
                : new LeaveGroupRequestData()
                        .setGroupId(request.groupId())
                        .setMembers(
                                List.of(new LeaveGroupRequestData.MemberIdentity().setMemberId(request.memberId())));
        return coordinator
                .ask(context.caller(), request.groupId(), turn -> {
                    normal.members()
                            .forEach(member -> requireClientIfStatic(context.cancellation(), member.groupInstanceId()));
                    return turn.library().leaveGroup(caller(context), normal);
                })
                .thenApply(response -> new LeaveGroupResponse(response, context.version()).data());
    }

    private CompletableFuture<ConsumerGroupHeartbeatResponseData> consumerHeartbeat(
            RequestContext context, ConsumerGroupHeartbeatRequestData request) {
        EmptyGroupId.refuse(context, request.groupId(), Errors.INVALID_REQUEST);
        if (request.memberEpoch() == 0 && coordinator.isOutOfSpace(request.groupId())) {
            return WatchedFuture.completedFuture(new ConsumerGroupHeartbeatResponseData()
                    .setErrorCode(TRY_LATER.code())
                    .setErrorMessage("The cluster's disks are full."));
        }
        return coordinator
                .ask(context.caller(), request.groupId(), turn -> {
                    RequestLimits.check(request);
                    if (request.memberEpoch() == 0) {
                        // A client keeps its member id, so a late copy of its joining would take its partitions away.
                        context.requireClient();
                    }
                    return turn.heartbeat(context, request, PROMPT_HEARTBEAT_MILLIS);
                })
                .exceptionally(failure -> {
                    Errors error = request.memberEpoch() > 0 && isDeferred(failure)
                            ? Errors.UNKNOWN_MEMBER_ID
                            : errorFor(failure);
                    return new ConsumerGroupHeartbeatResponseData()
                            .setErrorCode(error.code())
                            .setErrorMessage(ApiError.fromThrowable(failure).message());
                });
    }

    private CompletableFuture<ShareGroupHeartbeatResponseData> shareHeartbeat(
            RequestContext context, ShareGroupHeartbeatRequestData request) {
        EmptyGroupId.refuse(context, request.groupId(), Errors.INVALID_REQUEST);
        RequestLimits.check(request);
        if (request.memberEpoch() == 0 && coordinator.isOutOfSpace(request.groupId())) {
            throw TRY_LATER.exception("The cluster's disks are full.");
        }
        return coordinator
                .ask(context.caller(), request.groupId(), turn -> {
                    turn.admission().heartbeat(request);
                    return turn.queues(broker).heartbeat(context, request, PROMPT_HEARTBEAT_MILLIS);
                })
                .exceptionally(failure -> new ShareGroupHeartbeatResponseData()
                        .setErrorCode(errorFor(failure).code())
                        .setErrorMessage(ApiError.fromThrowable(failure).message()));
    }
}
