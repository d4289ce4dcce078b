package quire.model.metadata;

import java.util.Collection;

/** How many topics and written partitions fit in the nodes' heaps. Both are three to four times what the manual advises. */
public final class HeapLimits {
    /** About three times what each takes, since groups, producers and requests need the rest. */
    private static final int BYTES_PER_WRITTEN_PARTITION = 768;

    private static final int BYTES_PER_TOPIC = 1536;

    /** No node runs with less. */
    private static final long LEAST_HEAP_BYTES = 64 << 20;

    private HeapLimits() {}

    /** For each of the journal's nodes, over all the replicas that it holds. */
    public static long writtenPartitions(Topology topology, int journal) {
        return smallestHeap(topology, topology.journal(journal).replicas()) / BYTES_PER_WRITTEN_PARTITION;
    }

    /** Every node holds them all. */
    static long topics(Topology topology) {
        return smallestHeap(topology, topology.nodes().keySet()) / BYTES_PER_TOPIC;
    }

    private static long smallestHeap(Topology topology, Collection<Integer> nodes) {
        long smallest = Long.MAX_VALUE;
        for (int id : nodes) {
            if (topology.node(id) instanceof NodeInfo node && node.heapBytes() > 0) {
                smallest = Math.min(smallest, node.heapBytes());
            }
        }
        return Math.max(LEAST_HEAP_BYTES, smallest);
    }
}
