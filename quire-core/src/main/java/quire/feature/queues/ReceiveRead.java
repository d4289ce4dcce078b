package quire.feature.queues;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongList;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Supplier;
import quire.model.StepFailedException;
import quire.model.WatchedFuture;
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

    /** Whoever receives a message pays for it. Its leader charges for the rest of a read, beyond this much. */
    private static final int FREE_BYTES = 64 << 10;

    final List<SqsHost.Stored> messages = new ArrayList<>();

    /** Those that hold no message. */
    final LongList emptyOffsets = new LongArrayList(0);

    long wallMillis;

    private final ActiveQueue queue;
    private final QueueNode node;
    private final int bytesPerOffset;
    private LongList wanted;
    private int foundBytes;
    private int reads;

    private ReceiveRead(ActiveQueue queue, PieceView piece, LongList offsets) {
        this.queue = queue;
        this.node = queue.led.node;
        this.wanted = offsets;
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
        return !messages.isEmpty() || !emptyOffsets.isEmpty();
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
        long first = wanted.getLong(0);
        return node.onEngine(node.context.partitions().read(topic, queue.route, first, bytesFrom(first)))
                .thenCompose(
                        batches -> findIn(batches, topic, host, parser).thenAccept(found -> take(found, batches, host)))
                .thenCompose(_ -> readOn());
    }

    /** Enough for those of the wanted offsets that one read is likely to reach. */
    private int bytesFrom(long first) {
        long bytes = 1;
        for (long offset : wanted) {
            long upToIt = (offset + 1 - first) * bytesPerOffset;
            if (upToIt - bytes > FREE_BYTES + bytesPerOffset || upToIt > MAX_READ_BYTES) {
                break;
            }
            bytes = upToIt;
        }
        return (int) bytes;
    }

    private CompletableFuture<SqsHost.Found> findIn(
            List<BatchBytes> read, Topic topic, QueueHost host, SqsHost parser) {
        long last = wanted.getLong(wanted.size() - 1);
        if (read.isEmpty()) {
            throw new StepFailedException("offset " + wanted.getLong(0) + " has just been removed");
        }
        // Later ones may belong to an open transaction.
        List<BatchBytes> batches =
                read.stream().takeWhile(batch -> batch.baseOffset() <= last).toList();
        if (batches.isEmpty()) {
            return WatchedFuture.completedFuture(new SqsHost.Found(List.of(), last + 1));
        }
        return node.abortsAmong(batches, topic, queue.route, wanted.getLong(0)).thenCompose(aborts -> {
            Supplier<SqsHost.Found> find =
                    () -> parser.find(queue.tenant, batches, wanted, aborts, ROUND_BYTES - foundBytes);
            return parser.areQuickToParse(batches) ? WatchedFuture.completedFuture(find.get()) : node.parse(host, find);
        });
    }

    private void take(SqsHost.Found found, List<BatchBytes> batches, QueueHost host) {
        wallMillis = host.wallMillis();
        int reached = 0;
        int next = 0;
        int bytes = 0;
        for (; reached < wanted.size() && wanted.getLong(reached) < found.endOffset(); reached++) {
            if (next < found.messages().size() && found.messages().get(next).offset() == wanted.getLong(reached)) {
                messages.add(found.messages().get(next++));
                bytes += messages.getLast().content().length;
            } else {
                emptyOffsets.add(wanted.getLong(reached));
            }
        }
        wanted = wanted.subList(reached, wanted.size());
        foundBytes += bytes;
        long surplus = batches.stream().mapToLong(BatchBytes::length).sum() - bytes - FREE_BYTES;
        if (surplus > 0) {
            host.charge(queue.tenant, surplus, 0);
        }
    }
}
