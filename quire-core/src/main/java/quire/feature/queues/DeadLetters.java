package quire.feature.queues;

import static quire.model.WatchedFuture.completedFuture;
import static quire.model.WatchedFuture.failedFuture;

import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import quire.feature.queues.delivery.DyingMessages;
import quire.feature.queues.delivery.QueueSettings;
import quire.feature.queues.state.Fate;
import quire.feature.queues.state.Range;
import quire.model.Headroom;
import quire.model.StepFailedException;
import quire.model.Ticks;
import quire.model.entry.BatchBytes;
import quire.model.entry.LetterRoom;
import quire.model.metadata.Quota;
import quire.model.metadata.Route;
import quire.model.metadata.Topic;
import quire.spi.PieceView;

/**
 * Finishes one queue's dying messages. Each is committed as dying, copied to the dead-letter topic, and finished only once the copy
 * has committed. So a failover can't lose a dead letter, and the {@link LetterSender} keeps it from repeating one. Without such a topic, only those that were rejected
 * are dropped, and the others are {@linkplain quire.feature.queues.delivery.ParkedMessages parked}.
 */
final class DeadLetters {
    private static final int MAX_READ_BYTES = 512 << 10;
    private static final int READ_BYTES_PER_OFFSET = 2048;
    private static final long FAILURE_REST_MILLIS = 1000;

    private final ActiveQueue queue;
    private final QueueNode node;
    private final DyingMessages messages;
    private final LetterSender sender;
    private boolean isBurying;
    private long restsUntilMillis;

    /** After a failure the next try begins further on, so that a message which can't be copied holds up no other. */
    private long fromOffset;

    /** But only after every other failure, since retention may be waiting for the first. */
    private boolean beginsFurtherOn;

    private String problem = "";

    DeadLetters(ActiveQueue queue) {
        this.queue = queue;
        this.node = queue.led.node;
        this.messages = queue.deliveries.dying();
        this.sender = new LetterSender(queue);
    }

    /** Why the last try failed, or empty. */
    String problem() {
        return problem.isEmpty()
                        && !node.mayPark()
                        && queue.deliveries.settings().deadLetterTopic().isEmpty()
                ? "messages that have had their last delivery are parked only once the upgrade is finalised"
                : problem;
    }

    boolean isBurying() {
        return isBurying;
    }

    void buryIfDue(PieceView piece) {
        // The log takes none of a tenant's entries now, but retention can free nothing until these have committed.
        if (queue.led.log().headroom() == Headroom.EXHAUSTED
                && queue.deliveries.hasChanged()
                && queue.overdue.includes(queue.committed.firstDyingOffset())) {
            queue.writer.writeNow();
        }
        if (isBurying
                || messages.count() == 0
                || queue.led.drains.holds(piece.id())
                || queue.led.letterDrains.holds(piece.id())) {
            return;
        }
        if (queue.led.nowMillis() < restsUntilMillis) {
            // A receipt can't delete a message that is in a bundle.
            if (queue.sqs == null
                    && restsUntilMillis - queue.led.nowMillis() > (problem.isEmpty() ? Ticks.MILLIS : 0)) {
                messages.bundleIfMany(queue.isShortOfRoom(), sender.endInDoubt());
            }
            queue.wakeIn(restsUntilMillis - queue.led.nowMillis());
            return;
        }
        messages.refill(queue.room() / 2);
        boolean drops = queue.deliveries.settings().deadLetterTopic().isEmpty();
        long readable = target() == null ? 0 : queue.readableFrom(piece, messages.firstLooseOffset());
        long from = beginsFurtherOn ? Math.max(readable, fromOffset) : readable;
        List<Range> inDoubt = sender.inDoubt(piece, target() instanceof Topic topic ? routeTo(topic) : null);
        List<Range> dying = inDoubt.isEmpty() ? dyingFrom(from) : inDoubt;
        List<Range> due = dying.isEmpty() && from > readable ? dyingFrom(readable) : dying;
        if (!due.isEmpty()) {
            isBurying = true;
            if (drops) {
                parkOrRevive(due);
                long restMillis = node.mayPark() ? Ticks.MILLIS : FAILURE_REST_MILLIS;
                var _ = dropRejected(due).whenComplete((_, failure) -> finish(due, failure, restMillis));
            } else {
                (node.isInBucket(piece, due.getFirst().from()) ? node.bucketReads : node.burials)
                        .add(queue.tenant, () -> copy(due).whenComplete((_, failure) -> finish(due, failure, 0)));
            }
        }
    }

    /** Those that are committed as dying, and whose burial isn't on its way into the journal. */
    private List<Range> dyingFrom(long offset) {
        return queue.committed.row().unfinished().stream()
                .filter(range -> range.fate().isDying())
                .flatMap(range -> messages.stillLoose(range, offset).stream())
                .toList();
    }

    /** A message may have had its last delivery under other settings, or under a release that had a limit by default. */
    private void parkOrRevive(List<Range> dying) {
        int limit = queue.deliveries.settings().maxDeliveries();
        Map<Boolean, List<Range>> byWhetherPastLimit = dying.stream()
                .filter(range -> range.fate() == Fate.EXHAUSTED)
                .collect(Collectors.partitioningBy(range -> range.deliveries() >= limit));
        byWhetherPastLimit
                .getOrDefault(false, List.of())
                .forEach(range -> queue.deliveries.revive(range, queue.led.nowMillis()));
        if (node.mayPark()) {
            queue.deliveries.parked().park(byWhetherPastLimit.getOrDefault(true, List.of()));
        }
    }

    /** This node may not have heard of a dead-letter topic that was just set. */
    private CompletableFuture<?> dropRejected(List<Range> dying) {
        List<Range> rejected =
                dying.stream().filter(range -> range.fate() == Fate.REJECTED).toList();
        if (rejected.isEmpty()) {
            return completedFuture(null);
        }
        return node.context.barrier().sync().thenAccept(isCurrent -> {
            if (!isCurrent) {
                throw new StepFailedException("no controller has confirmed that the group has no dead-letter topic");
            }
            if (queue.refresh() != null
                    && queue.deliveries.settings().deadLetterTopic().isEmpty()) {
                node.counters.dropped.add(bury(rejected, Long.MAX_VALUE, Fate.DROPPED));
            }
        });
    }

    /** Whether the group names a dead-letter topic that can take none of this queue's letters. */
    boolean lacksTopic() {
        return !queue.deliveries.settings().deadLetterTopic().isEmpty() && target() == null;
    }

    /** Null unless the group has a dead-letter topic that can take this queue's letters. */
    private @Nullable Topic target() {
        return node.catalog().topic(queue.deliveries.settings().deadLetterTopic()) instanceof Topic topic
                        && !topic.cleanup().compacts()
                        && topic.indexOf(queue.route.partitionId()) < 0
                ? topic
                : null;
    }

    private Route routeTo(Topic target) {
        int partition = node.catalog().topicOfPartition(queue.route.partitionId()) instanceof Topic source
                ? source.indexOf(queue.route.partitionId())
                : 0;
        return node.catalog().routeOf(target, partition % target.partitionCount());
    }

    private CompletableFuture<?> copy(List<Range> dying) {
        QueueSettings settings = queue.deliveries.settings();
        QueueHost host = node.host;
        Topic source = node.catalog().topicOfPartition(queue.route.partitionId());
        Topic target = target();

        if (target == null) {
            return failedFuture(new IllegalStateException(
                    "the dead-letter topic doesn't exist, is compacted, or is the one that the group reads"));
        }
        if (host == null || source == null || queue.hasEnded()) {
            return failedFuture(new IllegalStateException("its leader is changing"));
        }
        var postmark = new QueueHost.Postmark(
                source,
                source.indexOf(queue.route.partitionId()),
                queue.group,
                settings.hasShortNames(),
                settings.readsCommitted(),
                target,
                node.context.cluster().versions().allows(LetterRoom.FIRST_VERSION));
        long first = dying.getFirst().from();
        int bytes = READ_BYTES_PER_OFFSET
                * Math.clamp(dying.getLast().to() - first, 1, MAX_READ_BYTES / READ_BYTES_PER_OFFSET);
        return readThrough(source, first, bytes, sender.endInDoubt())
                .thenApply(batches -> {
                    host.charge(queue.tenant, ReadCost.of(batches), 0);
                    return batches;
                })
                .thenApply(this::beforeOpenTransactions)
                .thenCompose(batches -> node.abortsAmong(batches, source, queue.route, first)
                        .thenCompose(
                                aborts -> node.parse(host, () -> host.deadLettersOf(batches, dying, aborts, postmark))))
                .thenCompose(letters -> send(host, postmark, letters, dying).thenRun(() -> {
                    node.counters.deadLettered.add(bury(letters.copied(), Long.MAX_VALUE, Fate.DEAD_LETTERED));
                    bury(dying, letters.endOffset(), Fate.SKIPPED);
                    sender.finish();
                }));
    }

    /** A read may end sooner than it did when the same letters were first made. */
    private CompletableFuture<List<BatchBytes>> readThrough(Topic source, long offset, int maxBytes, long leastEnd) {
        return node.read(source, queue.route, offset, maxBytes)
                .thenCompose(batches -> batches.getLast().endOffset() >= leastEnd
                        ? completedFuture(batches)
                        : readThrough(source, batches.getLast().endOffset(), maxBytes, leastEnd)
                                .thenApply(later -> Stream.concat(batches.stream(), later.stream())
                                        .toList()));
    }

    /** Only the first does. Later ones would use up the overdraft, and free nothing. */
    private boolean holdsRetentionBack(long offset) {
        return queue.overdue.includes(offset) && offset <= messages.firstOffset();
    }

    /** A letter is part of no transaction, so it waits to say how its message's has ended. */
    private List<BatchBytes> beforeOpenTransactions(List<BatchBytes> batches) {
        long stable = node.context.partitions().stableOffset(queue.route);
        List<BatchBytes> settled = batches.stream()
                .takeWhile(batch -> !batch.isTransactional() || batch.endOffset() <= stable)
                .toList();
        if (settled.isEmpty()) {
            throw new StepFailedException("a transaction is still open");
        }
        return settled;
    }

    private CompletableFuture<Void> send(
            QueueHost host, QueueHost.Postmark postmark, QueueHost.Letters letters, List<Range> dying) {
        if (!(letters.batch() instanceof BatchBytes batch)) {
            return completedFuture(null);
        }
        host.charge(postmark.target().tenant(), 0, batch.length());
        // No others are sent before those in doubt.
        long first = sender.endInDoubt() > 0
                ? messages.firstOffset()
                : dying.getFirst().from();
        Route target = node.catalog().routeOf(postmark.target(), postmark.targetPartition());
        return sender.send(batch, dying, letters.copied(), target, holdsRetentionBack(first));
    }

    private long bury(List<Range> dying, long endOffset, Fate fate) {
        long buried = 0;
        for (Range range : dying) {
            buried += messages.bury(range.from(), Math.min(range.to(), endOffset), fate);
        }
        return buried;
    }

    private String capInWords() {
        return node.catalog().topicOfPartition(queue.route.partitionId()) instanceof Topic topic
                        && node.catalog().tenants().retentionCapMillis(topic) != Quota.UNLIMITED
                ? ", until the tenant's retention-ms expires their messages"
                : "";
    }

    private void finish(List<Range> tried, @Nullable Throwable failure, long restMillis) {
        isBurying = false;
        long debtMillis = node.host instanceof QueueHost host ? host.debtMillis(queue.tenant) : 0;
        restsUntilMillis =
                queue.led.nowMillis() + Math.max(debtMillis, failure == null ? restMillis : FAILURE_REST_MILLIS);
        if (failure == null) {
            problem = "";
        } else {
            problem = "dead letters wait%s: %s".formatted(capInWords(), QueueNode.wordsFor(failure));
            fromOffset =
                    Math.max(beginsFurtherOn ? 0 : fromOffset, tried.getFirst().from() + 1);
            beginsFurtherOn = !beginsFurtherOn;
            node.counters.deadLetterFailures.increment();
        }
        queue.stir();
    }
}
