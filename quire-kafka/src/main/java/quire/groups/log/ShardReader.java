package quire.groups.log;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Function;
import java.util.function.LongUnaryOperator;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.Record;
import quire.broker.LedJournal;
import quire.model.StepFailedException;
import quire.model.WatchedFuture;
import quire.model.entry.CommittedBatch;
import quire.model.metadata.Route;
import quire.model.metadata.Topic;

/**
 * Reads a shard's partition a piece at a time, each once the last has been dealt with. A read fails if the data is
 * damaged, or is trimmed meanwhile by a compaction that an earlier coordinator began.
 */
record ShardReader(LedJournal journal, Topic topic, int shard, Executor executor) {
    /** A few milliseconds of the coordinator's thread. */
    private static final int PIECE_BYTES = 256 << 10;

    interface Visitor extends Function<List<Record>, CompletableFuture<?>> {}

    /** @param atLoss run between two visits, wherever an operator has given up damaged records */
    CompletableFuture<Void> readAll(long startOffset, long endOffset, Runnable atLoss, Visitor visitor) {
        return readFrom(startOffset, endOffset, LongUnaryOperator.identity(), atLoss, visitor);
    }

    /** Visits the records at these sorted offsets, and may visit others between them. */
    CompletableFuture<Void> readAt(long[] offsets, long endOffset, Visitor visitor) {
        LongUnaryOperator nextWanted = offset -> {
            int found = Arrays.binarySearch(offsets, offset);
            int next = found < 0 ? -found - 1 : found;
            return next < offsets.length ? offsets[next] : endOffset;
        };
        return readFrom(0, endOffset, nextWanted, () -> {}, visitor);
    }

    private CompletableFuture<Void> readFrom(
            long from, long endOffset, LongUnaryOperator nextWanted, Runnable atLoss, Visitor visitor) {
        long offset = nextWanted.applyAsLong(from);
        if (offset >= endOffset) {
            return WatchedFuture.completedFuture(null);
        }
        // Commits wait for a loading, and the pace of backlogs is at its lowest just after a failover.
        return journal.readForWrite(topic, route(), offset, PIECE_BYTES)
                .thenComposeAsync(
                        read -> {
                            List<CommittedBatch> batches = untilNextLoss(read);
                            List<Record> records = recordsOf(batches, offset, endOffset);
                            if (isLoss(batches.getFirst())) {
                                atLoss.run();
                            }
                            long next = batches.getLast().endOffset();
                            return visitor.apply(records)
                                    .thenCompose(_ -> readFrom(next, endOffset, nextWanted, atLoss, visitor));
                        },
                        executor);
    }

    /** A shard's only markers are placeholders. */
    private static boolean isLoss(CommittedBatch batch) {
        return batch.bytes().isMarker();
    }

    /** Any losses at the start, and the intact batches that follow them. */
    private static List<CommittedBatch> untilNextLoss(List<CommittedBatch> batches) {
        long lost = batches.stream().takeWhile(ShardReader::isLoss).count();
        long intact =
                batches.stream().skip(lost).takeWhile(batch -> !isLoss(batch)).count();
        return batches.subList(0, (int) (lost + intact));
    }

    private static List<Record> recordsOf(List<CommittedBatch> batches, long from, long endOffset) {
        if (batches.isEmpty()) {
            throw new StepFailedException("offset " + from + " is no longer retained");
        }
        List<Record> records = new ArrayList<>();
        long offset = from;
        for (CommittedBatch batch : batches) {
            if (batch.bytes().baseOffset() > offset) {
                throw new StepFailedException("offset " + offset + " is missing");
            }
            if (offset < endOffset && !isLoss(batch)) {
                MemoryRecords.readableRecords(ByteBuffer.wrap(batch.bytes().array()))
                        .records()
                        .forEach(records::add);
            }
            offset = batch.endOffset();
        }
        return records;
    }

    /** Shards never move between journals. */
    Route route() {
        return Route.first(topic.partitionId(shard), topic.birthJournal(shard));
    }
}
