package quire.groups;

import java.time.Duration;
import java.util.List;
import java.util.OptionalInt;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.apache.kafka.common.utils.Utils;
import org.apache.kafka.coordinator.group.GroupCoordinator;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import quire.broker.Broker;
import quire.broker.LedJournal;
import quire.model.Topic;

/**
 * Keeps the library coordinating exactly those shards whose journals this node leads. A shard whose write has failed is
 * given up and read again, since nobody knows whether that write will commit. Its state belongs to the worker.
 */
final class Shards implements Broker.Listener, AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(Shards.class);
    private static final Duration RETRY_DELAY = Duration.ofMillis(50);
    private static final Duration TENANT_CHECK_INTERVAL = Duration.ofSeconds(1);

    private final Broker broker;
    private final Topic topic;
    private final Worker worker;
    private final LibraryStorage storage;
    private final GroupCoordinator library;
    private final CatalogFeed feed;
    private final List<Shard> shards;

    private Shards(Broker broker, Topic topic, Worker worker, Duration expiryCheckInterval) {
        this.broker = broker;
        this.topic = topic;
        this.worker = worker;
        this.storage = new LibraryStorage(broker.cluster().catalog(), topic);
        this.library = Library.start(topic.partitionCount(), storage, expiryCheckInterval);
        this.feed = new CatalogFeed(broker.cluster().catalog(), library);
        this.shards =
                IntStream.range(0, topic.partitionCount()).mapToObj(Shard::new).toList();
    }

    /** To be called on the worker. */
    static Shards start(Broker broker, Topic topic, Worker worker, Duration expiryCheckInterval) {
        Shards started = new Shards(broker, topic, worker, expiryCheckInterval);
        broker.listen(started);
        started.feed.start();
        started.shards.forEach(Shard::followLeadership);
        started.dropDeletedTenants(-1);
        return started;
    }

    /** This only frees their memory. Requests never wait for it, since each one makes the same check. */
    private void dropDeletedTenants(long versionChecked) {
        long version = broker.cluster().catalog().tenants().version();
        for (Shard shard : shards) {
            if (version != versionChecked && shard.serving instanceof ShardLog log) {
                log.tenants().reloadIfAnyIsDeleted();
            }
        }
        worker.runAfter(TENANT_CHECK_INTERVAL, () -> dropDeletedTenants(version));
    }

    /** The same as the library's own choice. */
    static int shardOf(String groupId, Topic topic) {
        return Utils.abs(groupId.hashCode()) % topic.partitionCount();
    }

    GroupCoordinator library() {
        return library;
    }

    /** The log behind whatever the library is asked about the shard from now until that log ends. Any thread. */
    @Nullable
    ShardLog serving(int shard) {
        ShardLog log = shards.get(shard).serving;
        return log != null && log.isActive() ? log : null;
    }

    @Override
    public void leadershipChanged(int journal) {
        for (Shard shard : shards) {
            if (topic.journalOf(shard.index) == journal) {
                worker.run(shard::followLeadership);
            }
        }
    }

    @Override
    public void topicChanged(@Nullable Topic before, @Nullable Topic after) {
        Topic changed = after == null ? before : after;
        if (changed != null) {
            feed.changed(changed.name());
        }
    }

    @Override
    public void close() {
        feed.close();
        library.shutdown();
    }

    private final class Shard {
        private final int index;
        private @Nullable Tenure tenure;
        private volatile @Nullable ShardLog serving;
        /** Completes when no earlier log of this shard has an append outstanding. */
        private CompletableFuture<?> settled = CompletableFuture.completedFuture(null);

        Shard(int index) {
            this.index = index;
        }

        void followLeadership() {
            LedJournal journal = broker.led(topic.journalOf(index));
            if (tenure != null && tenure.journal == journal) {
                return;
            }
            resign();
            if (journal != null) {
                Tenure started = new Tenure(journal);
                tenure = started;
                settled.thenRun(() -> worker.run(() -> read(started)));
            }
        }

        private void read(Tenure reader) {
            if (tenure == reader) {
                ShardReader.read(reader.journal, topic, index, worker::run)
                        // A group must not be assigned from an older catalog than its last coordinator had.
                        .thenCompose(contents -> feed.caughtUp().thenApply(_ -> contents))
                        .whenComplete((contents, failure) -> {
                            if (failure == null) {
                                worker.run(() -> serve(reader, contents));
                            } else {
                                readAgain(reader, failure);
                            }
                        });
            }
        }

        private void readAgain(Tenure reader, Throwable failure) {
            if (Integer.bitCount(++reader.failedReads) == 1) {
                LOG.warn(
                        "Can't read shard {} of the consumer groups yet, and will retry: {}",
                        index,
                        failure.toString());
            }
            worker.runAfter(RETRY_DELAY.multipliedBy(Math.min(reader.failedReads, 10)), () -> read(reader));
        }

        private void serve(Tenure reader, ShardReader.Contents contents) {
            if (tenure == reader) {
                ShardLog log = new ShardLog(
                        broker, reader.journal, topic, index, contents, () -> worker.run(() -> restart(reader)));
                storage.offer(index, log);
                // The library forgets a shard's epoch on resigning, so any will do.
                library.onElection(index, reader.journal.epoch());
                serving = log;
                LOG.debug(
                        "Read {} KiB of group shard {} in {} ms",
                        contents.logBytes() >> 10,
                        index,
                        (System.nanoTime() - reader.startNanos) / 1_000_000);
            }
        }

        private void restart(Tenure failed) {
            if (tenure == failed) {
                resign();
                worker.runAfter(RETRY_DELAY, this::followLeadership);
            }
        }

        private void resign() {
            ShardLog log = serving;
            tenure = null;
            serving = null;
            if (log != null) {
                log.tenants().close();
                settled = log.end();
                library.onResignation(index, OptionalInt.empty());
            }
        }
    }

    /** One attempt at coordinating a shard. It is compared by identity, so that late callbacks do nothing. */
    private static final class Tenure {
        final LedJournal journal;
        final long startNanos = System.nanoTime();
        int failedReads;

        Tenure(LedJournal journal) {
            this.journal = journal;
        }
    }
}
