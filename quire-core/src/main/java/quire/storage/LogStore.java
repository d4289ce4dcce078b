package quire.storage;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.SortedMap;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.function.LongPredicate;
import java.util.random.RandomGenerator;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import quire.model.ByteWriter;
import quire.storage.LogRecord.Kind;

/** A store in which all replicas share one log, and so one flush. docs/storage.md describes the whole. */
public final class LogStore implements Store {
    private static final Logger LOG = LoggerFactory.getLogger(LogStore.class);
    /** How many checkpoints' worth of log may pile up, which bounds both a restart and the memtables. */
    private static final int MAX_CHECKPOINTS_BEHIND = 6;
    /** The memtables hold at most one indexed entry for this many bytes of cache, however small batches are. */
    private static final int CACHE_BYTES_PER_ENTRY = 512;

    private final StoreParts parts;
    private final RandomGenerator random;
    private final SortedMap<Integer, StoredReplica> replicas = new TreeMap<>();
    private final LogWriter log;
    private final Checkpointer checkpointer;
    private final long diskId;
    private final Housekeeper housekeeper;
    private long deathsOfDropped;
    private volatile long recoveryMillis;

    /** Recovers what the disk holds, and blocks while it does. The store owns the disk from now on. */
    public static LogStore open(Disk disk, StoreConfig config, StoreThreads threads, RandomGenerator random)
            throws IOException {
        long startNanos = System.nanoTime();
        try {
            DiskRecovery recovery =
                    new DiskRecovery(disk, config.nodeId(), List.of(threads.flusher(), threads.background()));
            recovery.identity().requireNode(config.nodeId(), disk);
            for (String loss : recovery.losses()) {
                LOG.error("Data was lost from {}: {}. Other replicas will restore it. Check the disk.", disk, loss);
            }
            recovery.secure();
            LogStore store =
                    new LogStore(new Reserve(disk, config, recovery.listing()), config, threads, random, recovery);
            if (recovery.needsCheckpoint()) {
                store.checkpointer.checkpointNow();
                recovery.leftovers().setAside();
            }
            store.housekeeper.gauge().measure(recovery.freshAddress());
            store.recoveryMillis = (System.nanoTime() - startNanos) / 1_000_000;
            LOG.info(
                    "Recovered {} journal replicas in {} ms, replaying {} KiB of log",
                    store.replicas.size(),
                    store.recoveryMillis,
                    recovery.replayedBytes() >> 10);
            return store;
        } catch (IOException | RuntimeException e) {
            disk.close();
            throw e;
        }
    }

    private LogStore(
            Reserve disk, StoreConfig config, StoreThreads threads, RandomGenerator random, DiskRecovery recovery) {
        this.random = random;
        StoreCounters counters = new StoreCounters();
        Liveness liveness = new Liveness(recovery.files());
        Trash trash = recovery.leftovers().toTrash();
        Doubts doubts = recovery.doubts();
        Checkpoint last = recovery.checkpoint();
        parts = new StoreParts(
                config,
                disk,
                threads,
                new Supervisor(threads.engine()),
                counters,
                recovery.files(),
                new LogCache(config.cacheBytes(), recovery.freshAddress()),
                new RunIndex(
                        config,
                        disk,
                        counters,
                        liveness,
                        trash,
                        doubts,
                        recovery.runs(),
                        recovery.listing().keySet()),
                liveness,
                trash,
                new SpareSegments(disk, recovery.files(), config, recovery.listing()),
                doubts);
        diskId = last.diskId() != 0 && recovery.losses().isEmpty() ? last.diskId() : random.nextLong(1, Long.MAX_VALUE);
        log = new LogWriter(
                parts,
                recovery.identity(),
                recovery.needsCheckpoint() ? recovery.freshAddress() : last.logAddress(),
                random,
                this::noteFlush);
        checkpointer = new Checkpointer(parts, log, replicas.values(), diskId);
        // The background thread has a generator of its own, since they need not be safe to share.
        housekeeper = new Housekeeper(parts, log, disk, recovery.listing(), new SplittableRandom(random.nextLong()));
        recovery.tails().forEach(this::adopt);
        checkpointer.goOnFrom(recovery);
    }

    private StoredReplica adopt(JournalTail tail) {
        StoredReplica replica = new StoredReplica(tail, log, parts, random);
        parts.liveness().add(tail.holdings());
        replicas.put(tail.holdings().journal(), replica);
        return replica;
    }

    @Override
    public long diskId() {
        return diskId;
    }

    @Override
    public long clusterId() {
        return log.identity().clusterId();
    }

    @Override
    public void joinCluster(long clusterId) {
        if (clusterId != clusterId()) {
            log.identifyAs(Identity.of(parts.config().nodeId(), clusterId));
        }
    }

    @Override
    public void listen(Listener listener) {
        parts.supervisor().listen(listener);
    }

    @Override
    public Set<Integer> journals() {
        return Collections.unmodifiableSet(new TreeMap<>(replicas).keySet());
    }

    @Override
    public Replica replica(int journal) {
        StoredReplica replica = replicas.get(journal);
        if (replica != null) {
            return replica;
        }
        int key = random.nextInt(1, Integer.MAX_VALUE);
        while (parts.liveness().replica(key) != null) {
            key = random.nextInt(1, Integer.MAX_VALUE);
        }
        log.append(Kind.CREATE, key, new ByteWriter().int32(journal).toArray());
        return adopt(new JournalTail(Holdings.empty(key, journal)));
    }

    @Override
    public void drop(int journal) {
        StoredReplica replica = replicas.remove(journal);
        if (replica != null) {
            log.append(Kind.DROP, replica.tail().holdings().key(), LogWriter.NO_BODY);
            parts.liveness().drop(replica.tail().holdings());
            deathsOfDropped += replica.tail().holdings().deaths() + 1;
        }
    }

    @Override
    public void erase(long deletions, LongPredicate isDeleted, boolean evenIfSeen) {
        housekeeper.erasure().request(deletions, isDeleted, evenIfSeen);
    }

    private void noteFlush() {
        // All are brought up to date before any is announced, because the listener may append or drop.
        List<Holdings> risen = new ArrayList<>();
        for (StoredReplica replica : replicas.values()) {
            if (replica.noteFlush()) {
                risen.add(replica.tail().holdings());
            }
        }
        checkpointer.noteFlush();
        for (Holdings replica : risen) {
            if (!replica.isDropped()) {
                parts.supervisor().flushed(replica.journal());
            }
        }
    }

    @Override
    public void tick(long nowMillis) {
        if (parts.supervisor().isStopped()) {
            return;
        }
        shedMemory();
        log.tick();
        checkpointer.tick(nowMillis, space() != Space.ENOUGH);
        housekeeper.tick(outlook(nowMillis));
    }

    private Outlook outlook(long nowMillis) {
        long closedAddress = log.closedAddress();
        Set<DataFile> pinned = new HashSet<>();
        long retainedBytes = 0;
        long deaths = deathsOfDropped;
        for (StoredReplica replica : replicas.values()) {
            Set<DataFile> segments = segmentsWithUncommitted(replica.tail(), closedAddress);
            if (segments.stream().anyMatch(DataFile::isDamaged)) {
                replica.rewriteUncommitted();
            }
            pinned.addAll(segments);
            retainedBytes += replica.tail().holdings().retainedBytes();
            deaths += replica.tail().holdings().deaths();
        }
        return new Outlook(nowMillis, log.flushedAddress(), closedAddress, pinned, retainedBytes, deaths);
    }

    private Set<DataFile> segmentsWithUncommitted(JournalTail tail, long beforeAddress) {
        Set<DataFile> segments = new HashSet<>();
        for (long position = tail.committedEnd();
                position < tail.end() && tail.address(position) < beforeAddress;
                position++) {
            segments.add(Objects.requireNonNull(parts.files().holding(tail.address(position))));
        }
        return segments;
    }

    private void shedMemory() {
        long entries = 0;
        for (StoredReplica replica : replicas.values()) {
            entries += replica.tail().holdings().memtable().size();
        }
        long allowed = Math.max(1024, parts.config().cacheBytes() / CACHE_BYTES_PER_ENTRY);
        long oldest = parts.cache().oldestAddress();
        for (StoredReplica replica : replicas.values()) {
            Memtable memtable = replica.tail().holdings().memtable();
            memtable.shed(oldest, (int) (memtable.size() * allowed / Math.max(entries, allowed)));
            replica.tail().shed(oldest);
        }
    }

    @Override
    public long unflushedBytes() {
        return log.endAddress() - log.flushedAddress();
    }

    @Override
    public boolean isBacklogged() {
        return unflushedBytes() > parts.config().cacheBytes() / 4
                || checkpointer.replayWork()
                        > (long) MAX_CHECKPOINTS_BEHIND
                                * Math.max(parts.config().checkpointBytes(), 64 << 10);
    }

    @Override
    public Space space() {
        return housekeeper.gauge().space(log.endAddress());
    }

    @Override
    public long headroom() {
        return housekeeper.gauge().headroom(log.endAddress());
    }

    @Override
    public StoreStats stats() {
        StoreCounters counters = parts.counters();
        return new StoreStats(
                counters.flushLatency.snapshot(),
                counters.logBytes.sum(),
                counters.splitBytes.sum(),
                counters.indexBytes.sum(),
                counters.readBytes.sum(),
                counters.damagedRanges.sum(),
                housekeeper.gauge().usedBytes(),
                housekeeper.gauge().freeBytes(),
                parts.files().count() + parts.index().runs().size(),
                recoveryMillis);
    }

    @Override
    public void close() {
        parts.supervisor().stop();
        parts.disk().close();
    }
}
