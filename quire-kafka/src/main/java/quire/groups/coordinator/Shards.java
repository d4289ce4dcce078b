package quire.groups.coordinator;

import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BooleanSupplier;
import java.util.stream.Collectors;
import java.util.stream.Gatherers;
import java.util.stream.Stream;
import org.apache.kafka.common.utils.Utils;
import org.apache.kafka.coordinator.group.GroupCoordinatorShard.DeletedTopic;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import quire.broker.Broker;
import quire.broker.LedJournal;
import quire.feature.transactions.coordinator.TransactionDesk;
import quire.groups.limits.GroupMemory;
import quire.groups.log.ShardLog;
import quire.model.WatchedFuture;
import quire.model.metadata.Catalog;
import quire.model.metadata.Topic;
import quire.model.metadata.Topology;

/**
 * Keeps the library coordinating exactly those shards whose journals this node leads. A shard whose write has failed is
 * given up and read again, since nobody knows whether that write will commit. Its state belongs to the scheduler's thread.
 *
 * <p>A shard that has never been written has no state here, and is opened by its first request. Any thread may do that, so
 * this object's lock keeps it apart from a change of leadership.
 */
public final class Shards implements Broker.Listener, AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(Shards.class);
    private static final Duration RETRY_DELAY = Duration.ofMillis(50);
    private static final Duration CHECK_INTERVAL = Duration.ofSeconds(1);

    /** Loading a shard again interrupts its other groups, so the wait before doing that for a deferred one grows to this. */
    private static final int MAX_CHECKS_BEFORE_RELOAD = 64;

    /** They take about three seconds. A shard that has failed so often may go on failing. */
    private static final int FAILED_READS_WHEN_STUCK = 10;

    private static final int DELETED_TOPICS_PER_TURN = 100;

    /** Bounds the tasks that wait when thousands of tenants' topics go at once. */
    private static final int SHARDS_PER_DELETION_STEP = 32;

    private final Broker broker;
    private final Catalog catalog;
    private final Topic topic;
    private final CoordinatorWorker worker;
    private final GroupMemory memory;
    private final EmbeddedGroupCoordinator library;
    private final Executor housekeeping;
    private final CatalogFeed feed;
    private final ShardLayout layout;
    private final Map<Integer, LedJournal> followed = new ConcurrentHashMap<>();
    private final Map<Integer, Shard> shards = new ConcurrentHashMap<>();
    private final OffsetRemovals removals = new OffsetRemovals();
    private final AtomicLong unloadings = new AtomicLong();

    private Shards(
            Broker broker, Topic topic, CoordinatorWorker worker, GroupMemory memory, Duration expiryCheckInterval) {
        this.broker = broker;
        this.catalog = broker.cluster().catalog();
        this.topic = topic;
        this.worker = worker;
        this.memory = memory;
        this.library = EmbeddedGroupCoordinator.start(topic, catalog, expiryCheckInterval);
        this.housekeeping = library.scheduler().housekeeping();
        this.feed = new CatalogFeed(catalog, library, worker, this::deleteOffsetsOf);
        this.layout = new ShardLayout(topic);
    }

    /** To be called on the worker. */
    public static Shards start(
            Broker broker, Topic topic, CoordinatorWorker worker, GroupMemory memory, Duration expiryCheckInterval) {
        Shards started = new Shards(broker, topic, worker, memory, expiryCheckInterval);
        broker.listen(started);
        started.feed.start();
        started.housekeeping.execute(() -> {
            started.layout.journals().forEach(started::followLeadership);
            started.check(-1);
        });
        return started;
    }

    private synchronized void followLeadership(int journal) {
        LedJournal led = broker.led(journal);
        long startNanos = System.nanoTime();
        List<CompletableFuture<Void>> loadings = new ArrayList<>();
        for (int index : layout.shardsIn(journal)) {
            if (shards.containsKey(index) || (led != null && led.nextOffset(topic.partitionId(index)) > 0)) {
                shards.computeIfAbsent(index, Shard::new).follow(led).ifPresent(loadings::add);
            }
        }
        // Last, since a listing takes a followed journal's other shards to be empty.
        followed.compute(journal, (_, _) -> led);
        if (!loadings.isEmpty()) {
            Futures.all(loadings)
                    .thenRun(() -> LOG.info(
                            "Loaded the groups of journal {}: {} shards in {} ms",
                            journal,
                            loadings.size(),
                            (System.nanoTime() - startNanos) / 1_000_000));
        }
    }

    /** Null unless this node leads its journal. */
    private synchronized @Nullable Shard openUnused(int index) {
        if (!shards.containsKey(index) && followed.get(topic.birthJournal(index)) instanceof LedJournal journal) {
            Shard shard = new Shard(index);
            shard.open(journal);
            shards.put(index, shard);
        }
        return shards.get(index);
    }

    private Stream<HostedShard> hosted() {
        return shards.values().stream().map(shard -> shard.hosted).filter(Objects::nonNull);
    }

    /** Dropping deleted tenants here only frees their memory. Each request makes the same check. */
    private void check(long tenantsVersionChecked) {
        long version = catalog.tenants().version();
        for (Shard shard : shards.values()) {
            if (shard.hosted instanceof HostedShard hosted) {
                if (version != tenantsVersionChecked) {
                    hosted.tenants.evictDeleted();
                }
                shard.reloadIfDeferredFits(hosted);
                hosted.askAboutOverdueTransactions(broker.service(TransactionDesk.class));
            }
        }
        runAfter(CHECK_INTERVAL, () -> check(version));
    }

    private void deleteOffsetsOf(List<DeletedTopic> deleted) {
        List<HostedShard> all = hosted().toList();
        deleted.stream()
                .collect(Collectors.groupingBy(each -> Topic.tenantOf(each.name())))
                .forEach((tenant, topics) -> topics.stream()
                        .gather(Gatherers.windowFixed(DELETED_TOPICS_PER_TURN))
                        .forEach(some -> deleteOffsetsOf(tenant, some, all)));
    }

    private void deleteOffsetsOf(String tenant, List<DeletedTopic> topics, List<HostedShard> left) {
        if (left.isEmpty()) {
            removals.end(tenant, topics.size());
            return;
        }
        int step = Math.min(left.size(), SHARDS_PER_DELETION_STEP);
        var deletions = left.stream().limit(step).map(hosted -> hosted.deletions.deleteOffsetsOf(tenant, topics));
        WatchedFuture.allOf(deletions.toArray(CompletableFuture[]::new))
                .whenComplete((_, _) -> deleteOffsetsOf(tenant, topics, left.subList(step, left.size())));
    }

    /**
     * The result tells whether all that has counted against the tenant's quotas since this call still should. Deleted topics'
     * offsets shouldn't, nor the groups of the name's last tenant, or of shards that have gone to other nodes. Any thread.
     */
    BooleanSupplier watchHoldingsOf(String tenant) {
        long removed = removals.ended(tenant);
        long unloaded = unloadings.get();
        // In this order, since an eviction counts as a removal before its shard ceases to hold the tenant.
        return () -> hosted().noneMatch(shard -> shard.tenants.holdsDeleted(tenant))
                && removals.noneSince(tenant, removed)
                && shards.values().stream().noneMatch(Shard::isLeaving)
                && unloadings.get() == unloaded;
    }

    boolean areLedAsIn(Topology earlier) {
        Topology now = broker.cluster().topology();
        return layout.journals().stream()
                .allMatch(id -> now.journal(id).epoch() == earlier.journal(id).epoch());
    }

    private void runAfter(Duration delay, Runnable task) {
        worker.runAfter(delay, () -> housekeeping.execute(task));
    }

    /** The same as the library's own choice. */
    public static int shardOf(String groupId, Topic topic) {
        return Utils.abs(groupId.hashCode()) % topic.partitionCount();
    }

    /** Null unless the shard is loaded here, or is led here and has nothing to load. Any thread. */
    @Nullable
    HostedShard serving(int index) {
        Shard shard = shards.get(index) instanceof Shard used ? used : openUnused(index);
        return shard != null && shard.hosted instanceof HostedShard hosted && hosted.isActive() ? hosted : null;
    }

    /** One leadership of a group journal, and those of its shards that may hold groups. */
    record ServedJournal(LedJournal leadership, List<HostedShard> shards) {}

    /** Null unless all the journal's shards are served here. Any thread. */
    @Nullable
    ServedJournal servingAllOf(int journal) {
        LedJournal leadership = followed.get(journal);
        List<HostedShard> used = new ArrayList<>();
        for (int index : layout.shardsIn(journal)) {
            if (shards.get(index) instanceof Shard shard) {
                if (!(serving(index) instanceof HostedShard hosted)
                        || !(shard.tenure instanceof Tenure tenure)
                        || tenure.journal != leadership) {
                    return null;
                }
                used.add(hosted);
            }
        }
        return leadership == null ? null : new ServedJournal(leadership, used);
    }

    /** Any thread. */
    boolean hasLoaded(int journal) {
        return !layout.journals().contains(journal)
                || (servingAllOf(journal) instanceof ServedJournal served
                        && served.shards().stream().allMatch(HostedShard::isLoaded));
    }

    /** Whether the shard's loading keeps failing. Any thread. */
    boolean isStuck(int index) {
        return shards.get(index) instanceof Shard shard
                && shard.tenure instanceof Tenure tenure
                && tenure.failedReads.get() >= FAILED_READS_WHEN_STUCK;
    }

    @Override
    public void leadershipChanged(int journal) {
        if (layout.journals().contains(journal)) {
            housekeeping.execute(() -> followLeadership(journal));
        }
    }

    @Override
    public void topicChanged(@Nullable Topic before, @Nullable Topic after) {
        if (before != null && (after == null || after.number() != before.number())) {
            removals.begin(Topic.tenantOf(before.name()));
            feed.deleted(before);
        }
        if (after != null) {
            feed.changed(after.name());
        }
    }

    @Override
    public void close() {
        library.service().shutdown();
    }

    private final class Shard {
        private final int index;
        /** Outlives each loading, as its failed writes may. */
        private final AtomicBoolean inDoubt = new AtomicBoolean();

        private volatile @Nullable Tenure tenure;
        private volatile @Nullable HostedShard hosted;
        /** Completes when no earlier log of this shard has an append outstanding. */
        private CompletableFuture<?> settled = WatchedFuture.completedFuture(null);

        Shard(int index) {
            this.index = index;
        }

        /** For a shard that was empty when the leadership began. Its first request is served, not told to wait. */
        void open(LedJournal journal) {
            Tenure started = new Tenure(journal);
            tenure = started;
            host(started).startEmpty();
        }

        /** Gives the end of the loading that this begins, if any. */
        Optional<CompletableFuture<Void>> follow(@Nullable LedJournal journal) {
            if (tenure != null && tenure.journal == journal) {
                return Optional.empty();
            }
            unload();
            Tenure started = journal == null ? null : new Tenure(journal);
            tenure = started;
            if (started == null) {
                return Optional.empty();
            }
            settled.thenRunAsync(() -> load(started), housekeeping);
            return Optional.of(started.loaded);
        }

        private void load(Tenure loader) {
            if (tenure == loader) {
                host(loader).start(feed);
            }
        }

        private ShardLoader host(Tenure loader) {
            int attempt = ++loader.attempts;
            Runnable onLogFailure = () -> housekeeping.execute(() -> loadAgain(loader, attempt, null));
            var log = new ShardLog(broker, loader.journal, topic, index, memory, housekeeping, inDoubt, onLogFailure);
            var shard = new HostedShard(index, log, library, memory, catalog, removals);
            hosted = shard;
            shard.whenActive(() -> loader.loaded.complete(null));
            return new ShardLoader(
                    shard, library, catalog, loader.unloadable, failure -> loadAgain(loader, attempt, failure));
        }

        private void loadAgain(Tenure loader, int failedAttempt, @Nullable Throwable failedRead) {
            if (tenure != loader || loader.attempts != failedAttempt || hosted == null) {
                return;
            }
            int failedReads = loader.failedReads.updateAndGet(count -> failedRead == null ? 0 : count + 1);
            if (failedRead == null) {
                // Such a group may have been deleted since, and its name used again.
                loader.unloadable.clear();
            }
            if (Integer.bitCount(failedReads) == 1) {
                LOG.warn("Can't load shard {} of the consumer groups yet, and will retry: {}", index, "" + failedRead);
            }
            unload();
            Duration delay = RETRY_DELAY.multipliedBy(Math.clamp(failedReads, 1, 10));
            settled.thenRun(() -> runAfter(delay, () -> load(loader)));
        }

        void reloadIfDeferredFits(HostedShard shard) {
            if (tenure == null || memory.stats().unloadedGroups() == 0 || !shard.isActive()) {
                return;
            }
            if (++tenure.checks >= tenure.checksBeforeReload
                    && shard.log.index().hasRoomForDeferred(tenure.unloadable)) {
                tenure.checks = 0;
                tenure.checksBeforeReload = Math.min(2 * tenure.checksBeforeReload, MAX_CHECKS_BEFORE_RELOAD);
                shard.log.fail();
            }
        }

        private void unload() {
            if (hosted instanceof HostedShard shard) {
                unloadings.incrementAndGet();
                hosted = null;
                settled = shard.close();
            }
        }

        boolean isLeaving() {
            return hosted != null
                    && broker.cluster()
                                    .topology()
                                    .journal(topic.birthJournal(index))
                                    .leader()
                            != broker.nodeId();
        }
    }

    /** A shard's time under one leadership of its journal. It is compared by identity, so that late callbacks do nothing. */
    private static final class Tenure {
        final LedJournal journal;
        final Set<String> unloadable = new HashSet<>();
        final AtomicInteger failedReads = new AtomicInteger();
        final CompletableFuture<Void> loaded = new WatchedFuture<>();
        int attempts;
        int checks;
        int checksBeforeReload = 1;

        Tenure(LedJournal journal) {
            this.journal = journal;
        }
    }

    long step() {
        return library.scheduler().step();
    }

    CompletableFuture<Void> caughtUp() {
        return feed.caughtUp();
    }
}
