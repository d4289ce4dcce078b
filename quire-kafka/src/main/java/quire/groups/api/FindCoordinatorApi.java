package quire.groups.api;

import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.apache.kafka.common.acl.AclOperation;
import org.apache.kafka.common.message.FindCoordinatorRequestData;
import org.apache.kafka.common.message.FindCoordinatorResponseData;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.FindCoordinatorRequest;
import org.apache.kafka.common.requests.FindCoordinatorRequest.CoordinatorType;
import org.apache.kafka.common.resource.ResourceType;
import quire.broker.Broker;
import quire.feature.transactions.protocol.Coordinators;
import quire.groups.coordinator.Shards;
import quire.kafka.FrontDoor;
import quire.kafka.InternalTopics;
import quire.kafka.RequestContext;
import quire.kafka.cluster.TopicIds;
import quire.kafka.spec.ApiSpec;
import quire.kafka.spec.Audited;
import quire.kafka.spec.Cost;
import quire.kafka.spec.NameFields;
import quire.kafka.spec.OnDisconnect;
import quire.kafka.spec.RequiredAccess;
import quire.model.WatchedFuture;
import quire.model.metadata.AdminCommand;
import quire.model.metadata.NodeInfo;
import quire.model.metadata.Topic;
import quire.model.metadata.Topology;

/** Names the leader of a group's or a transactional id's shard. The cluster's first such request creates the shards. */
public final class FindCoordinatorApi {
    /**
     * For a new cluster. One that has its shards keeps their number, which is 61 if 27be2b82 made them. A prime, because
     * the library places groups by {@code String.hashCode}, whose low bits spread numbered names very badly.
     */
    private static final int SHARDS = 1021;

    private static final long CREATION_TIMEOUT_MILLIS = 2000;

    private static final Map<Byte, ResourceType> KEY_TYPES = Map.of(
            CoordinatorType.GROUP.id(),
            ResourceType.GROUP,
            CoordinatorType.TRANSACTION.id(),
            ResourceType.TRANSACTIONAL_ID);

    private final Broker broker;
    private final FrontDoor frontDoor;
    private CompletableFuture<?> creation = WatchedFuture.completedFuture(null);

    public FindCoordinatorApi(Broker broker, FrontDoor frontDoor) {
        this.broker = broker;
        this.frontDoor = frontDoor;
    }

    public ApiSpec spec() {
        return ApiSpec.of(
                ApiKeys.FIND_COORDINATOR,
                FindCoordinatorRequestData.class,
                FindCoordinatorApi::access,
                NameFields.of("key", "coordinatorKeys", "coordinators.key"),
                Cost.ofSurvey(4 << 20, Cost.Reply.LIKE_REQUEST),
                Audited.IF_REFUSED,
                OnDisconnect.SKIP,
                this::find);
    }

    /** Other kinds of coordinator are refused to everybody. */
    private static RequiredAccess access(FindCoordinatorRequestData request) {
        List<String> keys = request.coordinatorKeys().isEmpty() ? List.of(request.key()) : request.coordinatorKeys();
        return KEY_TYPES.get(request.keyType()) instanceof ResourceType type
                ? RequiredAccess.NOTHING
                        .and(new RequiredAccess.Need(AclOperation.DESCRIBE, type, keys))
                        .forEach(type)
                : RequiredAccess.NOTHING;
    }

    private CompletableFuture<FindCoordinatorResponseData> find(
            RequestContext context, FindCoordinatorRequestData request) {
        if (KEY_TYPES.containsKey(request.keyType())
                && broker.cluster().catalog().topic(InternalTopics.GROUPS) == null) {
            return createShards().thenApply(_ -> answer(request, context));
        }
        return WatchedFuture.completedFuture(answer(request, context));
    }

    private synchronized CompletableFuture<?> createShards() {
        if (creation.isDone()) {
            var command = new AdminCommand.CreateTopic(
                    InternalTopics.GROUPS,
                    SHARDS,
                    Map.of(Topic.RETENTION_MS, Long.toString(Topic.UNLIMITED)),
                    TopicIds.newSalt());
            creation = broker.administer(List.of(command), CREATION_TIMEOUT_MILLIS);
        }
        return creation;
    }

    private FindCoordinatorResponseData answer(FindCoordinatorRequestData request, RequestContext context) {
        if (context.version() >= FindCoordinatorRequest.MIN_BATCHED_VERSION) {
            return new FindCoordinatorResponseData()
                    .setCoordinators(request.coordinatorKeys().stream()
                            .map(key -> locate(request.keyType(), key, context).setKey(key))
                            .toList());
        }
        var only = locate(request.keyType(), request.key(), context);
        return new FindCoordinatorResponseData()
                .setErrorCode(only.errorCode())
                .setErrorMessage(only.errorMessage())
                .setNodeId(only.nodeId())
                .setHost(only.host())
                .setPort(only.port());
    }

    private FindCoordinatorResponseData.Coordinator locate(byte keyType, String key, RequestContext context) {
        ResourceType type = KEY_TYPES.get(keyType);
        if (type == null) {
            return refuse(
                    Errors.UNSUPPORTED_VERSION,
                    "Quire has no share coordinator. A queue's state is with its partition's leader.");
        }
        if (!context.caller().may(AclOperation.DESCRIBE, type, key)) {
            Errors denial = type == ResourceType.GROUP
                    ? Errors.GROUP_AUTHORIZATION_FAILED
                    : Errors.TRANSACTIONAL_ID_AUTHORIZATION_FAILED;
            return refuse(denial, denial.message());
        }
        Topic shards = broker.cluster().catalog().topic(InternalTopics.GROUPS);
        if (shards == null) {
            return refuse(Errors.COORDINATOR_NOT_AVAILABLE, "The cluster can't create its groups' topic yet.");
        }
        Topology topology = broker.cluster().topology();
        int journal = shards.birthJournal(
                type == ResourceType.GROUP ? Shards.shardOf(key, shards) : Coordinators.shardOf(key, shards));
        NodeInfo leader = topology.node(topology.journal(journal).leader());
        if (leader == null || !leader.isRunning() || broker.hasStoodDown(journal)) {
            return refuse(
                    Errors.COORDINATOR_NOT_AVAILABLE, "The coordinator's journal, " + journal + ", has no leader.");
        }
        return new FindCoordinatorResponseData.Coordinator()
                .setErrorMessage(null)
                .setNodeId(leader.id())
                .setHost(frontDoor.addressOf(leader).host())
                .setPort(frontDoor.addressOf(leader).port());
    }

    private static FindCoordinatorResponseData.Coordinator refuse(Errors error, String message) {
        return new FindCoordinatorResponseData.Coordinator()
                .setErrorCode(error.code())
                .setErrorMessage(message)
                .setNodeId(-1)
                .setPort(-1);
    }
}
