package quire.groups;

import java.nio.ByteBuffer;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import org.apache.kafka.common.record.internal.MemoryRecords;
import quire.broker.LedJournal;
import quire.model.Batches;
import quire.model.CommittedBatch;
import quire.model.Topic;

/** Reads a shard's partition from its start to its high watermark, keeping the last value of each key. */
final class ShardReader {
    private static final int READ_BYTES = 1 << 20;

    /** @param logBytes the size of the batches that had to be read */
    record Contents(LiveRecords live, long nextOffset, long logBytes) {}

    private final LedJournal journal;
    private final Topic topic;
    private final int shard;
    private final Executor executor;
    private final LiveRecords live = new LiveRecords();
    private final long endOffset;
    private long offset;
    private long logBytes;

    private ShardReader(LedJournal journal, Topic topic, int shard, Executor executor) {
        this.journal = journal;
        this.topic = topic;
        this.shard = shard;
        this.executor = executor;
        // In this order: a trim follows its copy, so the end then includes the whole copy.
        this.offset = journal.startOffset(topic.partitionId(shard));
        this.endOffset = journal.nextOffset(topic.partitionId(shard));
    }

    /** Fails if the data is damaged, or is trimmed meanwhile by a compaction that an earlier coordinator began. */
    static CompletableFuture<Contents> read(LedJournal journal, Topic topic, int shard, Executor executor) {
        return new ShardReader(journal, topic, shard, executor).readRest();
    }

    private CompletableFuture<Contents> readRest() {
        if (offset >= endOffset) {
            return CompletableFuture.completedFuture(new Contents(live, offset, logBytes));
        }
        return journal.read(topic, shard, offset, READ_BYTES)
                .thenComposeAsync(
                        batches -> {
                            fold(batches);
                            return readRest();
                        },
                        executor);
    }

    private void fold(List<CommittedBatch> batches) {
        if (batches.isEmpty()) {
            throw new IllegalStateException("offset " + offset + " is no longer retained");
        }
        for (CommittedBatch batch : batches) {
            if (Batches.baseOffset(batch.bytes()) > offset) {
                throw new IllegalStateException("offset " + offset + " is missing");
            }
            live.apply(MemoryRecords.readableRecords(ByteBuffer.wrap(batch.bytes())));
            logBytes += batch.bytes().length;
            offset = batch.endOffset();
        }
    }
}
