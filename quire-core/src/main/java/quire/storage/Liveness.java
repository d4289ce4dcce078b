package quire.storage;

import java.util.Collection;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/** Says which stored batches still matter. Once dead, a batch stays dead. Any thread may ask. */
final class Liveness {
    private final DataFiles files;
    private final Map<Integer, Holdings> byKey = new ConcurrentHashMap<>();

    Liveness(DataFiles files) {
        this.files = files;
    }

    void add(Holdings replica) {
        byKey.put(replica.key(), replica);
    }

    void drop(Holdings replica) {
        replica.drop();
        byKey.remove(replica.key());
    }

    Collection<Holdings> replicas() {
        return byKey.values();
    }

    @Nullable
    Holdings replica(int key) {
        return byKey.get(key);
    }

    boolean isLive(IndexEntry entry) {
        Holdings replica = byKey.get(entry.replica());
        return replica != null
                && replica.retains(entry)
                && files.holding(entry.address()) instanceof DataFile file
                && entry.address() + entry.recordBytes() <= file.end();
    }
}
