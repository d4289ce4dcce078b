package quire.groups;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongConsumer;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.record.internal.MemoryRecords;
import quire.broker.Broker;
import quire.broker.LedJournal;
import quire.broker.Outcome;
import quire.model.Batches;
import quire.model.Topic;

/**
 * A shard's partition, from when it was read until a write fails or this node stops leading it.
 *
 * <p>Each append names the offset that it must get, so none can overtake one that failed, and the partition always holds
 * a prefix of what the library wrote. The library counts its records in positions of its own, and so never notices the
 * copies that compaction puts between them.
 *
 * <p>The library's one thread writes; outcomes arrive on the engine thread.
 */
final class ShardLog {
    /** The position of the state that was read. Position 0 is the library's empty state. */
    static final long LOADED_POSITION = 1;

    /** A log is compacted at this multiple of its live records, so copying adds at most half to what is written. */
    private static final int GROWTH_FACTOR = 3;

    private static final int SLACK_BYTES = 32 << 10;

    private final Broker broker;
    private final LedJournal journal;
    private final Topic topic;
    private final int shard;
    private final LiveRecords live;
    private final ShardTenants tenants;
    private final Runnable onFailure;
    private final CompletableFuture<Void> settled = new CompletableFuture<>();

    private long position = LOADED_POSITION;
    private long nextOffset;
    private long logBytes;
    private long committedPosition = LOADED_POSITION;
    private volatile LongConsumer onCommit = _ -> {};
    private volatile boolean active;
    private volatile boolean ended;
    private int outstanding;

    ShardLog(
            Broker broker,
            LedJournal journal,
            Topic topic,
            int shard,
            ShardReader.Contents contents,
            Runnable onFailure) {
        this.broker = broker;
        this.journal = journal;
        this.topic = topic;
        this.shard = shard;
        this.live = contents.live();
        this.nextOffset = contents.nextOffset();
        this.logBytes = contents.logBytes();
        this.tenants = new ShardTenants(broker.cluster().catalog().tenants(), this::fail);
        this.onFailure = onFailure;
    }

    LiveRecords live() {
        return live;
    }

    ShardTenants tenants() {
        return tenants;
    }

    ElapsedTime time() {
        return new ElapsedTime(journal::nowMillis);
    }

    /** Called as the library finishes loading. The listener is given each position that commits. */
    void activate(LongConsumer listener) {
        onCommit = listener;
        active = true;
    }

    boolean isActive() {
        return active;
    }

    /** Returns the position after these records, which the listener is given once they commit. */
    long append(MemoryRecords records) {
        List<byte[]> batches = ShardBatches.ofWrite(records);
        live.apply(records);
        long endPosition =
                position + batches.stream().mapToInt(Batches::recordCount).sum();
        CompletableFuture<Void> committed = write(batches, () -> reportCommitted(endPosition));
        position = endPosition;
        if (logBytes > GROWTH_FACTOR * live.bytes() + SLACK_BYTES && !ended) {
            compactAfter(committed);
        }
        return endPosition;
    }

    /** Copies the live records to the end, then drops all before them. If either step fails, the next one makes up. */
    private void compactAfter(CompletableFuture<Void> lastWrite) {
        long copyOffset = nextOffset;
        logBytes = 0;
        List<byte[]> copy = ShardBatches.ofIndependent(live.copy(time().milliseconds()));
        (copy.isEmpty() ? lastWrite : write(copy, () -> {})).thenRun(() -> journal.trim(topic, shard, copyOffset));
    }

    /** The result completes, after {@code whenCommitted} has run, only if all the batches commit. */
    private CompletableFuture<Void> write(List<byte[]> batches, Runnable whenCommitted) {
        begin(batches.size());
        CompletableFuture<Void> committed = new CompletableFuture<>();
        for (byte[] batch : batches) {
            boolean last = batch == batches.getLast();
            long expectedOffset = nextOffset;
            nextOffset += Batches.recordCount(batch);
            logBytes += batch.length;
            broker.append(topic, shard, batch, expectedOffset, result -> {
                if (result.outcome() != Outcome.OK) {
                    fail();
                } else if (last && !ended) {
                    whenCommitted.run();
                    committed.complete(null);
                }
                finish();
            });
        }
        return committed;
    }

    private void reportCommitted(long endPosition) {
        if (endPosition > committedPosition) {
            committedPosition = endPosition;
            onCommit.accept(endPosition);
        }
    }

    /** True if, at some time after the call, this log still held all that any coordinator had acknowledged. */
    CompletableFuture<Boolean> confirm() {
        return journal.confirm().thenApply(led -> led && !ended);
    }

    /** Gives the shard up, to be read afresh. */
    void fail() {
        if (!ended) {
            ended = true;
            onFailure.run();
        }
    }

    /** Refuses further writes. The result completes when the earlier ones have their outcomes. */
    synchronized CompletableFuture<Void> end() {
        ended = true;
        settleIfDone();
        return settled;
    }

    private synchronized void begin(int appends) {
        if (ended) {
            throw Errors.NOT_COORDINATOR.exception();
        }
        outstanding += appends;
    }

    private synchronized void finish() {
        outstanding--;
        settleIfDone();
    }

    private void settleIfDone() {
        if (ended && outstanding == 0) {
            settled.complete(null);
        }
    }
}
