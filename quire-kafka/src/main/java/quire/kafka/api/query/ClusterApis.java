package quire.kafka.api.query;

import static quire.model.WatchedFuture.completedFuture;

import java.util.List;
import java.util.TreeMap;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.apache.kafka.clients.admin.EndpointType;
import org.apache.kafka.common.acl.AclOperation;
import org.apache.kafka.common.message.DescribeClusterRequestData;
import org.apache.kafka.common.message.DescribeClusterResponseData;
import org.apache.kafka.common.message.DescribeClusterResponseData.DescribeClusterBroker;
import org.apache.kafka.common.message.DescribeQuorumRequestData;
import org.apache.kafka.common.message.DescribeQuorumResponseData;
import org.apache.kafka.common.message.DescribeQuorumResponseData.PartitionData;
import org.apache.kafka.common.message.DescribeQuorumResponseData.ReplicaState;
import org.apache.kafka.common.message.DescribeQuorumResponseData.TopicData;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.Errors;
import quire.kafka.AuthorizedOperations;
import quire.kafka.Caller;
import quire.kafka.InternalTopics;
import quire.kafka.QuorumView;
import quire.kafka.cluster.PartitionLocator;
import quire.kafka.spec.ApiSpec;
import quire.kafka.spec.Audited;
import quire.kafka.spec.Cost;
import quire.kafka.spec.NameFields;
import quire.kafka.spec.OnDisconnect;
import quire.kafka.spec.RequiredAccess;
import quire.model.metadata.NodeInfo;
import quire.model.metadata.Topology;

/** DescribeCluster and DescribeQuorum. */
public record ClusterApis(PartitionLocator locator, Supplier<QuorumView> quorum) {
    private static final int MAX_FRAME_BYTES = 4096;
    private static final int FIRST_QUORUM_VERSION_WITH_NODES = 2;

    public List<ApiSpec> specs() {
        return List.of(
                ApiSpec.of(
                        ApiKeys.DESCRIBE_CLUSTER,
                        DescribeClusterRequestData.class,
                        // It says no more than Metadata does.
                        _ -> RequiredAccess.NOTHING,
                        NameFields.NONE,
                        Cost.of(MAX_FRAME_BYTES, Cost.Reply.LIKE_REQUEST),
                        Audited.IF_REFUSED,
                        OnDisconnect.SKIP,
                        (context, request) -> locator.whenCurrent(
                                () -> describeCluster(request, context.caller()), context.executor())),
                ApiSpec.of(
                        ApiKeys.DESCRIBE_QUORUM,
                        DescribeQuorumRequestData.class,
                        _ -> RequiredAccess.cluster(AclOperation.DESCRIBE),
                        NameFields.of("topics.topicName").plain("nodes.listeners.name"),
                        Cost.of(MAX_FRAME_BYTES, Cost.Reply.LIKE_REQUEST),
                        Audited.IF_REFUSED,
                        OnDisconnect.SKIP,
                        (context, request) -> completedFuture(describeQuorum(request, context.version()))));
    }

    /**
     * The nodes that clients should use. A stopping one is left out once it leads nothing, since a client that asks every
     * node, as for a listing of groups, would wait for it to come back.
     */
    static List<NodeInfo> advertised(Topology topology) {
        List<NodeInfo> running =
                topology.nodes().values().stream().filter(NodeInfo::isRunning).toList();
        List<NodeInfo> useful = running.stream()
                .filter(node -> node.liveness() != NodeInfo.Liveness.STOPPING || topology.leadsAny(node.id()))
                .filter(node -> !topology.isWithheld(node.id()))
                .toList();
        return useful.isEmpty() ? running : useful;
    }

    /** The node that clients are told is the controller. Any node passes their commands on, so it need only be up. */
    static int adminNode(PartitionLocator locator, List<NodeInfo> advertised) {
        int self = locator.broker().nodeId();
        return IntStream.of(locator.broker().controllerId(), self)
                .filter(id -> advertised.stream().anyMatch(node -> node.id() == id))
                .findFirst()
                .orElse(advertised.isEmpty() ? self : advertised.getFirst().id());
    }

    private DescribeClusterResponseData describeCluster(DescribeClusterRequestData request, Caller caller) {
        Topology topology = locator.topology();
        var response = new DescribeClusterResponseData();
        if (request.endpointType() != EndpointType.BROKER.id()) {
            Errors error = request.endpointType() == EndpointType.CONTROLLER.id()
                    ? Errors.MISMATCHED_ENDPOINT_TYPE
                    : Errors.UNSUPPORTED_ENDPOINT_TYPE;
            return response.setErrorCode(error.code())
                    .setErrorMessage("Quire's controllers are reached through its brokers.");
        }
        response.setClusterId(locator.clusterId()).setControllerId(adminNode(locator, advertised(topology)));
        if (request.includeClusterAuthorizedOperations()) {
            response.setClusterAuthorizedOperations(AuthorizedOperations.onCluster(caller));
        }
        locator.unadvertised().note(topology, advertised(topology));
        for (NodeInfo node : topology.nodes().values()) {
            if ((node.isRunning() && !topology.isWithheld(node.id())) || request.includeFencedBrokers()) {
                response.brokers()
                        .add(new DescribeClusterBroker()
                                .setBrokerId(node.id())
                                .setHost(locator.addressOf(node).host())
                                .setPort(locator.addressOf(node).port())
                                .setRack(PartitionLocator.rackOf(node))
                                .setIsFenced(!node.isRunning()));
            }
        }
        return response;
    }

    private DescribeQuorumResponseData describeQuorum(DescribeQuorumRequestData request, short version) {
        QuorumView view = quorum.get();
        var response = new DescribeQuorumResponseData();
        for (var topic : request.topics()) {
            TopicData answers = new TopicData().setTopicName(topic.topicName());
            response.topics().add(answers);
            for (var partition : topic.partitions()) {
                boolean isQuorum = topic.topicName().equals(InternalTopics.QUORUM) && partition.partitionIndex() == 0;
                PartitionData answer = isQuorum
                        ? describe(view)
                        : new PartitionData().setErrorCode(Errors.UNKNOWN_TOPIC_OR_PARTITION.code());
                answers.partitions().add(answer.setPartitionIndex(partition.partitionIndex()));
            }
        }
        for (NodeInfo node : locator.topology().nodes().values()) {
            if (version >= FIRST_QUORUM_VERSION_WITH_NODES
                    && view.logEndByVoter().containsKey(node.id())) {
                var voter = new DescribeQuorumResponseData.Node().setNodeId(node.id());
                voter.listeners()
                        .add(new DescribeQuorumResponseData.Listener()
                                .setName("CONTROLLER")
                                .setHost(node.address().host())
                                .setPort(node.address().quorumPort()));
                response.nodes().add(voter);
            }
        }
        return response;
    }

    private static PartitionData describe(QuorumView view) {
        PartitionData quorum = new PartitionData()
                .setErrorCode((view.leaderId() < 0 ? Errors.NOT_LEADER_OR_FOLLOWER : Errors.NONE).code())
                .setLeaderId(view.leaderId())
                .setLeaderEpoch((int) view.term())
                .setHighWatermark(view.commitIndex());
        new TreeMap<>(view.logEndByVoter())
                .forEach((voter, logEnd) -> quorum.currentVoters()
                        .add(new ReplicaState().setReplicaId(voter).setLogEndOffset(logEnd)));
        return quorum;
    }
}
