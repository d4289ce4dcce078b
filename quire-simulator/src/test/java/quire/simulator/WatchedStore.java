package quire.simulator;

import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;
import quire.model.OffsetRange;
import quire.model.entry.BatchBody;
import quire.model.entry.BatchBytes;
import quire.model.entry.BatchGoneException;
import quire.model.entry.Entry;
import quire.model.entry.Payload;
import quire.storage.Replica;
import quire.storage.Store;
import quire.storage.StoreStats;

/**
 * Lets the invariants see each entry as it is applied, and the replicas without creating any. A batch's body is gone as soon as it is
 * released and flushed, so any use after that fails.
 */
final class WatchedStore implements Store {
    private record Released(BatchBody body, long logEnd) {}

    private final Queue<Released> unflushed = new ArrayDeque<>();
    private final Store store;
    private final BiConsumer<Integer, Entry> onApplied;
    private final Int2ObjectMap<Replica> replicas = new Int2ObjectOpenHashMap<>();

    WatchedStore(Store store, BiConsumer<Integer, Entry> onApplied) {
        this.store = store;
        this.onApplied = onApplied;
        store.journals().forEach(journal -> replicas.put((int) journal, store.replica(journal)));
    }

    private static Entry lasting(Entry entry) {
        return entry.payload() instanceof Payload.Batch(long id, BatchBytes bytes) && bytes.body() != null
                ? new Entry(
                        entry.position(),
                        entry.epoch(),
                        entry.timeMillis(),
                        new Payload.Batch(id, new BatchBytes(bytes.array())))
                : entry;
    }

    private static void destroy(BatchBody body) {
        body.moveTo((_, _, _) -> false, Long.MAX_VALUE, _ -> {});
    }

    private void destroyFlushedBodies() {
        while (unflushed.peek() instanceof Released next && next.logEnd() <= store.flushedBytes()) {
            try {
                destroy(unflushed.remove().body());
            } catch (BatchGoneException _) {
                // The cache came round first.
            }
        }
    }

    @Nullable
    Replica existing(int journal) {
        return replicas.get(journal);
    }

    @Override
    public void listen(Listener listener) {
        store.listen(new Listener() {
            @Override
            public void flushed(int journal) {
                destroyFlushedBodies();
                listener.flushed(journal);
            }

            @Override
            public void applied(int journal, Entry entry) {
                if (journal >= 0) {
                    onApplied.accept(journal, lasting(entry));
                }
                listener.applied(journal, entry);
                if (entry.payload() instanceof Payload.Batch batch
                        && batch.bytes().body() instanceof BatchBody body) {
                    if (existing(journal) instanceof Replica replica && replica.flushedEnd() > entry.position()) {
                        destroy(body);
                    } else {
                        unflushed.add(new Released(body, store.flushedBytes() + store.unflushedBytes()));
                    }
                }
            }

            @Override
            public void damaged(int journal, OffsetRange range) {
                listener.damaged(journal, range);
            }

            @Override
            public void failed(IOException cause) {
                listener.failed(cause);
            }
        });
    }

    @Override
    public Replica replica(int journal) {
        return replicas.computeIfAbsent(journal, (int id) -> store.replica(id));
    }

    @Override
    public void drop(int journal) {
        replicas.remove(journal);
        store.drop(journal);
    }

    @Override
    public int shelve(int journal) {
        replicas.remove(journal);
        return store.shelve(journal);
    }

    @Override
    public List<Integer> shelved() {
        return store.shelved();
    }

    @Override
    public boolean setAside(long pieceId, List<byte[]> batches, String partitionName) {
        return store.setAside(pieceId, batches, partitionName);
    }

    @Override
    public boolean isSetAsideButForUnread(int journal, OffsetRange range) {
        return store.isSetAsideButForUnread(journal, range);
    }

    @Override
    public void erase(long deletions, LongPredicate isDeleted, boolean evenIfSeen) {
        store.erase(deletions, isDeleted, evenIfSeen);
    }

    @Override
    public boolean setAside(int journal, OffsetRange range, String partitionName, boolean skipsDamage) {
        return store.setAside(journal, range, partitionName, skipsDamage);
    }

    @Override
    public long diskId() {
        return store.diskId();
    }

    @Override
    public long clusterId() {
        return store.clusterId();
    }

    @Override
    public void joinCluster(long clusterId) {
        store.joinCluster(clusterId);
    }

    @Override
    public Set<Integer> journals() {
        return store.journals();
    }

    @Override
    public void tick(long nowMillis) {
        store.tick(nowMillis);
    }

    @Override
    public long flushedBytes() {
        return store.flushedBytes();
    }

    @Override
    public long unflushedBytes() {
        return store.unflushedBytes();
    }

    @Override
    public boolean isBacklogged() {
        return store.isBacklogged();
    }

    @Override
    public boolean isStalled() {
        return store.isStalled();
    }

    @Override
    public boolean readsSomeBlock(long number) {
        return store.readsSomeBlock(number);
    }

    @Override
    public Space space() {
        return store.space();
    }

    @Override
    public long lastBytes() {
        return store.lastBytes();
    }

    @Override
    public long headroom() {
        return store.headroom();
    }

    @Override
    public int givenUpFiles() {
        return store.givenUpFiles();
    }

    @Override
    public StoreStats stats() {
        return store.stats();
    }

    @Override
    public List<String> withheldFor() {
        return store.withheldFor();
    }

    @Override
    public boolean hasBecomeReadable() {
        return store.hasBecomeReadable();
    }

    @Override
    public void giveUpUnreadable() {
        store.giveUpUnreadable();
    }

    @Override
    public long finishedRun() {
        return store.finishedRun();
    }

    @Override
    public void finishRun(long incarnation) {
        store.finishRun(incarnation);
    }

    @Override
    public void close() {
        store.close();
    }
}
