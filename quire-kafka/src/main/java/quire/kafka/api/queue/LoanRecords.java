package quire.kafka.api.queue;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.apache.kafka.common.message.ShareFetchResponseData;
import org.jspecify.annotations.Nullable;
import quire.feature.queues.Claim;
import quire.feature.queues.QueueDesk;
import quire.feature.queues.QueueWorker;
import quire.feature.queues.state.OffsetMap;
import quire.kafka.batch.Inflation;
import quire.kafka.batch.StoredBatch;
import quire.kafka.cluster.Location;
import quire.kafka.cluster.PartitionRef;
import quire.kafka.net.PooledRecords;
import quire.model.OffsetGaps;
import quire.model.WatchedFuture;
import quire.model.entry.Aborts;

/** The batches that hold one loan's messages, gathered a read at a time. One thread has it at a time. */
final class LoanRecords {
    /** A batch of this size is cut down if most of it is other workers'. A tenant pays for all that is sent, at each delivery. */
    private static final int LARGE_BATCH_BYTES = 4 << 10;

    final PartitionRef partition;
    final Location.Here here;
    final Claim.Loan loan;
    boolean hasFailed;

    /** With their counts of deliveries. */
    private final OffsetMap<Integer> lent = new OffsetMap<>();

    private final List<OffsetGaps.Gap> empty = new ArrayList<>(0);
    private final PooledRecords records = new PooledRecords();

    /** All that is lent before this offset has been gathered. */
    private long readOffset;

    private long bytesPerOffset;
    private long surchargeBytes;

    LoanRecords(PartitionRef partition, Location.Here here, Claim.Loan loan) {
        this.partition = partition;
        this.here = here;
        this.loan = loan;
        this.bytesPerOffset = loan.bytesPerOffset();
        loan.lease().deliveries().forEach(each -> lent.add(each.from(), each.to(), each.deliveries()));
        here.journal().gaps(here.pieceId()).all().stream()
                .filter(gap -> countLent(gap.from(), gap.to()) > 0)
                .forEach(gap -> noteEmpty(gap.from(), gap.to()));
    }

    /** The offsets to read next, or null. */
    OffsetMap.@Nullable Run<Integer> missing() {
        return lent.firstAfter(readOffset) instanceof OffsetMap.Run<Integer> run
                ? new OffsetMap.Run<>(Math.max(run.from(), readOffset), run.to(), run.value())
                : null;
    }

    /** A read goes by bytes, so this guesses how many reach that far. */
    long guessBytes(OffsetMap.Run<Integer> run) {
        return run.count() * bytesPerOffset;
    }

    /** Cuts off the batches of open transactions, which may have been lent before the group's isolation level was changed. */
    void cutToVisible(ByteBuf batches) {
        if (sizeBytes() > 0 && batches.getLong(0) < readOffset) {
            // After a cleaning, a batch may overlap those that the reply has. It waits for the next.
            StoredBatch.cutAt(batches, 0);
        } else if (loan.readsCommitted()) {
            StoredBatch.cutAt(batches, here.stableOffset());
        }
    }

    /** Those that must not be delivered, among the batches that a read at this offset gave. */
    CompletableFuture<Aborts> findAborts(long offset, ByteBuf batches) {
        long from = Long.MAX_VALUE;
        long to = offset;
        for (int at = 0; loan.readsCommitted() && at < batches.writerIndex(); at += StoredBatch.sizeAt(batches, at)) {
            var batch = new StoredBatch(batches, at);
            from = batch.isTransactional() ? Math.min(from, Math.max(offset, batch.baseOffset())) : from;
            to = batch.endOffset();
        }
        return from < to
                ? here.journal().findAborts(here.topic(), here.route(), from, to, Aborts.Patience.BRIEF)
                : WatchedFuture.completedFuture(Aborts.NONE);
    }

    /** Whether {@link #take} would have to go through a batch's messages, which may be too long a job for an event loop. */
    boolean needsParsing(ByteBuf batches) {
        for (int at = 0; at < batches.writerIndex(); at += StoredBatch.sizeAt(batches, at)) {
            if (needsCutting(new StoredBatch(batches, at))) {
                return true;
            }
        }
        return false;
    }

    private boolean needsCutting(StoredBatch batch) {
        // A client parses a whole batch, so another message of it could be what this one's workers die of.
        boolean hasCompany = loan.lease().isAlone() && batch.endOffset() - batch.baseOffset() > 1;
        if (batch.isControl() || (batch.isDense() && batch.sizeBytes() < LARGE_BATCH_BYTES && !hasCompany)) {
            return false;
        }
        long wanted = countLent(batch.baseOffset(), batch.endOffset());
        return wanted > 0 && (hasCompany || !batch.isDense() || 4 * wanted <= batch.endOffset() - batch.baseOffset());
    }

    private long countLent(long from, long to) {
        long count = 0;
        for (long offset = from;
                offset < to && lent.firstAfter(offset) instanceof OffsetMap.Run<Integer> run;
                offset = run.to()) {
            count += Math.max(0, Math.min(to, run.to()) - Math.max(offset, run.from()));
        }
        return count;
    }

    /** Keeps what it needs of the batches that a read at this offset gave. The caller still releases the buffer. */
    void take(long offset, ByteBuf batches, Aborts aborts) {
        readOffset = offset;
        int keptFrom = 0;
        int at = 0;
        // It stops after a batch that inflates enormously, so that the tenant pays before the next is opened.
        long paid = surchargeBytes;
        while (at < batches.writerIndex() && lent.firstAfter(readOffset) != null && surchargeBytes == paid) {
            var batch = new StoredBatch(batches, at);
            boolean isHidden = batch.isControl() || (batch.isTransactional() && aborts.cover(batch.header()));
            noteEmpty(readOffset, isHidden ? batch.endOffset() : batch.baseOffset());
            boolean isCut = needsCutting(batch);
            if (isCut || countLent(batch.baseOffset(), batch.endOffset()) == 0) {
                keep(batches, keptFrom, at);
                keptFrom = at + batch.sizeBytes();
            }
            if (isCut) {
                cut(batch);
            }
            bytesPerOffset = Math.ceilDiv(batch.sizeBytes(), batch.endOffset() - batch.baseOffset());
            readOffset = batch.endOffset();
            at += batch.sizeBytes();
        }
        keep(batches, keptFrom, at);
    }

    private void keep(ByteBuf batches, int from, int to) {
        if (from < to) {
            records.add(batches.retainedSlice(from, to - from));
        }
    }

    private void cut(StoredBatch batch) {
        StoredBatch.Excerpt excerpt = batch.excerpt(
                offset -> lent.firstAfter(offset) instanceof OffsetMap.Run<Integer> run
                        ? Math.max(offset, run.from())
                        : StoredBatch.NO_MORE,
                this::noteEmpty);
        surchargeBytes += Inflation.surchargeBytes(excerpt.inflatedBytes());
        if (excerpt.bytes().hasRemaining()) {
            records.add(Unpooled.wrappedBuffer(excerpt.bytes()));
        }
    }

    /** The whole gap is reported, so that the queue passes over a long one at once. */
    private void noteEmpty(long from, long to) {
        if (countLent(from, to) > 0) {
            lent.remove(from, to);
            empty.add(new OffsetGaps.Gap(from, to));
        }
    }

    /** Ends the reading, and tells the engine if the reply won't have all that was lent. */
    void amend(QueueDesk desk, QueueWorker worker) {
        if (!lent.remove(readOffset, Long.MAX_VALUE).isEmpty() || !empty.isEmpty()) {
            desk.amend(worker, loan, empty, readOffset);
        }
    }

    boolean isEmpty() {
        return lent.isEmpty();
    }

    int sizeBytes() {
        return records.sizeInBytes();
    }

    /** What the tenant pays for it. */
    long costBytes() {
        return sizeBytes() + surchargeBytes;
    }

    void describeIn(ShareFetchResponseData.PartitionData entry) {
        entry.setRecords(records);
        for (OffsetMap.Run<Integer> run : lent.runs()) {
            entry.acquiredRecords()
                    .add(new ShareFetchResponseData.AcquiredRecords()
                            .setFirstOffset(run.from())
                            .setLastOffset(run.to() - 1)
                            .setDeliveryCount((short) Math.min(run.value(), Short.MAX_VALUE)));
        }
    }

    /** For records that won't be sent. */
    void release() {
        records.release();
    }
}
