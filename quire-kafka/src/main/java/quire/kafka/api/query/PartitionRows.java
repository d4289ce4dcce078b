package quire.kafka.api.query;

import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2IntMap;
import it.unimi.dsi.fastutil.longs.Long2IntMaps;
import java.util.AbstractList;
import java.util.List;
import org.apache.kafka.common.message.MetadataResponseData.MetadataResponsePartition;
import org.apache.kafka.common.protocol.Errors;
import quire.broker.Broker;
import quire.model.metadata.JournalRow;
import quire.model.metadata.NodeInfo;
import quire.model.metadata.Route;
import quire.model.metadata.RouteTable;
import quire.model.metadata.Routing;
import quire.model.metadata.Topic;
import quire.model.metadata.Topology;

/**
 * Describes partitions as they are at one moment, with one object for each journal rather than each partition. A journal's
 * partitions differ only in their index and epoch, and the encoder visits them one at a time, so they can all be the same object.
 */
final class PartitionRows {
    private final Broker broker;
    final Routing routing;

    /** By partition id, the brokers that stand for leaders. */
    Long2IntMap aliases = Long2IntMaps.EMPTY_MAP;

    private final Topology topology;
    private final RouteTable routes;
    private final Int2ObjectMap<MetadataResponsePartition> byJournal = new Int2ObjectOpenHashMap<>();

    /** The topics must have been read from the catalog already, so that the topology has all their journals. */
    PartitionRows(Broker broker) {
        routing = broker.cluster().routing();
        this.broker = broker;
        topology = routing.topology();
        routes = routing.routes();
    }

    Topology topology() {
        return topology;
    }

    /** A topic's routes go with it, and without them its epochs would be false. */
    boolean isGone(Topic topic) {
        return broker.cluster().catalog().isDeleted(topic.number());
    }

    /** An item is valid only until the next is got. */
    List<MetadataResponsePartition> of(Topic topic) {
        return new Partitions(topic);
    }

    private MetadataResponsePartition describe(int journal) {
        JournalRow row = topology.journal(journal);
        boolean led = isRunning(row.leader()) && !broker.hasStoodDown(journal);
        List<Integer> offline =
                row.replicas().stream().filter(node -> !isRunning(node)).toList();
        return new MetadataResponsePartition()
                .setErrorCode((led ? Errors.NONE : Errors.LEADER_NOT_AVAILABLE).code())
                .setLeaderId(led ? row.leader() : JournalRow.NOBODY)
                .setReplicaNodes(row.replicas())
                .setIsrNodes(topology.inSyncNodes(row))
                .setOfflineReplicas(offline);
    }

    private boolean isRunning(int nodeId) {
        NodeInfo node = topology.node(nodeId);
        return node != null && node.isRunning();
    }

    private final class Partitions extends AbstractList<MetadataResponsePartition> {
        private final Topic topic;

        Partitions(Topic topic) {
            this.topic = topic;
        }

        @Override
        public MetadataResponsePartition get(int index) {
            Route route = routes.of(topic, index);
            MetadataResponsePartition shared = byJournal.get(route.journal());
            if (shared == null) {
                shared = describe(route.journal());
                byJournal.put(route.journal(), shared);
            }
            if (!aliases.isEmpty() && shared.leaderId() != JournalRow.NOBODY) {
                shared.setLeaderId(aliases.getOrDefault(
                        route.partitionId(), topology.journal(route.journal()).leader()));
            }
            return shared.setPartitionIndex(index)
                    .setLeaderEpoch(
                            route.clientEpoch(topology.journal(route.journal()).epoch()));
        }

        @Override
        public int size() {
            return topic.partitionCount();
        }
    }
}
