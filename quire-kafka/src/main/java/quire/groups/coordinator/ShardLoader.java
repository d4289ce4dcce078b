package quire.groups.coordinator;

import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import org.apache.kafka.common.record.internal.RecordBatch;
import org.apache.kafka.coordinator.common.runtime.CoordinatorPlayback;
import org.apache.kafka.coordinator.common.runtime.CoordinatorRecord;
import org.apache.kafka.coordinator.group.generated.OffsetCommitValue;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import quire.groups.log.RecordKeys;
import quire.groups.log.ShardLog;
import quire.kafka.cluster.TopicIds;
import quire.model.WatchedFuture;
import quire.model.metadata.Catalog;

/**
 * Loads a shard in two passes over its log. The first only finds the live records and weighs each group. The second gives
 * the library the groups that there is room for. The others are deferred: they stay in the log, and the rest are served.
 */
final class ShardLoader {
    private static final Logger LOG = LoggerFactory.getLogger(ShardLoader.class);

    private final HostedShard shard;
    private final EmbeddedGroupCoordinator library;
    private final Catalog catalog;
    private final Set<String> unloadable;
    private final Consumer<Throwable> onFailure;
    private boolean isEmpty;

    /** @param unloadable groups whose records the library has thrown on. This adds to them. */
    ShardLoader(
            HostedShard shard,
            EmbeddedGroupCoordinator library,
            Catalog catalog,
            Set<String> unloadable,
            Consumer<Throwable> onFailure) {
        this.shard = shard;
        this.library = library;
        this.catalog = catalog;
        this.unloadable = unloadable;
        this.onFailure = onFailure;
    }

    void start(CatalogFeed feed) {
        shard.log
                .buildIndex(this::isWanted, PendingOffset::serialIn)
                // A group must not be assigned from an older catalog than its last coordinator had.
                .thenCompose(_ -> feed.caughtUp())
                .thenRunAsync(
                        () -> {
                            shard.log.throwIfEnded();
                            shard.log.index().chooseGroupsToLoad(unloadable);
                            library.load(shard, this);
                        },
                        housekeeping())
                .whenCompleteAsync((_, failure) -> reportFailure(failure), housekeeping());
    }

    /** For a shard that has never been written. Any thread. */
    void startEmpty() {
        shard.activateAheadOf(() -> {
            isEmpty = true;
            shard.log.index().chooseGroupsToLoad(unloadable);
            library.load(shard, this);
            library.scheduler().runEvents();
            shard.activate();
        });
    }

    /** Leaves out deleted tenants' groups, and offsets of topics that were deleted while nobody coordinated the shard. */
    private boolean isWanted(byte[] key, byte[] value) {
        if (RecordKeys.isPending(key)) {
            shard.transactions.noteStored(key);
        }
        return shard.tenants.accepts(RecordKeys.groupOf(key), RecordFormat.tenantIdOf(value))
                && !(RecordKeys.isOffset(key) && isOfDeletedTopic(key, value));
    }

    /**
     * The catalog is no older than any earlier coordinator's. An offset that can't be read is kept, so that its replay fails and
     * defers only its own group.
     */
    private boolean isOfDeletedTopic(byte[] key, byte[] value) {
        try {
            return RecordFormat.read(key, value).value().message() instanceof OffsetCommitValue offset
                    && TopicIds.find(catalog, null, offset.topicId()) == null;
        } catch (RuntimeException _) {
            return false;
        }
    }

    /**
     * The result never completes if this loading is given up. The library would take its late end for the end of the next
     * one, and serve a half-read shard.
     */
    CompletableFuture<Void> replayInto(CoordinatorPlayback<CoordinatorRecord> state) {
        if (isEmpty) {
            markLoaded(state);
            return WatchedFuture.completedFuture(null);
        }
        CompletableFuture<Void> loaded = new WatchedFuture<>();
        shard.log
                .replay((key, value) -> replay(key, value, state))
                .thenRunAsync(
                        () -> {
                            shard.log.throwIfEnded();
                            shard.finishReplay();
                            markLoaded(state);
                            loaded.complete(null);
                            library.scheduler().runEvents();
                            shard.activate();
                            reportDeferred();
                        },
                        housekeeping())
                .whenCompleteAsync((_, failure) -> reportFailure(failure), housekeeping());
        return loaded;
    }

    private static void markLoaded(CoordinatorPlayback<CoordinatorRecord> state) {

        state.updateLastWrittenOffset(ShardLog.LOADED_POSITION);
        state.updateLastCommittedOffset(ShardLog.LOADED_POSITION);
    }

    private void replay(byte[] key, byte[] value, CoordinatorPlayback<CoordinatorRecord> state) {
        try {
            if (RecordKeys.isPending(key)) {
                shard.transactions.load(key, value);
                return;
            }
            state.replay(0, RecordBatch.NO_PRODUCER_ID, RecordBatch.NO_PRODUCER_EPOCH, RecordFormat.read(key, value));
        } catch (RuntimeException e) {
            unloadable.add(RecordKeys.groupOf(key));
            throw e;
        }
    }

    private void reportDeferred() {
        Set<String> leftOut = shard.log.index().tenantsLeftOut();
        if (!leftOut.isEmpty()) {
            LOG.warn(
                    "Shard {} of the consumer groups is served without the tenants {}, since there is no memory to index"
                            + " their groups. It isn't compacted meanwhile.",
                    shard.partition.partition(),
                    leftOut);
        }
        int deferred = shard.log.index().groupIds(false).size();
        if (deferred > 0) {
            LOG.warn(
                    "{} consumer groups of shard {} are deferred: {} can't be read, and there is no memory for the others."
                            + " `quire group list` shows them as unknown, and `quire group delete` works on them.",
                    deferred,
                    shard.partition.partition(),
                    unloadable.size());
        }
    }

    private void reportFailure(@Nullable Throwable failure) {
        if (failure != null) {
            onFailure.accept(failure);
        }
    }

    private Executor housekeeping() {
        return library.scheduler().housekeeping();
    }
}
