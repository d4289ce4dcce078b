package quire.spi;

import java.time.Duration;
import java.util.concurrent.Executor;

/**
 * What a node gives the core for compacting topics.
 *
 * @param worker a thread that may block on the disk, and has one task at a time
 * @param stepBytes how much is copied in one commit. A quiet write may wait behind that.
 * @param keyMapBytes the most memory for a pass's keys, at about 27 bytes each. If there are more, the pass ends sooner.
 * @param queuePatienceMillis how long a queue without a worker still has its unfinished messages spared
 */
public record CleanerHost(
        BatchFormat format, Executor worker, int stepBytes, int keyMapBytes, long queuePatienceMillis) {
    public static CleanerHost of(BatchFormat format, Executor worker) {
        return new CleanerHost(
                format, worker, 256 << 10, 24 << 20, Duration.ofDays(7).toMillis());
    }

    /** Even a full disk has room for a copy of this size, which may free much more. */
    public long smallCopyBytes() {
        return 4L * stepBytes;
    }
}
