package quire.broker;

import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import quire.model.metadata.Catalog;
import quire.model.metadata.Topic;
import quire.protocol.NodeReport;

/**
 * What the writes to the journals that a node leads cost a second, as balancing measures them.
 *
 * @param pinnedCost of the hot partitions that balancing must leave on this node
 * @param pinnedTopics the busiest few of their topics
 */
public record LedWrites(long cost, long pinnedCost, int pinnedPartitions, List<String> pinnedTopics) {
    private static final int TOPICS_NAMED = 3;

    public static LedWrites of(List<NodeReport.Load> loads, Catalog catalog) {
        Map<String, Long> byTopic = new HashMap<>();
        int partitions = 0;
        for (NodeReport.Load load : loads) {
            for (NodeReport.HotPartition hot : load.hot()) {
                if (catalog.topicOfPartition(hot.partitionId()) instanceof Topic topic && topic.keepsLeaders()) {
                    byTopic.merge(topic.name(), hot.costPerSecond(), Long::sum);
                    partitions++;
                }
            }
        }
        return new LedWrites(
                loads.stream().mapToLong(NodeReport.Load::costPerSecond).sum(),
                byTopic.values().stream().mapToLong(Long::longValue).sum(),
                partitions,
                byTopic.entrySet().stream()
                        .sorted(Map.Entry.comparingByValue(Comparator.reverseOrder()))
                        .limit(TOPICS_NAMED)
                        .map(Map.Entry::getKey)
                        .toList());
    }
}
