package quire.model.metadata;

import java.util.function.ToLongFunction;
import quire.model.metadata.AdminResult.Code;

/** Whether a topic may have more partitions. The controller and a dry run both ask here, so that they agree. */
public final class PartitionLimits {
    private static final int MAX_CLUSTER_PARTITIONS = 10_000_000;

    /** A new node gets all the topics in one message. */
    private static final int MAX_CLUSTER_TOPICS = 1_500_000;

    public record Counts(long topics, long partitions) {
        public static Counts of(Catalog catalog) {
            return new Counts(catalog.topics().size(), catalog.partitionCount());
        }

        /** A new topic grows from none. */
        public Counts afterGrowth(int had, int has) {
            return new Counts(topics + (had == 0 ? 1 : 0), partitions + has - had);
        }
    }

    private PartitionLimits() {}

    /** @param inTenant counts a tenant's partitions, and is asked only if it has a quota */
    public static AdminResult check(
            String topic,
            int had,
            int wanted,
            Counts inCluster,
            ToLongFunction<String> inTenant,
            Tenants tenants,
            Topology topology) {
        if (wanted <= had || wanted > Topic.MAX_PARTITIONS) {
            return AdminResult.refused(
                    Code.INVALID,
                    "the topic can have from " + (had + 1) + " to " + Topic.MAX_PARTITIONS + " partitions");
        }
        if (had == 0 && inCluster.topics() >= MAX_CLUSTER_TOPICS) {
            return AdminResult.refused(Code.INVALID, "a cluster can have at most " + MAX_CLUSTER_TOPICS + " topics");
        }
        if (inCluster.partitions() + wanted - had > MAX_CLUSTER_PARTITIONS) {
            return AdminResult.refused(
                    Code.INVALID, "a cluster can have at most " + MAX_CLUSTER_PARTITIONS + " partitions");
        }
        String tenant = Topic.tenantOf(topic);
        long quota = topic.equals(Topic.GROUPS) ? Quota.UNLIMITED : tenants.limit(tenant, Quota.PARTITIONS);
        if (quota != Quota.UNLIMITED && inTenant.applyAsLong(tenant) + wanted - had > quota) {
            return AdminResult.refused(
                    Code.OVER_QUOTA, "tenant " + tenant + " may have at most " + quota + " partitions");
        }
        if (topology.journals().isEmpty()) {
            long workers = topology.nodes().values().stream()
                    .filter(NodeInfo::takesWork)
                    .count();
            if (workers < JournalRow.COPIES) {
                return AdminResult.refused(
                        Code.TOO_FEW_NODES, "a topic needs three running nodes, but there are " + workers);
            }
        }
        return AdminResult.OK;
    }
}
