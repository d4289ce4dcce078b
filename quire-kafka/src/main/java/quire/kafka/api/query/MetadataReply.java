package quire.kafka.api.query;

import it.unimi.dsi.fastutil.longs.Long2IntMap;
import java.util.List;
import org.apache.kafka.common.message.MetadataRequestData;
import org.apache.kafka.common.message.MetadataRequestData.MetadataRequestTopic;
import org.apache.kafka.common.message.MetadataResponseData;
import org.apache.kafka.common.message.MetadataResponseData.MetadataResponseBroker;
import org.apache.kafka.common.message.MetadataResponseData.MetadataResponseTopic;
import org.apache.kafka.common.protocol.Errors;
import quire.kafka.AuthorizedOperations;
import quire.kafka.Caller;
import quire.kafka.InternalTopics;
import quire.kafka.cluster.PartitionLocator;
import quire.kafka.cluster.TopicIds;
import quire.kafka.net.NamelessTopics;
import quire.model.metadata.NodeInfo;
import quire.model.metadata.Routing;
import quire.model.metadata.Topic;
import quire.model.metadata.Topology;

/** Builds a Metadata response. */
final class MetadataReply {
    private static final int FIRST_VERSION_WITH_NULL_NAMES = 12;

    private final Caller caller;
    private final boolean withOperations;
    private final PartitionRows rows;
    private final NamelessTopics nameless = new NamelessTopics();
    private final MetadataResponseData response = new MetadataResponseData();

    /** The topics must have been read from the catalog already, so that the topology has all their journals. */
    MetadataReply(PartitionLocator locator, MetadataRequestData request) {
        caller = locator.caller();
        withOperations = request.includeTopicAuthorizedOperations();
        if (request.includeClusterAuthorizedOperations()) {
            response.setClusterAuthorizedOperations(AuthorizedOperations.onCluster(caller));
        }
        rows = new PartitionRows(locator.broker());
        Topology topology = rows.topology();
        List<NodeInfo> nodes = ClusterApis.advertised(topology);
        locator.unadvertised().note(topology, nodes);
        response.setClusterId(locator.clusterId()).setControllerId(ClusterApis.adminNode(locator, nodes));
        for (NodeInfo node : nodes) {
            response.brokers()
                    .add(new MetadataResponseBroker()
                            .setNodeId(node.id())
                            .setHost(locator.addressOf(node).host())
                            .setPort(locator.addressOf(node).port())
                            .setRack(PartitionLocator.rackOf(node)));
        }
    }

    MetadataResponseData response() {
        nameless.restore();
        return response;
    }

    Routing routing() {
        return rows.routing;
    }

    /** Names these brokers, by partition id, in place of the nodes that lead. */
    void showLeadersAs(Long2IntMap aliases) {
        rows.aliases = aliases;
    }

    void add(Topic topic) {
        boolean isGone = rows.isGone(topic);
        var described = new MetadataResponseTopic()
                .setTopicId(TopicIds.of(topic))
                .setIsInternal(InternalTopics.contains(topic.name()))
                .setErrorCode((isGone ? Errors.LEADER_NOT_AVAILABLE : Errors.NONE).code())
                .setPartitions(isGone ? List.of() : rows.of(topic));
        if (withOperations) {
            described.setTopicAuthorizedOperations(AuthorizedOperations.onTopic(caller, topic.name()));
        }
        nameless.name(topic.name(), described::setName);
        response.topics().add(described);
    }

    void addMissing(MetadataRequestTopic wanted, Errors error, short version) {
        boolean needsName = wanted.name() == null && version < FIRST_VERSION_WITH_NULL_NAMES;
        var topic = new MetadataResponseTopic().setTopicId(wanted.topicId()).setErrorCode(error.code());
        if (withOperations
                && wanted.name() != null
                && !TopicIds.isGiven(wanted.topicId())
                && error != Errors.TOPIC_AUTHORIZATION_FAILED) {
            topic.setTopicAuthorizedOperations(AuthorizedOperations.onTopic(caller, wanted.name()));
        }
        nameless.name(needsName ? "" : wanted.name(), topic::setName);
        response.topics().add(topic);
    }
}
