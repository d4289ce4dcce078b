package quire.feature.queues;

import it.unimi.dsi.fastutil.longs.LongList;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Supplier;
import quire.feature.queues.state.OffsetMap;
import quire.model.OffsetGaps;
import quire.model.WatchedFuture;
import quire.model.entry.Aborts;
import quire.model.entry.BatchBytes;
import quire.model.metadata.Topic;
import quire.spi.PieceView;

/** Reads the messages at some offsets of an SQS queue, or as many of the first as one round may take. */
final class ReceiveRead {
    private static final int ROUND_BYTES = 2 << 20;
    private static final int MAX_READ_BYTES = 1 << 20;
    private static final int LEAST_BYTES_PER_OFFSET = 256;

    /** Messages that come again may lie far apart. */
    private static final int MAX_READS = 16;

    /** Whoever receives a message pays for it. Its leader charges for what else a read {@linkplain ReadCost costs}, beyond this much. */
    private static final int FREE_BYTES = 64 << 10;

    final List<SqsHost.Stored> messages = new ArrayList<>();

    /** Offsets that hold no message. Each is reported as far as it was seen to reach, so that the queue passes over a long one at once. */
    final List<OffsetGaps.Gap> gaps = new ArrayList<>(0);

    long wallMillis;

    private final ActiveQueue queue;
    private final QueueNode node;
    private final int bytesPerOffset;
    private final long visibleEnd;
    private LongList wanted;
    private int foundBytes;
    private int reads;

    private ReceiveRead(ActiveQueue queue, PieceView piece, LongList offsets) {
        this.queue = queue;
        this.node = queue.led.node;
        this.wanted = offsets;
        this.visibleEnd = queue.visibleEnd(piece);
        this.bytesPerOffset = Math.max(LEAST_BYTES_PER_OFFSET, ActiveQueue.bytesPerOffset(piece));
    }

    /** @param done is called on the engine, even if the read fails */
    static void start(ActiveQueue queue, PieceView piece, LongList offsets, Consumer<ReceiveRead> done) {
        var read = new ReceiveRead(queue, piece, offsets);
        read.node
                .receivesFrom(queue.route, piece, offsets.getLong(0))
                .add(queue.tenant, () -> read.readOn().whenComplete((_, _) -> done.accept(read)));
    }

    boolean hasFoundAnything() {
        return !messages.isEmpty() || !gaps.isEmpty();
    }

    private CompletableFuture<?> readOn() {
        if (wanted.isEmpty()
                || foundBytes >= ROUND_BYTES
                || ++reads > MAX_READS
                || !(node.host instanceof QueueHost host)
                || !(node.sqsHost instanceof SqsHost parser)
                || !(node.catalog().topicOfPartition(queue.route.partitionId()) instanceof Topic topic)) {
            return WatchedFuture.completedFuture(null);
        }
        LongList rising = risingOffsets();
        long first = rising.getLong(0);
        return readFrom(topic, first, bytesFor(rising))
                .thenCompose(batches -> node.abortsAmong(batches, topic, queue.route, first)
                        .thenCompose(aborts -> findIn(batches, rising, aborts, host, parser)
                                .thenApply(found -> take(found, rising, batches, aborts, host))))
                .thenCompose(end -> passOverHidden(topic, end, host))
                .thenCompose(_ -> readOn());
    }

    private CompletableFuture<List<BatchBytes>> readFrom(Topic topic, long offset, int bytes) {
        return node.read(topic, queue.route, offset, bytes)
                .thenApply(batches -> ActiveQueue.before(visibleEnd, batches));
    }

    /** Offsets are wanted in the order of their turns, and a read goes only forward. */
    private LongList risingOffsets() {
        int count = 1;
        while (count < wanted.size() && wanted.getLong(count) > wanted.getLong(count - 1)) {
            count++;
        }
        return wanted.subList(0, count);
    }

    /** Enough for those of the offsets that one read is likely to reach. */
    private int bytesFor(LongList offsets) {
        long bytes = 1;
        for (long offset : offsets) {
            long upToIt = (offset + 1 - offsets.getLong(0)) * bytesPerOffset;
            if (upToIt - bytes > FREE_BYTES + bytesPerOffset || upToIt > MAX_READ_BYTES) {
                break;
            }
            bytes = upToIt;
        }
        return (int) bytes;
    }

    private CompletableFuture<SqsHost.Found> findIn(
            List<BatchBytes> read, LongList offsets, Aborts aborts, QueueHost host, SqsHost parser) {
        long last = offsets.getLong(offsets.size() - 1);
        List<BatchBytes> batches = read.stream()
                .filter(batch -> batch.baseOffset() <= last && !isHidden(batch, aborts))
                .toList();
        if (batches.isEmpty()) {
            long end = read.isEmpty() ? visibleEnd : read.getLast().endOffset();
            return WatchedFuture.completedFuture(new SqsHost.Found(List.of(), end));
        }
        Supplier<SqsHost.Found> find =
                () -> parser.find(queue.tenant, batches, offsets, aborts, ROUND_BYTES - foundBytes);
        return parser.areQuickToParse(batches) ? WatchedFuture.completedFuture(find.get()) : node.parse(host, find);
    }

    private static boolean isHidden(BatchBytes batch, Aborts aborts) {
        return batch.isMarker() || aborts.cover(batch);
    }

    /** Returns where the read ended if that was within an aborted transaction, and it held no message. Otherwise -1. */
    private long take(SqsHost.Found found, LongList offsets, List<BatchBytes> batches, Aborts aborts, QueueHost host) {
        wallMillis = host.wallMillis();
        var used = new OffsetMap<Boolean>();
        int bytes = 0;
        for (SqsHost.Stored message : found.messages()) {
            messages.add(message);
            used.add(message.offset(), message.offset() + 1, true);
            bytes += message.content().length;
        }
        int reached = 0;
        for (; reached < offsets.size() && offsets.getLong(reached) < found.endOffset(); reached++) {
            if (used.get(offsets.getLong(reached)) == null) {
                gaps.add(new OffsetGaps.Gap(offsets.getLong(reached), offsets.getLong(reached) + 1));
            }
        }
        boolean areAllHidden = noteHidden(offsets.getLong(0), batches, aborts);
        wanted = wanted.subList(reached, wanted.size());
        foundBytes += bytes;
        long surplus = ReadCost.ofUnused(batches, used) + ReadCost.shareOf(batches, used) - bytes - FREE_BYTES;
        if (surplus > 0) {
            host.charge(queue.tenant, surplus, 0);
        }
        return areAllHidden && !batches.getLast().isMarker() ? batches.getLast().endOffset() : -1;
    }

    /** Reports the batches with which a read begins, as far as they hold no message. Returns whether that is all of them. */
    private boolean noteHidden(long from, List<BatchBytes> batches, Aborts aborts) {
        List<BatchBytes> hidden =
                batches.stream().takeWhile(batch -> isHidden(batch, aborts)).toList();
        if (!hidden.isEmpty()) {
            gaps.add(new OffsetGaps.Gap(from, hidden.getLast().endOffset()));
        }
        return !hidden.isEmpty() && hidden.size() == batches.size();
    }

    /** An aborted transaction may be long, so its end is sought with the largest read. */
    private CompletableFuture<?> passOverHidden(Topic topic, long from, QueueHost host) {
        if (from < 0 || from >= visibleEnd || !wanted.isEmpty()) {
            return WatchedFuture.completedFuture(null);
        }
        return readFrom(topic, from, MAX_READ_BYTES)
                .thenCompose(batches -> node.abortsAmong(batches, topic, queue.route, from)
                        .thenAccept(aborts -> {
                            noteHidden(from, batches, aborts);
                            host.charge(
                                    queue.tenant,
                                    ReadCost.of(batches.stream()
                                            .takeWhile(batch -> isHidden(batch, aborts))
                                            .toList()),
                                    0);
                        }));
    }
}
