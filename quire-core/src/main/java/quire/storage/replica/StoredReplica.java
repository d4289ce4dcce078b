package quire.storage.replica;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Set;
import java.util.function.IntFunction;
import java.util.function.LongConsumer;
import java.util.random.RandomGenerator;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import quire.model.OffsetRange;
import quire.model.codec.ByteWriter;
import quire.model.entry.BatchBody;
import quire.model.entry.BatchInfo;
import quire.model.entry.CommittedBatch;
import quire.model.entry.Entry;
import quire.model.entry.Payload;
import quire.partition.JournalState;
import quire.partition.Partition;
import quire.partition.StateDiff;
import quire.registry.EntryCodec;
import quire.storage.Replica;
import quire.storage.index.IndexEntry;
import quire.storage.log.LogCache;
import quire.storage.log.LogRecord;
import quire.storage.log.LogRecord.Kind;
import quire.storage.log.LogWriter;
import quire.storage.runtime.TaskRunner;

/** A replica in the shared log: it writes a record for each change, and works out how much of it is flushed. */
public final class StoredReplica implements Replica {
    private final JournalTail tail;
    private final ReplicaContents contents;
    private final LogWriter log;
    private final LogCache cache;
    private final TaskRunner tasks;
    private final PartitionReader reader;
    private final FreshReader fresh;
    private final RandomGenerator random;
    private final LongConsumer onBatchWritten;
    private final Set<StoredReplica> unflushed;
    private long flushedEnd;
    /** Where the next copies lead, until the log has been told. */
    private @Nullable Transfer unloggedGoal;
    /** The last install's record, and the position that it jumped to. */
    private long installAddress = -1;

    private long installPosition;

    /**
     * @param tail all of which is flushed
     * @param unflushed it adds itself there whenever a flush may raise its {@link #flushedEnd}
     */
    StoredReplica(
            JournalTail tail,
            LogWriter log,
            LogCache cache,
            PartitionReader reader,
            TaskRunner tasks,
            RandomGenerator random,
            LongConsumer onBatchWritten,
            Set<StoredReplica> unflushed) {
        this.unflushed = unflushed;
        this.tail = tail;
        this.contents = tail.contents();
        this.log = log;
        this.cache = cache;
        this.tasks = tasks;
        this.reader = reader;
        this.fresh = new FreshReader(contents, cache);
        this.random = random;
        this.onBatchWritten = onBatchWritten;
        this.flushedEnd = tail.end();
    }

    public JournalTail tail() {
        return tail;
    }

    @Override
    public JournalState state() {
        return contents.state();
    }

    @Override
    public long start() {
        tail.shed(cache.oldestAddress());
        return tail.start();
    }

    @Override
    public long committedEnd() {
        return tail.committedEnd();
    }

    @Override
    public long flushedEnd() {
        return flushedEnd;
    }

    @Override
    public long end() {
        return tail.end();
    }

    @Override
    public int epochBefore(long position) {
        return tail.epochBefore(position);
    }

    @Override
    public Entry entry(long position) {
        Entry uncommitted = tail.uncommittedEntry(position);
        if (uncommitted != null) {
            return uncommitted;
        }
        JournalTail.Extent extent = tail.extent(position);
        int checksum = tail.bodyChecksum(position);
        int copied = checksum == JournalTail.NO_BODY ? extent.length() : LogRecord.BYTES_BEFORE_MESSAGES;
        ByteBuffer bytes = ByteBuffer.allocate(copied);
        if (!cache.copy(extent.address(), copied, bytes)) {
            throw new IllegalArgumentException("entry " + position + " is before the start, " + start());
        }
        var record = new LogRecord(extent.address(), bytes.flip());
        return checksum == JournalTail.NO_BODY
                ? record.entry()
                : record.entryWith(new BatchBody(cache, extent.address() + copied, extent.length() - copied, checksum));
    }

    @Override
    public void append(Entry entry) {
        require(entry.position() == end(), "append at", entry.position());
        long address = log.nextAddress();
        IndexEntry located = null;
        if (entry.payload() instanceof Payload.Batch batch) {
            located = tail.locate(batch, entry.timeMillis(), address);
            onBatchWritten.accept(batch.partitionId());
            log.appendBatch(located, entry, committedEnd(), batch.bytes());
        } else {
            ByteWriter body = startBody().struct(entry, EntryCodec::write);
            log.append(Kind.CONTROL, contents.key(), body.toArray());
        }
        tail.add(entry, located, address, (int) (log.endAddress() - address));
        unflushed.add(this);
    }

    @Override
    public void truncate(long newEnd) {
        require(newEnd >= committedEnd(), "truncate to", newEnd);
        if (newEnd < end()) {
            byte[] body = startBody().int64(newEnd).toArray();
            tail.truncate(newEnd, log.append(Kind.TRUNCATE, contents.key(), body));
            flushedEnd = Math.min(flushedEnd, newEnd);
        }
    }

    @Override
    public void commit(long newCommittedEnd) {
        require(newCommittedEnd <= end(), "commit up to", newCommittedEnd);
        tail.commit(newCommittedEnd, entry -> tasks.applied(contents.journal(), entry));
    }

    @Override
    public @Nullable String applyFailure() {
        return tail.applyFailure();
    }

    @Override
    public void storeCopies(List<CommittedBatch> batches) {
        for (CommittedBatch batch : batches) {
            int origin = state().hasApplied(batch) ? IndexEntry.MENDED : transfer();
            IndexEntry located = IndexEntry.of(
                    contents.key(),
                    batch.partitionId(),
                    batch.bytes(),
                    batch.timeMillis(),
                    batch.bytesBefore(),
                    log.nextAddress(),
                    origin);
            onBatchWritten.accept(batch.partitionId());
            log.appendCopy(located, batch.bytes());
            batch.bytes().release();
            contents.addCopy(located);
        }
    }

    /** Random rather than counted, since a count could repeat after a crash and revive abandoned copies. */
    private int transfer() {
        contents.abandonIfSuspended();
        if (contents.openTransfer() == ReplicaContents.NO_TRANSFER) {
            contents.setOpenTransfer(random.nextInt(IndexEntry.FIRST_TRANSFER, Integer.MAX_VALUE));
        }
        if (unloggedGoal != null) {
            Transfer aimed = unloggedGoal.numbered(contents.openTransfer());
            unloggedGoal = null;
            log.append(
                    Kind.TRANSFER,
                    contents.key(),
                    startBody().struct(aimed, Transfer::write).toArray());
            contents.aim(aimed);
        }
        return contents.openTransfer();
    }

    @Override
    public boolean aimCopiesAt(JournalState goal) {
        Transfer earlier = contents.resumable();
        boolean resumes = earlier != null && earlier.leadsTo(goal);
        if (earlier != null && resumes) {
            contents.aim(earlier);
        } else {
            abandonCopies();
        }
        unloggedGoal = Transfer.towards(goal);
        return resumes;
    }

    @Override
    public long copiedEnd(OffsetRange range, JournalState goal, int maxBatches) {
        return goal.partition(range.partitionId()) instanceof Partition partition
                ? reader.copiedEnd(range, partition.bornMillis(), maxBatches)
                : range.from();
    }

    @Override
    public void suspendCopies() {
        unloggedGoal = null;
        contents.suspendTransfer();
    }

    @Override
    public void trimEarly(JournalState later) {
        // No record is needed: the checkpoint that lets the files be deleted has the trims.
        contents.trimEarly(StateDiff.trimsMade(state(), later), StateDiff.evictionsMade(state(), later));
    }

    @Override
    public List<Payload.Trim> earlyTrims() {
        return contents.earlyTrims();
    }

    @Override
    public List<Payload.Eviction> earlyEvictions() {
        return contents.earlyEvictions();
    }

    @Override
    public long localStart(long pieceId) {
        return contents.localStart(pieceId);
    }

    @Override
    public long retainedBytes() {
        return contents.retainedBytes();
    }

    @Override
    public long startOffset(long partitionId) {
        return contents.startOffset(partitionId);
    }

    @Override
    public void abandonCopies() {
        unloggedGoal = null;
        contents.setOpenTransfer(ReplicaContents.NO_TRANSFER);
    }

    @Override
    public void install(JournalState state) {
        require(state.position() >= committedEnd(), "install a state at", state.position());
        unloggedGoal = null;
        contents.abandonIfSuspended();
        int transfer = contents.openTransfer();
        byte[] body = startBody().int32(transfer).bytes(state.encode()).toArray();
        flushedEnd = Math.min(flushedEnd, committedEnd());
        installAddress = log.append(Kind.INSTALL, contents.key(), body);
        installPosition = state.position();
        tail.install(state, transfer, installAddress);
        unflushed.add(this);
    }

    /** Writes the uncommitted entries again, so that the damaged segment that held some of them can be rewritten. */
    public void rewriteUncommitted() {
        List<Entry> entries =
                LongStream.range(committedEnd(), end()).mapToObj(this::entry).toList();
        byte[] body = startBody().int64(end()).toArray();
        tail.truncate(committedEnd(), log.append(Kind.REWRITE, contents.key(), body));
        entries.forEach(this::append);
    }

    /** Takes note of the log's latest flush. Returns whether {@link #flushedEnd} rose. */
    boolean noteFlush() {
        long before = flushedEnd;
        if (installAddress < log.flushedAddress()) {
            flushedEnd = Math.max(flushedEnd, installPosition);
            while (flushedEnd < end() && tail.address(flushedEnd) < log.flushedAddress()) {
                flushedEnd++;
            }
        }
        return flushedEnd > before;
    }

    private ByteWriter startBody() {
        require(!contents.isDropped(), "write, having been dropped, at", end());
        return new ByteWriter().int64(committedEnd());
    }

    private void require(boolean allowed, String action, long position) {
        if (!allowed) {
            throw new IllegalStateException("journal %d, committed to %d and ending at %d, can't %s %d"
                    .formatted(contents.journal(), committedEnd(), end(), action, position));
        }
    }

    @Override
    public @Nullable ByteBuffer readFresh(
            long partitionId, long offset, int maxBytes, IntFunction<ByteBuffer> allocator) {
        return fresh.read(partitionId, offset, maxBytes, allocator);
    }

    @Override
    public @Nullable BatchInfo freshBatchBeforeLaterEpoch(long partitionId, int epoch) {
        return fresh.lastBatchBeforeLaterEpoch(partitionId, epoch);
    }

    @Override
    public List<CommittedBatch> freshBatches(long partitionId, long offset, int maxBytes) {
        return fresh.batches(partitionId, offset, maxBytes);
    }

    @Override
    public @Nullable BatchInfo freshBatchAtByte(long partitionId, long bytesBefore) {
        return fresh.batchAtByte(partitionId, bytesBefore);
    }

    @Override
    public boolean isFresh(long partitionId, long offset) {
        return fresh.has(partitionId, offset);
    }

    @Override
    public List<CommittedBatch> read(OffsetRange range, int maxBytes) throws IOException {
        return reader.read(range, maxBytes);
    }

    @Override
    public void scan(List<Wanted> wanted, ByteBuffer scratch, Visitor visitor) {
        BatchScan.run(reader, wanted, scratch, visitor);
    }

    @Override
    public @Nullable BatchInfo firstBatchAfter(long partitionId, long offset, long timeMillis, long bytesBefore)
            throws IOException {
        return reader.firstBatchAfter(partitionId, offset, timeMillis, bytesBefore);
    }

    @Override
    public @Nullable BatchInfo firstBatchAfterEpoch(long partitionId, int epoch) throws IOException {
        return reader.firstBatchAfterEpoch(partitionId, epoch);
    }

    @Override
    public @Nullable BatchInfo firstBatchWithTimestamp(long partitionId, long offset, long timestamp)
            throws IOException {
        return reader.firstBatchWithTimestamp(partitionId, offset, timestamp);
    }
}
