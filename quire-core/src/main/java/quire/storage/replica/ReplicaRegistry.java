package quire.storage.replica;

import java.util.Collection;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;
import quire.storage.index.IndexEntry;
import quire.storage.log.DataFile;
import quire.storage.log.DataFiles;

/** Says which stored batches still matter. Once dead, a batch stays dead. Any thread may ask. */
public final class ReplicaRegistry {
    private final DataFiles files;
    private final Map<Integer, ReplicaContents> byKey = new ConcurrentHashMap<>();

    public ReplicaRegistry(DataFiles files) {
        this.files = files;
    }

    public void add(ReplicaContents replica) {
        byKey.put(replica.key(), replica);
    }

    void drop(ReplicaContents replica) {
        replica.drop();
        byKey.remove(replica.key());
    }

    public Collection<ReplicaContents> replicas() {
        return byKey.values();
    }

    public @Nullable ReplicaContents replica(int key) {
        return byKey.get(key);
    }

    public boolean isLive(IndexEntry entry) {
        return isRetained(entry)
                && files.holding(entry.address()) instanceof DataFile file
                && entry.address() + entry.recordBytes() <= file.end();
    }

    /** The same for an entry that is known to lie in a file that is in use. Finding the file takes most of the time. */
    public boolean isRetained(IndexEntry entry) {
        return byKey.get(entry.replica()) instanceof ReplicaContents replica && replica.retains(entry);
    }
}
