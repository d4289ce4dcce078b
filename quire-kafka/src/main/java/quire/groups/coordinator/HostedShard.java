package quire.groups.coordinator;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.function.Supplier;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.message.ListGroupsRequestData;
import org.apache.kafka.common.message.ListGroupsResponseData.ListedGroup;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.coordinator.common.runtime.CoordinatorRecord;
import org.apache.kafka.coordinator.common.runtime.CoordinatorResult;
import org.apache.kafka.coordinator.group.Group;
import org.apache.kafka.coordinator.group.GroupCoordinatorServices;
import org.apache.kafka.coordinator.group.GroupCoordinatorShard;
import org.apache.kafka.coordinator.group.GroupMetadataManager;
import org.jspecify.annotations.Nullable;
import quire.feature.transactions.coordinator.TransactionDesk;
import quire.feature.transactions.protocol.Decision;
import quire.groups.limits.Admission;
import quire.groups.limits.GroupMemory;
import quire.groups.limits.GroupUsage;
import quire.groups.log.ShardLog;
import quire.groups.scheduling.FairScheduler;
import quire.groups.scheduling.GroupTimers;
import quire.groups.scheduling.GroupWork;
import quire.kafka.Caller;
import quire.model.WatchedFuture;
import quire.model.metadata.Catalog;
import quire.model.metadata.Tenant;
import quire.model.metadata.Topic;

/**
 * One loading of a shard. Whatever the library does to one of its groups passes through here, so that it runs in that
 * tenant's turn and the group is measured afterwards. For the scheduler's thread, unless stated.
 */
final class HostedShard implements GroupWork {
    /** The library's scans of a whole shard wait for their commits, which loading must not. It is no tenant's name. */
    static final String EXPIRY_LANE = ".expiry";

    final TopicPartition partition;
    final ShardLog log;
    final ShardTenants tenants;
    final ShardTransactions transactions;
    final ShardDeletions deletions;
    final GroupTimers timers;
    final PatternTasks patterns;
    final LostQueues lostQueues = new LostQueues();
    final QueueChanges queueChanges = new QueueChanges();

    private final long loadedNanos = System.nanoTime();
    private final boolean wasUnwritten;
    private final EmbeddedGroupCoordinator library;
    private final FairScheduler scheduler;
    private final GroupMemory memory;
    private final Catalog catalog;
    private final CompletableFuture<Void> activated = new WatchedFuture<>();
    private @Nullable GroupCoordinatorShard state;
    private @Nullable GroupMetadataManager groups;
    private @Nullable OffsetLeases leases;
    private @Nullable GroupTurn turn;
    private volatile boolean closed;
    private volatile boolean isOpen;
    private volatile @Nullable Runnable putOffLoading;

    HostedShard(
            int number,
            ShardLog log,
            EmbeddedGroupCoordinator library,
            GroupMemory memory,
            Catalog catalog,
            OffsetRemovals removals) {
        this.partition = new TopicPartition(Topic.GROUPS, number);
        this.log = log;
        this.wasUnwritten = log.nextOffset() == 0;
        this.library = library;
        this.scheduler = library.scheduler();
        this.memory = memory;
        this.catalog = catalog;
        this.deletions = new ShardDeletions(this, activated, scheduler, removals);
        this.tenants = new ShardTenants(catalog.tenants(), deletions::evict, scheduler.housekeeping());
        this.transactions = new ShardTransactions(
                log, tenants, catalog, scheduler, offsets -> write(null, () -> new CoordinatorResult<>(offsets)));
        this.timers = new GroupTimers(library.timer(), log::nowMillis, log.index()::charge, this, this::groupOfTimer);
        this.patterns = new PatternTasks(this, library.matcher(), catalog);
    }

    void attach(GroupCoordinatorShard built) {
        state = built;
        groups = GroupCoordinatorServices.groupsOf(built);
        leases = new OffsetLeases(GroupCoordinatorServices.offsetsOf(built));
    }

    /** Once every record has been replayed. A group that has only pending offsets exists too. */
    void finishReplay() {
        transactions.finishLoading();
        transactions
                .groupIds()
                .forEach(groupId -> GroupCoordinatorServices.ensureGroup(Objects.requireNonNull(groups), groupId));
    }

    /** Once the library has finished loading. */
    void activate() {
        log.index().groupIds(true).forEach(groupId -> measure(groupId, true));
        isOpen = true;

        activated.complete(null);
        log.compactIfDue();
    }

    /** Takes requests from now on. The loading must end within one task, and is run before the first of them. Any thread. */
    void activateAheadOf(Runnable loading) {
        putOffLoading = loading;
        isOpen = true;
        scheduler.housekeeping().execute(this::loadIfPutOff);
    }

    /** Any thread. */
    boolean isLoaded() {
        return activated.isDone();
    }

    void whenActive(Runnable task) {
        activated.thenRun(task);
    }

    private void loadIfPutOff() {
        if (putOffLoading instanceof Runnable loading && !closed) {
            putOffLoading = null;
            loading.run();
        }
    }

    /** Any thread. */
    boolean isActive() {
        return isOpen && !closed;
    }

    /** Before this loading another node may have taken some, unless nobody had ever written to the shard. */
    boolean hasSeenAllCommitsSince(long nanos) {
        return wasUnwritten || loadedNanos - nanos < 0;
    }

    /** Null between the turns of requests. */
    @Nullable
    GroupTurn turn() {
        return turn;
    }

    /**
     * Any thread. One tenant's questions are put in the order given.
     *
     * @param refusable if too many such are waiting. A commit must not be: it would be repeated after later ones.
     */
    <T> CompletableFuture<T> ask(
            Caller caller, String groupId, boolean refusable, Function<GroupTurn, CompletableFuture<T>> question) {
        return inTurnOf(Topic.tenantOf(groupId), refusable, () -> {
            if (!tenants.admit(caller, groupId)) {
                throw Errors.COORDINATOR_LOAD_IN_PROGRESS.exception();
            }
            if (log.index().tenantsLeftOut().contains(Topic.tenantOf(groupId))) {
                throw new GroupDeferredException();
            }
            GroupTurn started = new GroupTurn(this, library, caller, groupId);
            turn = started;
            try {
                return question.apply(started);
            } finally {
                scheduler.runEvents();
                turn = null;
                settle(groupId, started.hasJoined());
            }
        });
    }

    /** False if the caller has no group here, nor has had one since the loading. Any thread. */
    boolean mayHoldGroupsOf(Caller caller) {
        return caller.isUnrestricted() || (caller.tenant() instanceof String tenant && tenants.holds(tenant));
    }

    /** Any thread. A group that isn't loaded is listed whatever the filters, since it may match them. */
    CompletableFuture<List<ListedGroup>> list(Caller caller, ListGroupsRequestData request) {
        return list(caller, request, (listed, _) -> listed);
    }

    /** Any thread. */
    CompletableFuture<List<GroupSummary>> summarise(Caller caller) {
        return list(
                caller,
                new ListGroupsRequestData(),
                (listed, committed) -> GroupSummary.of(
                        listed, group(listed.groupId()), Objects.requireNonNull(state), committed, catalog));
    }

    private <T> CompletableFuture<List<T>> list(
            Caller caller, ListGroupsRequestData request, BiFunction<ListedGroup, Long, T> describe) {
        return inTurnOf(
                Objects.requireNonNullElse(caller.tenant(), Tenant.OPERATOR),
                true,
                () -> library.runtime().scheduleReadOperation("list-groups", partition, (shard, committed) -> {
                    if (log.index().tenantsLeftOut().stream().anyMatch(tenant -> caller.mayName(tenant + "."))) {
                        throw Errors.COORDINATOR_LOAD_IN_PROGRESS.exception();
                    }
                    var listed =
                            new ArrayList<>(shard.listGroups(request.statesFilter(), request.typesFilter(), committed));
                    for (String groupId : log.index().groupIds(false)) {
                        listed.add(new ListedGroup().setGroupId(groupId).setGroupState("Unknown"));
                    }
                    listed.removeIf(group ->
                            !caller.mayName(group.groupId()) || tenants.holdsDeleted(Topic.tenantOf(group.groupId())));
                    return listed.stream()
                            .map(group -> describe.apply(group, committed))
                            .toList();
                }));
    }

    /** Any thread. See {@link ShardTransactions#end}. */
    CompletableFuture<Boolean> endTransaction(String transactionalId, Decision decision) {
        return inTurnOf(Topic.tenantOf(transactionalId), false, () -> {
            CompletableFuture<Boolean> ended =
                    log.isOutOfSpace() ? WatchedFuture.completedFuture(false) : transactions.end(decision);
            settle(null, false);
            return ended;
        });
    }

    void askAboutOverdueTransactions(TransactionDesk desk) {
        for (PendingOffsets.Transaction open : transactions.takeOverdue()) {
            var _ = desk.askDecision(open.producer, open.serial)
                    .thenCompose(decision -> decision.equals(Decision.NONE) || !isActive()
                            ? WatchedFuture.completedFuture(false)
                            : endTransaction(open.producer.transactionalId(), decision));
        }
    }

    /** For the library's writes. Those of its upkeep, such as expiry, leave transactions' offsets alone. */
    long append(MemoryRecords records, Runnable whenSettled) {
        return log.append(
                records, () -> turn == null ? List.of() : transactions.overtakenBy(records, turn), whenSettled);
    }

    private <T> CompletableFuture<T> inTurnOf(String tenant, boolean refusable, Supplier<CompletableFuture<T>> task) {
        CompletableFuture<CompletableFuture<T>> started = new WatchedFuture<>();
        Runnable start = () -> {
            try {
                loadIfPutOff();
                started.complete(closed ? Futures.refuse(Errors.NOT_COORDINATOR) : task.get());
            } catch (RuntimeException e) {
                started.completeExceptionally(e);
            }
        };
        boolean queued = refusable ? scheduler.trySubmit(tenant, start) : scheduler.submit(tenant, start);
        return queued ? started.thenCompose(answer -> answer) : Futures.refuse(Errors.COORDINATOR_LOAD_IN_PROGRESS);
    }

    @Override
    public void write(
            @Nullable String groupId,
            Supplier<CoordinatorResult<Void, CoordinatorRecord>> operation,
            Runnable onFailure) {
        scheduler
                .laneOf(groupId == null ? EXPIRY_LANE : Topic.tenantOf(groupId))
                .execute(() -> write(groupId, operation).exceptionally(_ -> {
                    onFailure.run();
                    return null;
                }));
    }

    @Override
    public List<CoordinatorRecord> vetExpiry(List<CoordinatorRecord> tombstones) {
        GroupCoordinatorServices.forgetDeadTables(Objects.requireNonNull(groups));
        return transactions.withoutPending(tombstones);
    }

    CompletableFuture<Void> write(
            @Nullable String groupId, Supplier<CoordinatorResult<Void, CoordinatorRecord>> operation) {
        if (closed) {
            return WatchedFuture.completedFuture(null);
        }
        var written = library.runtime().scheduleWriteOperation("upkeep", partition, _ -> operation.get());
        scheduler.runEvents();
        settle(groupId, false);
        return written;
    }

    Admission admission(String groupId) {
        return new Admission(memory, catalog, Objects.requireNonNull(state), groupId, group(groupId));
    }

    GroupCoordinatorShard state() {
        return Objects.requireNonNull(state);
    }

    OffsetLeases leases() {
        return Objects.requireNonNull(leases);
    }

    private void settle(@Nullable String groupId, boolean joined) {
        if (groupId != null) {
            measure(groupId, joined);
        }
        log.index().takeEmptied().forEach(emptied -> measure(emptied, false));
    }

    void measure(String groupId, boolean joined) {
        Group group = group(groupId);

        if (group == null || group.isEmpty()) {
            patterns.abandon(groupId);
        }
        GroupUsage usage =
                group == null ? log.index().find(groupId) : log.index().open(groupId);
        if (usage != null && usage.isLoaded()) {
            usage.measure(group, joined);
            if (group == null) {
                log.index().closeIfEmpty(groupId);
            }
        }
    }

    @Nullable
    Group group(String groupId) {
        return Objects.requireNonNull(groups).maybeGroup(groupId, Long.MAX_VALUE);
    }

    private @Nullable String groupOfTimer(String key) {
        return turn != null ? turn.groupId() : GroupTimers.groupNamedIn(key, id -> group(id) != null);
    }

    /** The result completes when no append of this loading is outstanding. */
    CompletableFuture<Void> close() {
        closed = true;
        activated.cancel(false);
        timers.close();
        CompletableFuture<Void> settled = log.end();
        library.unload(this);
        // Requests that wait may hold on to this object, but not to all that it had loaded.
        state = null;
        groups = null;
        leases = null;
        return settled;
    }
}
