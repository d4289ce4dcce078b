package quire.feature.queues;

import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import quire.feature.queues.delivery.Timestamps;
import quire.model.WatchedFuture;
import quire.model.entry.BatchBytes;
import quire.model.metadata.Topic;
import quire.spi.PieceView;

/**
 * Counts an SQS queue's delayed messages behind a backlog, where no sweep has room to go. SQS's API can't say that a count is only a
 * bound. It reads each message once at most, and the index lets it pass all that have no timestamp ahead.
 */
final class DelayCensus {
    private static final int READ_BYTES = 1 << 20;
    /** Beyond SQS's longest delay. Only a Kafka producer's can be later, and they are counted afresh by then. */
    private static final long MAX_SECONDS_AHEAD = 1024;

    private final ActiveQueue queue;
    private final QueueNode node;
    private final NavigableMap<Long, Long> countsByDueSecond = new TreeMap<>();
    private long firstCountedOffset = Long.MAX_VALUE;
    private long trueUntilSecond = Long.MAX_VALUE;
    private long readEnd;

    DelayCensus(ActiveQueue queue) {
        this.queue = queue;
        this.node = queue.led.node;
    }

    /** Of all that it has read, whether or not a sweep has seen them too. */
    long delayedCount(PieceView piece, long wallMillis) {
        forgetStale(piece, wallMillis);
        return countsByDueSecond.values().stream().mapToLong(Long::longValue).sum();
    }

    /** It has read all that lies before this offset. */
    long readEnd(PieceView piece, long wallMillis) {
        forgetStale(piece, wallMillis);
        return readEnd;
    }

    private void forgetStale(PieceView piece, long wallMillis) {
        countsByDueSecond.headMap(wallMillis / 1000, true).clear();
        if (piece.firstRetainedOffset() > firstCountedOffset || wallMillis / 1000 >= trueUntilSecond) {
            countsByDueSecond.clear();
            readEnd = 0;
        }
        if (countsByDueSecond.isEmpty()) {
            firstCountedOffset = Long.MAX_VALUE;
            trueUntilSecond = Long.MAX_VALUE;
        }
    }

    /** One more step towards an offset. It completes on the engine, even if it fails. */
    CompletableFuture<?> readOn(long end, Topic topic, QueueHost host, SqsHost parser) {
        long before = readEnd;
        long from = Math.max(readEnd, queue.deliveries.startOffset());
        return node.onEngine(node.context.partitions().findTimestamp(topic, queue.route, from, host.wallMillis() + 1))
                .thenCompose(found -> found.filter(batch -> batch.baseOffset() < end)
                        .map(batch -> read(Math.max(from, batch.baseOffset()), end, topic, host, parser))
                        .orElseGet(() -> WatchedFuture.completedFuture(noneBefore(end))))
                .thenAccept(times -> {
                    if (readEnd == before) {
                        times.forEach((offset, dueMillis) -> count(offset, dueMillis / 1000, host.wallMillis() / 1000));
                        readEnd = times.endOffset();
                    }
                });
    }

    private CompletableFuture<Timestamps> read(long from, long end, Topic topic, QueueHost host, SqsHost parser) {
        return node.read(topic, queue.route, from, READ_BYTES).thenCompose(batches -> {
            host.charge(queue.tenant, ReadCost.of(batches), 0);
            List<BatchBytes> visible = ActiveQueue.before(end, batches);
            return node.parse(
                    host, () -> visible.isEmpty() ? noneBefore(end) : parser.dueTimesOf(queue.tenant, visible, from));
        });
    }

    private static Timestamps noneBefore(long end) {
        var none = new Timestamps();
        none.reach(end);
        return none;
    }

    private void count(long offset, long dueSecond, long nowSecond) {
        if (dueSecond > nowSecond) {
            long second = Math.min(dueSecond, nowSecond + MAX_SECONDS_AHEAD);
            countsByDueSecond.merge(second, 1L, Long::sum);
            firstCountedOffset = Math.min(firstCountedOffset, offset);
            trueUntilSecond = second < dueSecond ? Math.min(trueUntilSecond, second) : trueUntilSecond;
        }
    }
}
