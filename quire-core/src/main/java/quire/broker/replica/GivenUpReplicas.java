package quire.broker.replica;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import quire.model.OffsetRange;
import quire.model.Ticks;
import quire.partition.Partition;
import quire.storage.Replica;
import quire.storage.Store;

/**
 * The replicas that an accepted loss has given up. Nothing here can tell which of their messages the chosen log has too, and
 * can read, so all are set aside. Only then is a replica dropped, and until then it takes no part in its journal.
 */
public final class GivenUpReplicas {
    private static final Logger LOG = LoggerFactory.getLogger(GivenUpReplicas.class);
    private static final int TURN_TICKS = 10 * Ticks.PER_SECOND;

    private final Store store;
    private final Salvage salvage;
    private final Map<Integer, List<Long>> piecesLeft = new TreeMap<>();
    private long ticksOfFirst;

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

    /** Returns whether it has dropped one. */
    public boolean tick() {
        if (piecesLeft.isEmpty()) {
            return false;
        }
        List<Integer> turns = whoseTurn();
        ticksOfFirst++;
        for (int journal : turns) {
            List<Long> left = piecesLeft.getOrDefault(journal, new ArrayList<>());
            left.removeIf(piece -> salvage.isSetAside(journal, new OffsetRange(piece, 0, Long.MAX_VALUE)));
            if (left.isEmpty()) {
                if (journal == turns.getFirst()) {
                    ticksOfFirst = 0;
                }
                piecesLeft.remove(journal);
                store.drop(journal);
                return true;
            }
        }
        return false;
    }

    /**
     * The smallest goes first, and alone, so that few messages are on the disk twice. One that takes long may be waiting for a
     * sector, so others then join it, one by one, as long as there is room for all of them to finish.
     */
    private List<Integer> whoseTurn() {
        List<Integer> bySize = piecesLeft.keySet().stream()
                .sorted(Comparator.comparingLong(this::bytesOf))
                .toList();
        long most = Math.min(bySize.size(), 1 + ticksOfFirst / TURN_TICKS);
        long room = most == 1 ? 0 : store.stats().freeBytes() / 2 - bytesOf(bySize.getFirst());
        int count = 1;
        while (count < most && bytesOf(bySize.get(count)) <= room) {
            room -= bytesOf(bySize.get(count++));
        }
        return bySize.subList(0, count);
    }

    private long bytesOf(int journal) {
        return store.replica(journal).retainedBytes();
    }
}
