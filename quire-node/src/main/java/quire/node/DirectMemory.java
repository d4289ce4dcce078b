package quire.node;

import io.netty.util.internal.PlatformDependent;
import quire.input.InputException;

/**
 * Adds up all that a node keeps off the heap. The JVM has one limit for it, and whoever asks for more fails, at any point.
 *
 * @param limitBytes the JVM's
 * @param logBytes the cache of the log's newest bytes
 */
record DirectMemory(long limitBytes, long heapBytes, long logBytes, boolean hasBucket) {
    /** The buffers that frames are read into and made in, besides those that are lent to batches. */
    private static final long FRAMES_BYTES = 80 << 20;

    private static final long LEAST_QUEUED_BYTES = 32 << 20;

    /** What requests, replies and links take with messages of 8 MB, however small the heap, and a third more. */
    private static final long LARGE_MESSAGES_BYTES = 256 << 20;

    private static final long MOST_BUCKET_BYTES = 2L << 30;

    static DirectMemory ofThisProcess(long logBytes, boolean hasBucket) {
        return new DirectMemory(
                PlatformDependent.maxDirectMemory(), Runtime.getRuntime().maxMemory(), logBytes, hasBucket);
    }

    /** As much as all uploads take together, if the heap's size leaves that. */
    static long bucketBytes(long heapBytes) {
        return Math.min(
                Math.clamp((heapBytes - LARGE_MESSAGES_BYTES) / 2, heapBytes / 16, heapBytes / 4), MOST_BUCKET_BYTES);
    }

    /**
     * What is left for all the messages that wait for other nodes to read them.
     *
     * @throws InputException if that is too little to run with
     */
    long queuedBytes() {
        long clientsBytes = heapBytes / 4;
        long othersBytes =
                logBytes + (hasBucket ? bucketBytes(heapBytes) : 0) + clientsBytes + FRAMES_BYTES + heapBytes / 32;
        if (limitBytes < othersBytes + LEAST_QUEUED_BYTES) {
            throw new InputException(
                    "a node with a heap of %d MiB needs %d MiB of direct memory, and may have %d; raise -XX:MaxDirectMemorySize in JAVA_OPTS"
                            .formatted(
                                    heapBytes >> 20,
                                    Math.ceilDiv(othersBytes + LEAST_QUEUED_BYTES, 1 << 20),
                                    limitBytes >> 20));
        }
        return limitBytes - othersBytes;
    }
}
