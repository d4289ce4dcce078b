package quire.kafka.api.queue;

import java.util.List;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import org.apache.kafka.common.requests.ShareRequestMetadata;
import org.jspecify.annotations.Nullable;
import quire.feature.queues.QueueWorker;
import quire.kafka.cluster.PartitionRef;

/** One member's session with this node. Its requests may come on any of the member's connections, so any thread may call it. */
final class ShareSession {
    final String group;
    final String memberId;
    final QueueWorker worker;

    /** The tenant that pays for its memory. */
    final @Nullable String tenant;

    /** Whether it has outlived its connection, and no other has taken it over. */
    final AtomicBoolean isOrphan = new AtomicBoolean();

    private long lockedUntilNanos = System.nanoTime();
    private volatile Set<PartitionRef> partitions = Set.of();
    private volatile List<Long> partitionIds = List.of();
    private volatile boolean isClosed;
    private volatile boolean wasRefused;
    private int expectedEpoch = 1;

    ShareSession(String group, String memberId, @Nullable String tenant) {
        this.group = group;
        this.memberId = memberId;
        this.tenant = tenant;
        this.worker = new QueueWorker(group, memberId);
    }

    /** It never changes, but is replaced. */
    Set<PartitionRef> partitions() {
        return partitions;
    }

    void setPartitions(Set<PartitionRef> latest) {
        partitions = latest;
    }

    /** The same object for as long as they are equal, which spares the engine a comparison. */
    List<Long> intern(List<Long> ids) {
        List<Long> known = partitionIds;
        if (known.equals(ids)) {
            return known;
        }
        partitionIds = ids;
        return ids;
    }

    synchronized boolean advance(int epoch) {
        if (epoch == expectedEpoch) {
            expectedEpoch = ShareRequestMetadata.nextEpoch(epoch);
            return true;
        }
        boolean isFinal = epoch == ShareRequestMetadata.FINAL_EPOCH;
        if (isFinal) {
            worker.markAsClosing();
        }
        return isFinal;
    }

    /** Whether its last reply refused a partition. */
    boolean wasRefused() {
        return wasRefused;
    }

    void noteReply(boolean hasRefusals) {
        wasRefused = hasRefusals;
    }

    synchronized void noteLocksFor(int millis) {
        if (millis > lockMillisLeft()) {
            lockedUntilNanos = System.nanoTime() + TimeUnit.MILLISECONDS.toNanos(millis);
        }
    }

    /** How much longer its worker may be busy with what it has been given. */
    synchronized int lockMillisLeft() {
        return isClosed ? 0 : (int) Math.max(0, TimeUnit.NANOSECONDS.toMillis(lockedUntilNanos - System.nanoTime()));
    }

    boolean isClosed() {
        return isClosed;
    }

    void markClosed() {
        isClosed = true;
    }
}
