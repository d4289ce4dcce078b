package quire.kafka.api.fetch;

import io.netty.buffer.ByteBuf;
import org.apache.kafka.common.protocol.Errors;
import org.jspecify.annotations.Nullable;
import quire.broker.EpochEnd;
import quire.kafka.batch.StoredBatch;
import quire.kafka.cluster.Location;
import quire.kafka.net.PooledRecords;
import quire.kafka.quota.ConnectionAllowance;
import quire.model.metadata.JournalRow;

/** What one reply will say of one partition. */
final class FetchPartitionResult {

    final FetchCursor cursor;
    private final boolean readsCommitted;
    Errors error = Errors.NONE;
    long startOffset = -1;
    long nextOffset = -1;
    long stableOffset = -1;
    /** Where the records gathered so far end. */
    long readOffset;

    /** What its tenant's quota had room for when records were last gathered. */
    int quotaRoomBytes;

    /** The node that the consumer is to ask instead. */
    int referredTo = JournalRow.NOBODY;

    /** Where the offsets were last read. Null if they weren't. */
    Location.@Nullable Here source;

    /** Waiting for a read from disk: its own, or that of a partition ahead of it. */
    boolean isDeferred;

    /** Whether there was nothing to read at its cursor when the offsets were last read. */
    boolean isAtEnd;

    /** Set if the {@link DivergenceChecks} found that the client has read what is no longer there. */
    @Nullable
    EpochEnd divergence;

    @Nullable
    PooledRecords records;

    /** Null unless the consumer reads only what is committed, and a transaction wrote some of the records. */
    @Nullable
    TransactionalRecords transactions;

    private boolean endsInALoss;

    FetchPartitionResult(FetchCursor cursor, boolean readsCommitted) {
        this.readsCommitted = readsCommitted;
        this.cursor = cursor;
        readOffset = cursor.offset;
    }

    boolean isRefused() {
        return error != Errors.NONE || divergence != null || referredTo != JournalRow.NOBODY;
    }

    /** Whether there are messages at its cursor, and neither an error nor its tenant's throttling explains their absence. */
    boolean isOwedRecords() {
        return !isRefused()
                && !isAtEnd
                && source != null
                && cursor.offset >= source.startOffset()
                && quotaRoomBytes != ConnectionAllowance.OVERDRAWN;
    }

    int sizeBytes() {
        return records == null ? 0 : records.sizeInBytes();
    }

    /** Where the records that this consumer may have end. */
    long visibleEnd() {
        return readsCommitted ? stableOffset : nextOffset;
    }

    /** Cuts off the batches that this reply may not have. */
    void cutToVisible(ByteBuf batches) {
        if (records != null && batches.getLong(0) < readOffset) {
            // A cleaning has ended within this batch, or packed it anew. Clients would deliver the overlap again.
            StoredBatch.cutAt(batches, 0);
        } else if (readsCommitted) {
            // An abort's marker may have been lost there, and the consumer would keep dropping that producer.
            boolean followsALoss = endsInALoss || (transactions != null && batches.getLong(0) > readOffset);
            StoredBatch.cutAt(batches, followsALoss ? readOffset : Math.min(stableOffset, endOfFirstLoss(batches)));
        }
    }

    private static long endOfFirstLoss(ByteBuf batches) {
        for (int at = 0; at < batches.writerIndex(); at += StoredBatch.sizeAt(batches, at)) {
            var batch = new StoredBatch(batches, at);
            if (batch.mayHideAnAbort()) {
                return batch.endOffset();
            }
        }
        return Long.MAX_VALUE;
    }

    /** Takes over a buffer of whole batches. */
    void add(ByteBuf batches) {
        for (int at = 0; at < batches.writerIndex(); at += StoredBatch.sizeAt(batches, at)) {
            var batch = new StoredBatch(batches, at);
            if (readsCommitted && batch.isTransactional() && transactions == null) {
                transactions = new TransactionalRecords(Math.max(readOffset, batch.baseOffset()));
            }
            if (transactions != null) {
                transactions.note(batch.producerId(), batch.baseOffset());
            }
            readOffset = batch.endOffset();
            endsInALoss = readsCommitted && batch.mayHideAnAbort();
        }
        // More may have been committed since the partition's end was read, and no record may lie beyond that end.
        nextOffset = Math.max(nextOffset, readOffset);
        if (records == null) {
            records = new PooledRecords();
        }
        records.add(batches);
    }

    void discardRecords() {
        transactions = null;
        endsInALoss = false;
        if (records != null) {
            records.release();
            records = null;
        }
    }
}
