package quire.feature.queues;

import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import quire.model.StepFailedException;
import quire.model.WatchedFuture;
import quire.model.entry.Aborts;
import quire.model.entry.BatchBytes;
import quire.model.metadata.Catalog;
import quire.model.metadata.Route;
import quire.model.metadata.Topic;
import quire.spi.HeapRoom;
import quire.spi.NodeContext;
import quire.spi.PieceView;

/** What all of a node's queues share. */
final class QueueNode {
    final NodeContext context;
    final WorkerIsolation isolation;
    final UnenrolledGroups unenrolled;
    final BatchNumbers numbers;
    final QueueCounters counters = new QueueCounters();
    final LocalMoves localMoves = new LocalMoves();

    // Apart, so that a dead-letter topic, a bucket or a disk which doesn't answer holds up nothing else.
    final Errands sweeps = new Errands();
    final Errands burials = new Errands();
    final Errands bucketReads = new Errands();
    private final Errands diskReceives = new Errands();
    private final Errands freshReceives = new Errands();

    /** From the first moment of a clean stop, no message is lent, and every lock is kept in its journal. */
    boolean isStopping;

    volatile @Nullable QueueHost host;
    volatile @Nullable SqsHost sqsHost;

    QueueNode(NodeContext context, WorkerIsolation isolation) {
        this.isolation = isolation;
        this.context = context;
        this.numbers = new BatchNumbers(context);
        this.unenrolled = new UnenrolledGroups(context);
    }

    Catalog catalog() {
        return context.cluster().catalog();
    }

    /** Whether every node knows parked bundles. Until then their messages stay dying. */
    boolean mayPark() {
        return context.cluster().versions().allows(3);
    }

    /** A leader of an earlier release would never deliver an SQS queue's bundled messages. */
    boolean mayBundleForSqs() {
        return context.cluster().versions().allows(4);
    }

    /** Of the queues in all its replicas. */
    long weight() {
        return context.parts(JournalQueues.class).stream()
                .mapToLong(JournalQueues::weight)
                .sum();
    }

    double heapFullness(HeapRoom.Use use, int journal) {
        return context.service(HeapRoom.class).fullness(use, journal);
    }

    Stream<LedQueues> allLedQueues() {
        return context.parts(JournalQueues.class).stream().flatMap(part -> Stream.ofNullable(part.led()));
    }

    /** Null unless this node leads the journal. */
    @Nullable
    LedQueues ledQueuesOf(int journal) {
        return context.part(journal, JournalQueues.class) instanceof JournalQueues part ? part.led() : null;
    }

    int leaderOf(int journal) {
        return context.cluster().topology().leaderOf(journal);
    }

    /** Reads at least one batch as Fetch does. It completes on the engine, even if it fails. The caller charges the tenant. */
    CompletableFuture<List<BatchBytes>> read(Topic topic, Route route, long offset, int maxBytes) {
        return onEngine(context.partitions().read(topic, route, offset, maxBytes))
                .thenApply(batches -> {
                    if (batches.isEmpty()) {
                        throw new StepFailedException("offset " + offset + " has just been removed");
                    }
                    return batches;
                });
    }

    /** The aborted transactions among some batches that have just been read. It completes like a read. */
    CompletableFuture<Aborts> abortsAmong(List<BatchBytes> batches, Topic topic, Route route, long from) {
        List<BatchBytes> transactional =
                batches.stream().filter(BatchBytes::isTransactional).toList();
        return transactional.isEmpty()
                ? WatchedFuture.completedFuture(Aborts.NONE)
                : onEngine(context.partitions().findAborts(topic, route, transactional, from));
    }

    /** Runs it beside the engine, and completes like a read. */
    <T> CompletableFuture<T> parse(QueueHost frontEnd, Supplier<T> parser) {
        return onEngine(WatchedFuture.supplyAsync(parser, frontEnd.parser()));
    }

    <T> CompletableFuture<T> onEngine(CompletableFuture<T> elsewhere) {
        return elsewhere.whenCompleteAsync((_, _) -> {}, context.engine());
    }

    /** Whether a read of the offset may have to wait for the bucket. */
    boolean isInBucket(PieceView piece, long offset) {
        return context.bucketHost() != null && offset < piece.localStart();
    }

    /** The line for an SQS receive that reads from this offset on. */
    Errands receivesFrom(Route route, PieceView piece, long offset) {
        if (context.partitions().isFresh(route, offset)) {
            return freshReceives;
        }
        return isInBucket(piece, offset) ? bucketReads : diskReceives;
    }

    static String wordsFor(Throwable failure) {
        Throwable cause = failure instanceof CompletionException && failure.getCause() instanceof Throwable inner
                ? inner
                : failure;
        return Objects.requireNonNullElseGet(cause.getMessage(), cause::toString);
    }
}
