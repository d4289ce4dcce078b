package quire.storage;

/**
 * How large a store's parts are. All of it may change between restarts, but for the node's id.
 *
 * @param cacheBytes the log's newest bytes that are kept in memory, off the heap
 * @param segmentBytes the size of a data file
 * @param checkpointBytes how much log is written between checkpoints, and so about how much a restart replays
 * @param indexCacheBytes index blocks kept on the heap
 */
public record StoreConfig(int nodeId, int cacheBytes, int segmentBytes, int checkpointBytes, int indexCacheBytes) {
    private static final int MIB = 1 << 20;

    public static StoreConfig sizedFor(int nodeId, long maxHeapBytes) {
        return new StoreConfig(
                nodeId,
                Math.clamp(maxHeapBytes / 8, 16 * MIB, 1024 * MIB),
                64 * MIB,
                32 * MIB,
                Math.clamp(maxHeapBytes / 64, 2 * MIB, 256 * MIB));
    }

    /** So small that a few hundred little batches exercise every mechanism. For simulation and tests. */
    public static StoreConfig tiny(int nodeId) {
        return new StoreConfig(nodeId, 16 << 10, 8 << 10, 4 << 10, 4 << 10);
    }

    /** How much a background task reads or writes before it lets the others have a turn. */
    int stepBytes() {
        return segmentBytes / 16;
    }
}
