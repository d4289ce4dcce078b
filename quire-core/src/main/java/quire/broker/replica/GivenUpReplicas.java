package quire.broker.replica;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import quire.model.OffsetRange;
import quire.partition.Partition;
import quire.storage.Replica;
import quire.storage.Store;

/**
 * The replicas that an accepted loss has given up. Nothing here can tell which of their messages the chosen log has too, and
 * can read, so all are set aside. Only then is a replica dropped, and until then it takes no part in its journal.
 */
public final class GivenUpReplicas {
    private static final Logger LOG = LoggerFactory.getLogger(GivenUpReplicas.class);

    private final Store store;
    private final Salvage salvage;
    private final Map<Integer, List<Long>> piecesLeft = new TreeMap<>();

    public GivenUpReplicas(Store store, Salvage salvage) {
        this.store = store;
        this.salvage = salvage;
    }

    public void add(int journal) {
        if (contains(journal)) {
            return;
        }
        Replica replica = store.replica(journal);
        // Its last entries may have been acknowledged, and only committed ones can be read.
        replica.commit(replica.end());
        if (replica.retainedBytes() == 0) {
            store.drop(journal);
            return;
        }
        LOG.warn("This node sets the messages of its replica of journal {} aside, and then drops it", journal);
        piecesLeft.put(
                journal,
                new ArrayList<>(replica.state().partitions().stream()
                        .map(Partition::id)
                        .sorted()
                        .toList()));
    }

    public boolean contains(int journal) {
        return piecesLeft.containsKey(journal);
    }

    public List<Integer> journals() {
        return List.copyOf(piecesLeft.keySet());
    }

    /** Returns whether it has dropped one. They take turns, smallest first, so that few messages are on the disk twice. */
    public boolean tick() {
        if (piecesLeft.isEmpty()) {
            return false;
        }
        int journal = piecesLeft.keySet().stream()
                .min(Comparator.comparingLong(id -> store.replica(id).retainedBytes()))
                .orElseThrow();
        List<Long> left = piecesLeft.getOrDefault(journal, new ArrayList<>());
        left.removeIf(piece -> salvage.isSetAside(journal, new OffsetRange(piece, 0, Long.MAX_VALUE)));
        if (!left.isEmpty()) {
            return false;
        }
        piecesLeft.remove(journal);
        store.drop(journal);
        return true;
    }
}
