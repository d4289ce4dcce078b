package quire.spi;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.List;
import org.jspecify.annotations.Nullable;
import quire.model.OffsetRange;
import quire.model.entry.BatchInfo;
import quire.model.entry.BatchView;
import quire.model.entry.CommittedBatch;
import quire.model.entry.Entry;
import quire.model.entry.Payload;
import quire.partition.JournalState;

/** What a feature may read of this node's copy of a journal. It changes the journal only through a {@link ControlLog}. */
public interface ReplicaView {
    /** The state after the committed entries. Any thread may call it. A jump to a copied state replaces the object. */
    JournalState state();

    /** Whole committed batches, from the one that holds the first offset. Blocks on the disk. */
    List<CommittedBatch> read(OffsetRange range, int maxBytes) throws IOException;

    /** What one {@link #read} asks for. */
    record Wanted(OffsetRange range, int maxBytes) {}

    interface Visitor {
        /** @param batch lasts until this returns */
        void visit(int indexOfWanted, BatchView batch);
    }

    /**
     * Several {@link #read}s in their order, without copies on the heap. The disk hears of all before the first, so it can work on
     * many at once. Each ends early at a batch that can't be read, which the store reports if it is damaged. Blocks on the disk.
     *
     * @param scratch what it reads into, as far as the batches fit
     */
    void scan(List<Wanted> wanted, ByteBuffer scratch, Visitor visitor);

    /**
     * The first batch that ends after {@code offset}, has a journal time of at least {@code timeMillis}, and ends after
     * {@code bytesBefore} bytes of the partition. All three only ever rise along a partition. Blocks.
     *
     * @throws IOException also once this replica has been dropped. Finding no batch would have all of them trimmed.
     */
    @Nullable
    BatchInfo firstBatchAfter(long partitionId, long offset, long timeMillis, long bytesBefore) throws IOException;

    /** What a full disk has let go of, going by a later state, and this state hasn't yet. */
    List<Payload.Trim> earlyTrims();

    /** The same for what that state had evicted. */
    List<Payload.Eviction> earlyEvictions();

    /** Where the piece's batches on this disk begin. Reads and searches see none before it. Any thread may call it. */
    long localStart(long pieceId);

    /** The position that the next entry will have. */
    long end();

    /** One that the state has yet to apply: from its position up to {@link #end}. */
    Entry entry(long position);
}
