package quire.spi;

import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import quire.model.Outcome;
import quire.model.entry.Aborts;
import quire.model.entry.BatchBytes;
import quire.model.entry.BatchInfo;
import quire.model.entry.CommittedBatch;
import quire.model.metadata.Route;
import quire.model.metadata.Topic;

/**
 * Tenants' partitions as a client of this node sees them: whole, wherever their batches lie. Only those that this node leads can be
 * read or written. Callers bound how many calls they have open.
 */
public interface Partitions {
    /**
     * Whole batches from the first that ends after the offset, even if that exceeds {@code maxBytes}. Empty if the offset isn't
     * retained. It fails if they can't be read here just now, and may complete on any thread.
     */
    CompletableFuture<List<BatchBytes>> read(Topic topic, Route route, long offset, int maxBytes);

    /** Whether a {@link #read} from this offset would begin in memory just now. */
    boolean isFresh(Route route, long offset);

    /** A read with what the index knows of each batch, and always at the pace of a consumer's backlog. */
    CompletableFuture<List<CommittedBatch>> readStored(Topic topic, Route route, long offset, int maxBytes);

    /** The first batch that ends after the offset and has a timestamp of at least this. It fails and completes like a read. */
    CompletableFuture<Optional<BatchInfo>> findTimestamp(Topic topic, Route route, long offset, long timestamp);

    /** Every transaction with a batch before this offset has ended. It is 0 unless this node leads the partition. */
    long stableOffset(Route route);

    /**
     * The aborted transactions among some batches that have just been read, all before the stable offset. It is nearly always done at
     * once. It fails if they have been deleted or compacted since, or if markers must be read and can't be.
     *
     * @param from where the read began
     */
    CompletableFuture<Aborts> findAborts(Topic topic, Route route, List<BatchBytes> batches, long from);

    /**
     * Like a client's batch, it waits its tenant's turn and counts against the stored bytes. Completes on the engine thread.
     *
     * @param mayOverdraw whether it may take its tenant up to twice its quota of those, and pass a suspension, and use part
     *     of what is left on a full disk
     */
    CompletableFuture<Outcome> append(Topic topic, int partition, BatchBytes batch, boolean mayOverdraw);

    /** The same for a batch that is made anew for each try. One with the same producer, epoch and sequences is a repeat, whatever its bytes. */
    CompletableFuture<Outcome> appendByNumber(Topic topic, int partition, BatchBytes batch, boolean mayOverdraw);
}
