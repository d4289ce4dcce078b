package quire.groups.log;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BiConsumer;
import java.util.function.BiPredicate;
import java.util.function.LongConsumer;
import java.util.function.Supplier;
import java.util.function.ToLongFunction;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.Record;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.apache.kafka.common.utils.Utils;
import quire.broker.BatchWriter;
import quire.broker.LedJournal;
import quire.groups.limits.GroupMemory;
import quire.model.Outcome;
import quire.model.WatchedFuture;
import quire.model.entry.BatchBytes;
import quire.model.metadata.Topic;
import quire.spi.Leadership;

/**
 * A shard's partition, from when it is read until a write fails or this node stops leading it.
 *
 * <p>Each append names the offset that it must get, so none can overtake one that failed, and the partition always holds
 * a prefix of what was written. The library counts its records in positions of its own, and so never notices the copies
 * that compaction puts between them.
 *
 * <p>The scheduler's thread reads and writes; outcomes arrive on the engine thread.
 */
public final class ShardLog {
    /** The position of the state that was read. Position 0 is the library's empty state. */
    public static final long LOADED_POSITION = 1;

    /** A log is compacted at this multiple of its live records, so copying adds at most half to what is written. */
    private static final int GROWTH_FACTOR = 3;

    private static final int SLACK_BYTES = 32 << 10;
    private static final CompletableFuture<Void> DONE = WatchedFuture.completedFuture(null);

    private final BatchWriter broker;
    private final ShardReader reader;
    private final ShardIndex index;
    private final Leadership leadership;
    private final Runnable onFailure;
    private final AtomicBoolean inDoubt;
    private final long startOffset;
    private final CompletableFuture<Void> settled = new WatchedFuture<>();

    private long position = LOADED_POSITION;
    private long nextOffset;
    private long logBytes;
    /** A compaction that failed isn't tried again until the log has grown to this size. */
    private long retryAtBytes;

    /** Unwanted records go at the first chance, since a deleted tenant's are to leave the disk. 0 if there are none. */
    private long unwantedBefore;

    private boolean compacting;
    private long committedPosition = LOADED_POSITION;
    private CompletableFuture<Void> lastWrite = DONE;
    private volatile LongConsumer onCommit = _ -> {};
    private volatile boolean ended;
    private int outstanding;

    /** @param housekeeping runs reads and compaction on the scheduler's thread */
    public ShardLog(
            BatchWriter broker,
            LedJournal journal,
            Topic topic,
            int shard,
            GroupMemory memory,
            Executor housekeeping,
            AtomicBoolean inDoubt,
            Runnable onFailure) {
        this.broker = broker;
        this.reader = new ShardReader(journal, topic, shard, housekeeping);
        this.leadership = journal;
        this.onFailure = onFailure;
        this.inDoubt = inDoubt;
        // In this order: a trim follows its copy, so the end then includes the whole copy.
        this.startOffset = journal.startOffset(topic.partitionId(shard));
        this.nextOffset = journal.nextOffset(topic.partitionId(shard));
        this.index = new ShardIndex(memory, topic.birthJournal(shard), startOffset);
        // A restored shard is read from the bucket, for which no later loading should have to wait.
        this.unwantedBefore = journal.mayNeedBucket(topic.partitionId(shard), startOffset) ? nextOffset : 0;
    }

    /** It rises with each new coordinator. */
    public int epoch() {
        return leadership.epoch();
    }

    public ShardIndex index() {
        return index;
    }

    /** The journal's own time, which means the same to every later coordinator. */
    public long nowMillis() {
        return reader.journal().nowMillis();
    }

    /** A write would fail now, and have the shard loaded again. */
    public boolean isOutOfSpace() {
        return reader.journal().isOutOfSpace();
    }

    /**
     * The first step of loading. A key whose last value isn't {@code wanted} counts as deleted.
     *
     * @param serialIn reads its transaction's serial from a pending offset's value
     */
    public CompletableFuture<Void> buildIndex(BiPredicate<byte[], byte[]> wanted, ToLongFunction<byte[]> serialIn) {
        var revived = new RevivedRecords(index, serialIn);
        return reader.readAll(startOffset, nextOffset, revived::onLoss, records -> {
                    throwIfEnded();
                    index.makeRoom();
                    records.forEach(record -> indexStored(record, wanted, revived));
                    return DONE;
                })
                .thenRunAsync(
                        () -> {
                            throwIfEnded();
                            revived.dropEndedOffsets();
                        },
                        reader.executor());
    }

    private void indexStored(Record record, BiPredicate<byte[], byte[]> wanted, RevivedRecords revived) {
        byte[] key = Utils.toArray(record.key());
        byte[] value = Utils.toNullableArray(record.value());
        logBytes += record.sizeInBytes();
        if (value != null && wanted.test(key, value)) {
            revived.onValue(key, value);
            index.put(key, record.offset(), record.valueSize());
        } else {
            unwantedBefore = value != null ? nextOffset : unwantedBefore;
            revived.onTombstone(key);
            index.remove(key);
        }
    }

    /** The second step. It gives the key and value of each live record of the groups that are to be loaded. */
    public CompletableFuture<Void> replay(BiConsumer<byte[], byte[]> visitor) {
        return reader.readAt(index.liveOffsets(true), nextOffset, records -> {
            throwIfEnded();
            for (Record record : records) {
                byte[] key = Utils.toArray(record.key());
                var group = index.find(RecordKeys.groupOf(key));
                if (group != null && group.isLoaded() && index.isLive(key, record.offset())) {
                    visitor.accept(key, Utils.toArray(record.value()));
                }
            }
            return DONE;
        });
    }

    /** The listener is given each position that commits. */
    public void listen(LongConsumer listener) {
        onCommit = listener;
    }

    /**
     * Returns the position after these records, which the listener is given once they commit.
     *
     * @param sequel gives records that the library doesn't count, which must commit before it is told. It isn't asked if these are too large.
     * @param whenSettled run once they have an outcome, unless this throws
     */
    public long append(MemoryRecords records, Supplier<List<SimpleRecord>> sequel, Runnable whenSettled) {
        List<byte[]> batches = new ArrayList<>(ShardBatches.ofWrite(records));
        long endPosition = position
                + batches.stream()
                        .map(BatchBytes::new)
                        .mapToInt(BatchBytes::recordCount)
                        .sum();
        batches.addAll(ShardBatches.ofIndependent(sequel.get()));
        write(batches, () -> reportCommitted(endPosition)).whenComplete((_, _) -> whenSettled.run());
        position = endPosition;
        compactIfDue();
        return endPosition;
    }

    /** Deletes a group that the library doesn't hold. The result completes on the engine thread. */
    public CompletableFuture<Void> deleteUnloaded(String groupId) {
        return appendBesideLibrary(List.of(new SimpleRecord(nowMillis(), RecordKeys.ofWholeGroup(groupId), null)));
    }

    /** Where the next record will lie. It is above that of every committed one, also of earlier loadings. */
    public long nextOffset() {
        return nextOffset;
    }

    /** Any prefix of the records may commit. The result completes once they all have, and every earlier write too. */
    public CompletableFuture<Void> appendBesideLibrary(List<SimpleRecord> records) {
        if (ended) {
            return WatchedFuture.failedFuture(Errors.NOT_COORDINATOR.exception());
        }
        CompletableFuture<Void> committed =
                records.isEmpty() ? lastWrite : write(ShardBatches.ofIndependent(records), () -> {});
        compactIfDue();
        return committed;
    }

    /** Once the library holds no group of a deleted tenant. Its other groups are dropped, and all its records leave the disk. */
    public void forgetTenant(String tenant) {
        throwIfEnded();
        index.forgetUnloadedOf(tenant);
        unwantedBefore = nextOffset;
        compactIfDue();
    }

    /**
     * Copies the live records to the end, between other writes, and then drops all that was there before. A copy changes
     * no value, so it may stop anywhere. The trim also waits for the writes that made other records needless.
     */
    public void compactIfDue() {
        long dueBytes = unwantedBefore > 0 ? 0 : GROWTH_FACTOR * index.liveBytes() + SLACK_BYTES;
        // It copies only what is in the index, so it would destroy the groups of a tenant that was left out.
        if (compacting || !index.tenantsLeftOut().isEmpty() || logBytes <= Math.max(dueBytes, retryAtBytes)) {
            return;
        }
        compacting = true;
        long endOffset = nextOffset;
        long oldBytes = logBytes;
        lastWrite
                .thenComposeAsync(
                        _ -> reader.readAt(index.liveOffsets(false), endOffset, this::copy), reader.executor())
                .thenComposeAsync(_ -> lastWrite.thenRun(this::throwIfEnded), reader.executor())
                .thenCompose(_ -> reader.journal().trim(reader.topic(), reader.route(), endOffset))
                .whenCompleteAsync(
                        (outcome, _) -> {
                            compacting = false;
                            if (outcome == Outcome.OK && endOffset >= unwantedBefore) {
                                unwantedBefore = 0;
                            }
                            logBytes -= outcome == Outcome.OK ? oldBytes : 0;
                            retryAtBytes = outcome == Outcome.OK ? 0 : logBytes + SLACK_BYTES;
                            if (!ended) {
                                compactIfDue();
                            }
                        },
                        reader.executor());
    }

    private CompletableFuture<Void> copy(List<Record> records) {
        throwIfEnded();
        List<SimpleRecord> live = records.stream()
                .filter(record -> index.isLive(Utils.toArray(record.key()), record.offset()))
                .map(SimpleRecord::new)
                .toList();
        return live.isEmpty() ? DONE : write(ShardBatches.ofIndependent(live), () -> {});
    }

    /** The result fails unless all the batches commit. Otherwise it completes after {@code whenCommitted} has run. */
    private CompletableFuture<Void> write(List<byte[]> batches, Runnable whenCommitted) {
        begin(batches.size());
        CompletableFuture<Void> committed = new WatchedFuture<>();
        for (byte[] batch : batches) {
            boolean last = batch == batches.getLast();
            long expectedOffset = nextOffset;
            addToIndex(batch);
            broker.append(reader.topic(), reader.shard(), new BatchBytes(batch), expectedOffset, result -> {
                if (result.outcome() != Outcome.OK) {
                    inDoubt.set(true);
                    fail();
                }
                if (ended) {
                    committed.completeExceptionally(Errors.NOT_COORDINATOR.exception());
                } else if (last) {
                    inDoubt.set(false);
                    whenCommitted.run();
                    committed.complete(null);
                }
                finish();
            });
        }
        lastWrite = committed;
        return committed;
    }

    private void reportCommitted(long endPosition) {
        if (endPosition > committedPosition) {
            committedPosition = endPosition;
            onCommit.accept(endPosition);
        }
    }

    private void addToIndex(byte[] batch) {
        logBytes += batch.length;
        for (Record record :
                MemoryRecords.readableRecords(ByteBuffer.wrap(batch)).records()) {
            byte[] key = Utils.toArray(record.key());
            if (record.hasValue()) {
                index.put(key, nextOffset, record.valueSize());
            } else {
                index.remove(key);
            }
            nextOffset++;
        }
    }

    /** True if, at some time after the call, this log still held all that any coordinator had acknowledged. Any thread. */
    public CompletableFuture<Boolean> confirm() {
        return leadership.confirm().thenApply(led -> led && !ended);
    }

    /** Whether an earlier loading's failed write may commit unseen. One of this loading's commits only if none did. */
    public boolean isInDoubt() {
        return inDoubt.get();
    }

    /** Gives the shard up, to be read afresh. Any thread. */
    public void fail() {
        if (!ended) {
            ended = true;
            onFailure.run();
        }
    }

    /** Refuses further writes, and frees the index. The result completes when the earlier ones have their outcomes. */
    public synchronized CompletableFuture<Void> end() {
        ended = true;
        index.release();
        settleIfDone();
        return settled;
    }

    public void throwIfEnded() {
        if (ended) {
            throw new CancellationException("the shard has been given up");
        }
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
