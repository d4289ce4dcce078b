package quire.model.metadata;

import java.util.Collection;

/** How much heap a node needs for each thing that it holds. For partitions, that allows four times what the manual advises. {@link CatalogWeight} has the rest. */
public final class HeapLimits {
    /** About three times what each takes, since groups, producers and requests need the rest. */
    public static final int BYTES_PER_WRITTEN_PARTITION = 768;

    /** The rows may take twice their weight in memory, and the leader has them twice. */
    public static final int BYTES_PER_QUEUE_BYTE = 16;

    /** They take about twice their weight, and may have twice their share while transactions are open. */
    public static final int BYTES_PER_TRANSACTIONAL_ID_BYTE = 16;

    /** They take about three times their weight, and small tenants may take them to twice their share. */
    public static final int BYTES_PER_OPEN_TRANSACTION_BYTE = 48;

    /** No node runs with less. */
    private static final long LEAST_HEAP_BYTES = 64 << 20;

    private HeapLimits() {}

    public static long smallestHeap(Topology topology, Collection<Integer> nodes) {
        long smallest = Long.MAX_VALUE;
        for (int id : nodes) {
            if (topology.node(id) instanceof NodeInfo node && node.heapBytes() > 0) {
                smallest = Math.min(smallest, node.heapBytes());
            }
        }
        return Math.max(LEAST_HEAP_BYTES, smallest);
    }
}
