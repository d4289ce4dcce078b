package quire.feature.usage;

import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.Collection;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Supplier;
import quire.model.Outcome;
import quire.model.Ticks;
import quire.model.WatchedFuture;
import quire.model.codec.ByteReader;
import quire.model.codec.ByteWriter;
import quire.model.entry.BatchBytes;
import quire.model.metadata.Catalog;
import quire.model.metadata.JournalRow;
import quire.model.metadata.Member;
import quire.model.metadata.Topic;
import quire.spi.NodeContext;
import quire.spi.PeerCalls;

/**
 * Writes journals' older hours to an ordinary topic, which has retention, tiering and backups like any other. Each message is a
 * {@link LedgerExtract} of the tenants that belong in its partition, and may be there more than once. {@link HourlyBills} reads them.
 */
public final class UsageArchive {

    public static final int PARTITIONS = 64;
    public static final Duration RETENTION = Duration.ofDays(400);

    /** So many go together, so that a tenant's name is written once a day. */
    static final int HOURS_AT_ONCE = 24;

    private static final int RETRY_TICKS = 5 * Ticks.PER_SECOND;

    private final NodeContext node;
    private final UsageHost host;

    /** A node's journals take turns, so it has one small batch under way at most. */
    private CompletableFuture<?> last = WatchedFuture.completedFuture(null);

    UsageArchive(NodeContext node, UsageHost host) {
        this.node = node;
        this.host = host;
    }

    public static int partitionOf(String tenant) {
        return Math.floorMod(tenant.hashCode(), PARTITIONS);
    }

    boolean isBusy() {
        return !last.isDone();
    }

    /** Completes on the engine thread, once the topic has the extract's first hours. Not while it {@link #isBusy}. */
    CompletableFuture<?> addFirstHoursOf(LedgerExtract ledger) {
        List<LedgerHour> hours = ledger.hours().subList(0, HOURS_AT_ONCE);
        long endMillis = (hours.stream().mapToInt(LedgerHour::hour).max().orElseThrow() + 1L) * LedgerHour.MILLIS;
        var day = new LedgerExtract(ledger.journal(), ledger.firstSerial(), ledger.balances(), hours);
        last = beside(day::activeBalancesByPartition)
                .thenCompose(byPartition -> inTurn(
                        byPartition.entrySet(),
                        each -> beside(() -> encode(day.restrictedTo(each.getValue()), endMillis))
                                .thenCompose(batches -> inTurn(batches, batch -> send(each.getKey(), batch)))));
        return last;
    }

    private List<BatchBytes> encode(LedgerExtract extract, long timestamp) {
        return extract.inParts().stream()
                .map(part -> host.batchOf(
                        new ByteWriter().struct(part, LedgerExtract::write).toArray(), timestamp))
                .toList();
    }

    /** @throws MalformedException if somebody else has written the message */
    public static LedgerExtract decode(ByteBuffer value) {
        return new ByteReader(value).struct(LedgerExtract::read);
    }

    private <T> CompletableFuture<T> beside(Supplier<T> work) {
        return WatchedFuture.supplyAsync(work, node.maintenance()).thenApplyAsync(done -> done, node.engine());
    }

    private static <T> CompletableFuture<Void> inTurn(Collection<T> items, Function<T, CompletableFuture<Void>> step) {
        CompletableFuture<Void> chain = WatchedFuture.completedFuture(null);
        for (T item : items) {
            chain = chain.thenCompose(_ -> step.apply(item));
        }
        return chain;
    }

    private CompletableFuture<Void> send(int partition, BatchBytes batch) {
        return node.calls()
                .ask(
                        () -> leaderOf(partition),
                        id -> new UsageMessage.ArchiveHours(id, partition, batch),
                        UsageMessage.HoursArchived.class,
                        new PeerCalls.Patience(PeerCalls.Patience.NEVER, RETRY_TICKS))
                .thenRun(() -> {});
    }

    private int leaderOf(int partition) {
        Catalog catalog = node.cluster().catalog();
        if (catalog.topic(Topic.USAGE) instanceof Topic topic && partition < topic.partitionCount()) {
            return new LeaderCalls(node)
                    .leaderOf(catalog.routeOf(topic, partition).journal());
        }
        host.createArchive();
        return JournalRow.NOBODY;
    }

    /** The batch is copied, since appending stamps it, and a sender on this node may send it again. */
    void receive(Member from, UsageMessage.ArchiveHours request) {
        if (node.cluster().catalog().topic(Topic.USAGE) instanceof Topic topic
                && request.partition() < topic.partitionCount()) {
            var _ = node.partitions()
                    .append(
                            topic,
                            request.partition(),
                            new BatchBytes(request.batch().array().clone()),
                            false)
                    .thenAccept(outcome -> {
                        if (outcome == Outcome.OK) {
                            node.network().reply(from, new UsageMessage.HoursArchived(request.id()));
                        }
                    });
        }
    }
}
