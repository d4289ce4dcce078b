package quire.spi;

/**
 * @param localMillis how long messages stay on the nodes' disks, given room
 * @param uploadMillis how long a message may wait for its upload
 * @param objectBytes how much must be waiting in a journal for an upload to begin sooner
 * @param blockBytes the most that is checked and read as one, but for a larger batch
 * @param memoryBytes the most that a node's downloads and their caches take. Its uploads take up to twice that.
 * @param backupMillis how long a backup is kept once there is a later one; 0 if none are made
 * @param sampleBlocks how many each journal's leader reads back in a round of samples
 * @param directBytes the most that objects take off the heap
 */
public record BucketSettings(
        long localMillis,
        long uploadMillis,
        int objectBytes,
        int blockBytes,
        long memoryBytes,
        long backupMillis,
        int sampleBlocks,
        long directBytes) {
    public static final int USUAL_SAMPLE_BLOCKS = 4;

    public BucketSettings(
            long localMillis, long uploadMillis, int objectBytes, int blockBytes, long memoryBytes, long backupMillis) {
        this(
                localMillis,
                uploadMillis,
                objectBytes,
                blockBytes,
                memoryBytes,
                backupMillis,
                USUAL_SAMPLE_BLOCKS,
                2 * memoryBytes);
    }

    /** Without backups. */
    public BucketSettings(long localMillis, long uploadMillis, int objectBytes, int blockBytes, long memoryBytes) {
        this(localMillis, uploadMillis, objectBytes, blockBytes, memoryBytes, 0);
    }

    /** The most that an upload holds: with some slack, so that what has come since it fell due isn't left over for a tiny object. */
    public int largestObjectBytes() {
        return objectBytes + objectBytes / 4;
    }

    /** How many objects a node fills and uploads at once. At S3's latency, each carries about 80 MB/s. */
    public int uploadsAtOnce() {
        return Math.clamp(2 * memoryBytes / largestObjectBytes(), 4, 16);
    }

    /** A topic that keeps its messages no longer has none to evict, and none older than a restore may lose. */
    public long longestUntieredMillis() {
        return backupMillis > 0 ? Math.min(localMillis, 2 * uploadMillis) : localMillis;
    }
}
