package quire.storage;

import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.stream.Stream;
import quire.model.ByteReader;
import quire.model.ByteWriter;
import quire.partition.JournalState;
import quire.partition.Partition;

/** What one replica retains, as other threads may see it. The engine thread changes it. */
final class Holdings {
    static final int NO_TRANSFER = 0;

    /** Addresses of the log in which all of this replica's journal entries were truncated. */
    record Truncation(long fromAddress, long toAddress) {
        void write(ByteWriter out) {
            out.int64(fromAddress).int64(toAddress);
        }

        static Truncation read(ByteReader in) {
            return new Truncation(in.int64(), in.int64());
        }
    }

    /** One value, because an install changes all three at once. */
    private record Standing(JournalState state, int openTransfer, Set<Integer> installedTransfers) {}

    private final int key;
    private final int journal;
    private final Memtable memtable;
    private volatile Standing standing;
    private volatile List<Truncation> truncations;
    private volatile boolean dropped;

    Holdings(int key, int journal, JournalState state, List<Integer> installedTransfers, List<Truncation> truncations) {
        this.key = key;
        this.journal = journal;
        this.memtable = new Memtable(key);
        this.standing = new Standing(state, NO_TRANSFER, new TreeSet<>(installedTransfers));
        this.truncations = truncations;
    }

    static Holdings empty(int key, int journal) {
        return new Holdings(key, journal, new JournalState(), List.of(), List.of());
    }

    int key() {
        return key;
    }

    int journal() {
        return journal;
    }

    Memtable memtable() {
        return memtable;
    }

    JournalState state() {
        return standing.state;
    }

    /** Whether the batch is committed and untrimmed, or is waiting for an install. */
    boolean retains(IndexEntry entry) {
        Standing now = standing;
        if (entry.isFromTransfer() && !now.installedTransfers.contains(entry.origin())) {
            return entry.origin() == now.openTransfer;
        }
        Partition partition = now.state.partition(entry.partitionId());
        // The truncations come last: an entry is truncated before its replacement commits.
        return partition != null
                && entry.endOffset() > partition.startOffset()
                && entry.endOffset() <= partition.nextOffset()
                && !wasTruncated(entry);
    }

    private boolean wasTruncated(IndexEntry entry) {
        if (entry.origin() == IndexEntry.FROM_JOURNAL) {
            for (Truncation range : truncations) {
                if (entry.address() >= range.fromAddress && entry.address() < range.toAddress) {
                    return true;
                }
            }
        }
        return false;
    }

    List<Truncation> truncations() {
        return truncations;
    }

    void addTruncation(Truncation range) {
        truncations = Stream.concat(truncations.stream(), Stream.of(range)).toList();
    }

    void keepTruncations(Predicate<Truncation> stillOnDisk) {
        truncations = truncations.stream().filter(stillOnDisk).toList();
    }

    int openTransfer() {
        return standing.openTransfer;
    }

    List<Integer> installedTransfers() {
        return List.copyOf(standing.installedTransfers);
    }

    /** The copies of any other transfer that wasn't installed are dead from now on. */
    void setOpenTransfer(int transfer) {
        standing = new Standing(standing.state, transfer, standing.installedTransfers);
    }

    void install(JournalState state, int transfer) {
        Set<Integer> installed = new TreeSet<>(standing.installedTransfers);
        if (transfer != NO_TRANSFER) {
            installed.add(transfer);
        }
        standing = new Standing(state, NO_TRANSFER, installed);
    }

    boolean isDropped() {
        return dropped;
    }

    void drop() {
        dropped = true;
    }
}
