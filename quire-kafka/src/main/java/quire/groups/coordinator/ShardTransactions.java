package quire.groups.coordinator;

import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.Record;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.apache.kafka.coordinator.common.runtime.CoordinatorRecord;
import org.apache.kafka.coordinator.group.generated.OffsetCommitKey;
import quire.feature.transactions.protocol.Decision;
import quire.groups.limits.GroupUsage;
import quire.groups.log.RecordKeys;
import quire.groups.log.ShardLog;
import quire.groups.scheduling.FairScheduler;
import quire.kafka.cluster.TopicIds;
import quire.model.WatchedFuture;
import quire.model.metadata.Catalog;
import quire.model.metadata.Topic;

/**
 * Keeps one loading's {@link PendingOffsets} and its log in step. A log holds a prefix of what was written, so a commit's offsets go
 * before the tombstones of their pending records, and an end that a failover cuts short is simply repeated.
 *
 * <p>For the scheduler's thread.
 */
final class ShardTransactions {
    private static final int OFFSETS_PER_TURN = 1000;

    /** A coordinator ends every transaction that it knows of, so asking matters only after it has lost some. */
    private static final Duration PATIENCE = Duration.ofSeconds(5);

    private final PendingOffsets pending = new PendingOffsets();
    private final ShardLog log;
    private final ShardTenants tenants;
    private final Catalog catalog;
    private final FairScheduler scheduler;
    private final Function<List<CoordinatorRecord>, CompletableFuture<Void>> libraryWrite;

    /** By producer id, the groups in which the log may hold offsets that haven't been loaded. */
    private final Map<Long, Set<String>> unread = new HashMap<>();

    /** @param libraryWrite has appended the records when it returns, unless it fails */
    ShardTransactions(
            ShardLog log,
            ShardTenants tenants,
            Catalog catalog,
            FairScheduler scheduler,
            Function<List<CoordinatorRecord>, CompletableFuture<Void>> libraryWrite) {
        this.log = log;
        this.tenants = tenants;
        this.catalog = catalog;
        this.scheduler = scheduler;
        this.libraryWrite = libraryWrite;
    }

    /** For each pending record in the first pass over the log, live or not. */
    void noteStored(byte[] key) {
        unread.computeIfAbsent(RecordKeys.producerOf(key), _ -> new HashSet<>()).add(RecordKeys.groupOf(key));
    }

    void load(byte[] key, byte[] value) {
        pending.add(PendingOffset.read(key, value));
    }

    void finishLoading() {
        unread.values().removeIf(groups -> groups.stream().noneMatch(this::isDeferred));
    }

    private boolean isDeferred(String groupId) {
        return log.index().tenantsLeftOut().contains(Topic.tenantOf(groupId))
                || (log.index().find(groupId) instanceof GroupUsage usage && !usage.isLoaded());
    }

    /** Throws an error that clients retry, unless the permit is still good. */
    CompletableFuture<Void> add(CommitPermit permit, List<CoordinatorRecord> offsets) {
        if (!pending.honours(permit) || mayHaveUnread(permit.producer().producerId())) {
            throw Errors.COORDINATOR_LOAD_IN_PROGRESS.exception();
        }
        List<SimpleRecord> records = new ArrayList<>();
        for (CoordinatorRecord record : offsets) {
            var offset = new PendingOffset(permit.producer(), permit.serial(), log.nextOffset(), record);
            records.add(offset.stored(tenants.stampFor(offset.key().group())));
            pending.add(offset);
        }
        Runnable settled = scheduler.chargeWrite(records.stream()
                .mapToInt(record -> record.key().remaining() + record.value().remaining())
                .sum());
        return log.appendBesideLibrary(records).whenComplete((_, _) -> settled.run());
    }

    private boolean mayHaveUnread(long producerId) {
        return unread.getOrDefault(producerId, Set.of()).stream().anyMatch(this::isDeferred);
    }

    /** Gives true once no coordinator of this shard will find the transaction open. If false, it must be asked again. */
    CompletableFuture<Boolean> end(Decision decision) {
        pending.close(decision);
        List<PendingOffset> own = pending.of(decision).limit(OFFSETS_PER_TURN).toList();
        List<PendingOffset> committed = own.stream()
                .filter(offset -> decision.commits()
                        && TopicIds.find(catalog, null, offset.value().topicId()) != null)
                .toList();
        if (!committed.isEmpty()) {
            long before = log.nextOffset();
            var _ = libraryWrite.apply(
                    committed.stream().map(PendingOffset::record).toList());
            if (log.nextOffset() < before + committed.size()) {
                return WatchedFuture.completedFuture(false);
            }
        }
        Stream<PendingOffset> overtaken = committed.stream()
                .flatMap(winner -> pending.of(winner.key()).filter(rival -> rival.order() < winner.order()));
        CompletableFuture<Void> written = log.appendBesideLibrary(
                pending.remove(Stream.concat(overtaken, own.stream()).toList()));
        boolean isAll = pending.of(decision).findAny().isEmpty() && !mayHaveUnread(decision.producerId());
        return own.isEmpty() && isAll ? written.thenCompose(_ -> log.confirm()) : written.thenApply(_ -> isAll);
    }

    Stream<String> groupIds() {
        return pending.all().map(offset -> offset.key().group()).distinct();
    }

    boolean hasAnyIn(String groupId) {
        return pending.ofGroup(groupId).findAny().isPresent();
    }

    Set<TopicPartition> unstableIn(String groupId) {
        return pending.ofGroup(groupId)
                .map(offset ->
                        new TopicPartition(offset.key().topic(), offset.key().partition()))
                .collect(Collectors.toSet());
    }

    /** The tombstones that must follow a write in which a client commits or deletes a group's offsets, or deletes the group. */
    List<SimpleRecord> overtakenBy(MemoryRecords write, GroupTurn turn) {
        if (!hasAnyIn(turn.groupId())) {
            return List.of();
        }
        if (turn.isDeletingGroup()) {
            return pending.remove(pending.ofGroup(turn.groupId()).toList());
        }
        List<SimpleRecord> tombstones = new ArrayList<>();
        for (Record record : write.records()) {
            if (RecordFormat.readKey(record.key()) instanceof OffsetCommitKey partition) {
                tombstones.addAll(pending.remove(pending.of(partition).toList()));
            }
        }
        return tombstones;
    }

    /** What the library's expiry may remove. An offset that a transaction would replace must be there if that aborts, and so must its group. */
    List<CoordinatorRecord> withoutPending(List<CoordinatorRecord> expired) {
        return expired.stream()
                .filter(tombstone -> tombstone.key() instanceof OffsetCommitKey partition
                        ? pending.of(partition).findAny().isEmpty()
                        : !hasAnyIn(RecordKeys.groupOf(RecordFormat.keyOf(tombstone))))
                .toList();
    }

    void forgetTenant(String tenant) {
        var _ = log.appendBesideLibrary(pending.remove(pending.all()
                .filter(offset -> Topic.tenantOf(offset.key().group()).equals(tenant))
                .toList()));
    }

    List<PendingOffsets.Transaction> takeOverdue() {
        return pending.takeSilentFor(PATIENCE);
    }
}
