package quire.storage.replica;

import it.unimi.dsi.fastutil.objects.ObjectLinkedOpenHashSet;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.function.LongConsumer;
import java.util.random.RandomGenerator;
import quire.model.codec.ByteWriter;
import quire.storage.Replica;
import quire.storage.index.Memtable;
import quire.storage.log.DataFile;
import quire.storage.log.DataFiles;
import quire.storage.log.LogCache;
import quire.storage.log.LogRecord.Kind;
import quire.storage.log.LogWriter;
import quire.storage.log.StoreSnapshot;
import quire.storage.runtime.TaskRunner;

/** Creates and drops a store's replicas, and does what concerns them all. The engine thread's. */
public final class StoredReplicas {
    /** The memtables hold at most one indexed entry for this many bytes of cache, however small batches are. */
    private static final int CACHE_BYTES_PER_ENTRY = 512;

    private static final Comparator<ReplicaContents> BY_JOURNAL = Comparator.comparingInt(ReplicaContents::journal);

    private final LogWriter log;
    private final LogCache cache;
    private final DataFiles files;
    private final ReplicaRegistry registry;
    private final TaskRunner tasks;
    private final RandomGenerator random;
    private final Function<ReplicaContents, PartitionReader> readers;
    private final LongConsumer onBatchWritten;
    private final NavigableMap<Integer, StoredReplica> replicas = new TreeMap<>();

    /** A flush concerns only these few. */
    private final Set<StoredReplica> unflushed = new ObjectLinkedOpenHashSet<>();

    private long deathsOfDropped;
    private int lastShedJournal;

    /** @param onBatchWritten given the id of its partition, before the log has the batch */
    public StoredReplicas(
            LogWriter log,
            LogCache cache,
            DataFiles files,
            ReplicaRegistry registry,
            TaskRunner tasks,
            RandomGenerator random,
            Function<ReplicaContents, PartitionReader> readers,
            LongConsumer onBatchWritten) {
        this.log = log;
        this.cache = cache;
        this.files = files;
        this.registry = registry;
        this.tasks = tasks;
        this.random = random;
        this.readers = readers;
        this.onBatchWritten = onBatchWritten;
    }

    public StoredReplica adopt(JournalTail tail) {
        StoredReplica replica = new StoredReplica(
                tail, log, cache, readers.apply(tail.contents()), tasks, random, onBatchWritten, unflushed);
        registry.add(tail.contents());
        replicas.put(tail.contents().journal(), replica);
        return replica;
    }

    public Set<Integer> journals() {
        return Collections.unmodifiableSet(new TreeMap<>(replicas.tailMap(0)).keySet());
    }

    public List<Integer> shelved() {
        return List.copyOf(replicas.headMap(0).keySet());
    }

    public int shelve(int journal) {
        StoredReplica replica = Objects.requireNonNull(replicas.remove(journal));
        ReplicaContents contents = replica.tail().contents();
        replica.abandonCopies();
        log.append(Kind.SHELVE, contents.key(), LogWriter.NO_BODY);
        contents.shelve();
        replicas.put(contents.journal(), replica);
        return contents.journal();
    }

    public Replica replica(int journal) {
        StoredReplica replica = replicas.get(journal);
        if (replica != null) {
            return replica;
        }
        int key = random.nextInt(1, Integer.MAX_VALUE);
        while (registry.replica(key) != null) {
            key = random.nextInt(1, Integer.MAX_VALUE);
        }
        log.append(Kind.CREATE, key, new ByteWriter().int32(journal).toArray());
        return adopt(new JournalTail(ReplicaContents.empty(key, journal)));
    }

    public void drop(int journal) {
        StoredReplica replica = replicas.remove(journal);
        if (replica != null) {
            log.append(Kind.DROP, replica.tail().contents().key(), LogWriter.NO_BODY);
            registry.drop(replica.tail().contents());
            deathsOfDropped += replica.tail().contents().deaths() + 1;
        }
    }

    /** A live view. */
    public Collection<StoredReplica> all() {
        return replicas.values();
    }

    /** Takes note of the log's latest flush, and returns the replicas whose flushed end rose. */
    public List<ReplicaContents> noteFlush() {
        List<ReplicaContents> risen = new ArrayList<>();
        for (var waiting = unflushed.iterator(); waiting.hasNext(); ) {
            StoredReplica replica = waiting.next();
            if (replica.noteFlush()) {
                risen.add(replica.tail().contents());
            }
            if (replica.flushedEnd() == replica.end()) {
                waiting.remove();
            }
        }
        risen.sort(BY_JOURNAL);
        return risen;
    }

    /** Also writes again any uncommitted entries that lie in a damaged segment, which would otherwise stay pinned. */
    public StoreSnapshot snapshot(long nowMillis) {
        long closedAddress = log.closedAddress();
        Set<DataFile> pinned = new HashSet<>();
        long retainedBytes = 0;
        long deaths = deathsOfDropped;
        for (StoredReplica replica : replicas.values()) {
            if (replica.tail().committedEnd() < replica.tail().end()) {
                Set<DataFile> segments = segmentsWithUncommitted(replica.tail(), closedAddress);
                if (segments.stream().anyMatch(DataFile::isDamaged)) {
                    replica.rewriteUncommitted();
                }
                pinned.addAll(segments);
            }
            retainedBytes += replica.tail().contents().retainedBytes();
            deaths += replica.tail().contents().deaths();
        }
        return new StoreSnapshot(nowMillis, log.flushedAddress(), closedAddress, pinned, retainedBytes, deaths);
    }

    private Set<DataFile> segmentsWithUncommitted(JournalTail tail, long beforeAddress) {
        Set<DataFile> segments = new HashSet<>();
        for (long position = tail.committedEnd();
                position < tail.end() && tail.address(position) < beforeAddress;
                position++) {
            segments.add(Objects.requireNonNull(files.holding(tail.address(position))));
        }
        return segments;
    }

    /** Does one replica's part of {@link #shedMemory}, in turn. A busy store calls it at each flush, which keeps its ticks short. */
    public void shedSomeMemory() {
        var next = replicas.higherEntry(lastShedJournal);
        lastShedJournal = next == null ? Integer.MIN_VALUE : next.getKey();
        if (next != null) {
            next.getValue().tail().contents().memtable().shed(cache.oldestAddress(), Integer.MAX_VALUE);
        }
    }

    public void shedMemory(int cacheBytes) {
        long entries = 0;
        for (StoredReplica replica : replicas.values()) {
            entries += replica.tail().contents().memtable().size();
        }
        long allowed = Math.max(1024, cacheBytes / CACHE_BYTES_PER_ENTRY);
        long oldest = cache.oldestAddress();
        for (StoredReplica replica : replicas.values()) {
            Memtable memtable = replica.tail().contents().memtable();
            memtable.shed(oldest, (int) (memtable.size() * allowed / Math.max(entries, allowed)));
            replica.tail().shed(oldest);
        }
    }
}
