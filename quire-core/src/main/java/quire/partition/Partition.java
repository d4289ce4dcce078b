package quire.partition;

import java.util.List;
import java.util.OptionalInt;
import quire.model.OffsetGaps;
import quire.model.Piece;
import quire.model.entry.BatchBytes;
import quire.model.entry.Handoff;
import quire.model.entry.Payload;
import quire.model.entry.SavedPiece;
import quire.model.entry.SealedPiece;
import quire.model.metadata.Route;
import quire.spi.PieceView;

/**
 * All that a partition costs in memory. One that was never written to doesn't even have this. One that has moved has one
 * for each {@link Piece}, in that piece's journal, and the offsets and sizes here are the piece's unless they say otherwise.
 */
public final class Partition implements PieceView {
    /** How many numbers it takes in a checkpoint. */
    static final int WORDS = 9;

    private static final int UNKNOWN_EPOCH = -1;

    /**
     * What only a bucket or a size limit gives it. Other partitions share one.
     *
     * @param limitApplied the lowest size limit that has been applied since it last grew
     */
    private record Rare(long evictedOffset, long bytesBeforeEvicted, int lastEvictedEpoch, long limitApplied) {
        static final Rare NONE = new Rare(0, 0, UNKNOWN_EPOCH, Long.MAX_VALUE);

        Rare withLimit(long limit) {
            return limit == limitApplied ? this : new Rare(evictedOffset, bytesBeforeEvicted, lastEvictedEpoch, limit);
        }
    }

    private final long id;
    private volatile long bornMillis;
    private volatile long startOffset;
    private volatile long nextOffset;
    private volatile int startEpoch;
    private volatile int lastEpoch;
    private volatile Rare rare = Rare.NONE;
    private volatile Piece piece = Piece.FIRST;
    private long maxTimestamp = Long.MIN_VALUE;
    private long bytesBeforeStart;
    private long bytesEver;
    private long oldestMillis;

    /** Its place in the {@link DueQueue}, or -1. */
    int queueIndex = -1;

    long dueMillis;

    Partition(long id) {
        this(id, 0);
    }

    Partition(long id, long bornMillis) {
        this.id = id;
        this.bornMillis = bornMillis;
    }

    /** @param nowMillis this journal's time */
    static Partition continuing(Handoff handoff, long nowMillis, long bornMillis) {
        Route route = handoff.route();
        SealedPiece previous = handoff.history().getLast();
        List<SealedPiece> history = handoff.history().stream()
                .map(row -> row.withClockAhead(nowMillis))
                .toList();
        Partition partition = new Partition(route.pieceId(), bornMillis);
        partition.piece = new Piece(route.piece(), route.epochShift(), false, history, handoff.gaps());
        partition.startOffset = handoff.startOffset();
        partition.nextOffset = handoff.startOffset();
        partition.lastEpoch = previous.lastEpoch();
        partition.oldestMillis = nowMillis;
        return partition;
    }

    static Partition openCopy(Payload.OpenCopy open, long nowMillis) {
        Partition copy = new Partition(open.copyId(), nowMillis);
        copy.piece = new Piece(open.number(), 0, false, List.of(), OffsetGaps.NONE);
        copy.startOffset = open.startOffset();
        copy.nextOffset = open.startOffset();
        return copy;
    }

    static Partition restoring(SavedPiece saved) {
        SealedPiece extent = saved.extent();
        Partition partition = new Partition(saved.id(), saved.bornMillis());
        partition.piece = saved.piece().equals(Piece.FIRST) ? Piece.FIRST : saved.piece();
        partition.startOffset = extent.startOffset();
        partition.nextOffset = extent.endOffset();
        partition.startEpoch = extent.startEpoch();
        partition.lastEpoch = extent.lastEpoch();
        partition.maxTimestamp = extent.maxTimestamp();
        partition.oldestMillis = extent.oldestMillis();
        partition.bytesEver = saved.bytesEver();
        partition.bytesBeforeStart = saved.bytesEver() - extent.retainedBytes();
        partition.evict(extent.endOffset(), saved.bytesEver());
        return partition;
    }

    /** Its row in the list of later pieces. */
    public SealedPiece asSealedPiece(int journal) {
        return new SealedPiece(
                piece.number(),
                journal,
                startOffset,
                nextOffset,
                retainedBytes(),
                oldestMillis,
                maxTimestamp,
                startEpoch,
                lastEpoch);
    }

    /** Any thread may read it. */
    @Override
    public Piece piece() {
        return piece;
    }

    void setPiece(Piece changed) {
        piece = changed;
    }

    void listCopies(List<SealedPiece> copies, List<SealedPiece> remainders, long keptBefore) {
        int firstEpoch = piece.oldestRetained() instanceof SealedPiece oldest ? oldest.startEpoch() : startEpoch;
        piece = piece.withCopies(copies, firstRetainedOffset(), firstEpoch, remainders, keptBefore);
        forgetLimit();
    }

    private void forgetLimit() {
        if (rare.limitApplied != Long.MAX_VALUE) {
            rare = rare.withLimit(Long.MAX_VALUE);
        }
    }

    /** Where the whole partition starts, which may be in an earlier piece, or in a gap. Any thread may read it. */
    @Override
    public long firstRetainedOffset() {
        // In this order, since cleaned copies are listed before the piece's own start moves past their messages.
        long ownStart = startOffset;
        Piece now = piece;
        return now.gaps()
                .skipBack(now.oldestRetained() instanceof SealedPiece oldest ? oldest.startOffset() : ownStart);
    }

    @Override
    public long firstMessageOffset() {
        return piece.gaps().skip(firstRetainedOffset());
    }

    /** Any thread may read it. */
    @Override
    public long firstUncleanedOffset() {
        long start = firstRetainedOffset();
        Piece now = piece;
        return now.gaps().skip(Math.max(start, now.cleanedEnd()));
    }

    /** Where the whole partition's messages end, which is before a gap that none follows. Any thread may read it. */
    public long endOffset() {
        return piece.gaps().skipBack(nextOffset);
    }

    /** Other threads may read it, for reports, but may see an old value. */
    public long retainedBytesWithHistory() {
        return retainedBytes() + piece.bytesInHistory();
    }

    @Override
    public long id() {
        return id;
    }

    /**
     * The journal time at which it was opened. An older batch with its id is of a dropped piece, whose offsets it may
     * use again after lost metadata. Any thread may read it.
     */
    @Override
    public long bornMillis() {
        return bornMillis;
    }

    /** Any thread may read it. */
    @Override
    public long startOffset() {
        return startOffset;
    }

    /** Any thread may read it. */
    @Override
    public long localStart() {
        return Math.max(startOffset, rare.evictedOffset);
    }

    /** Any thread may read it. It outlives the partition's data. */
    @Override
    public long nextOffset() {
        return nextOffset;
    }

    /** The leader epoch of its first retained message, unless it is empty. Any thread may read it. */
    public int startEpoch() {
        return startEpoch;
    }

    /** The leader epoch of the last message that it ever held. Any thread may read it; it moves before the next offset does. */
    public int lastEpoch() {
        return lastEpoch;
    }

    public boolean isEmpty() {
        return startOffset == nextOffset;
    }

    /** The size of every batch that it has ever held. Other threads may read it, but may see an old value. */
    @Override
    public long bytesEver() {
        return bytesEver;
    }

    /** Other threads may read it, for reports, but may see an old value. */
    @Override
    public long retainedBytes() {
        return bytesEver - bytesBeforeStart;
    }

    /** Other threads may read it, for reports, but may see an old value. */
    @Override
    public long localBytes() {
        return bytesEver - Math.max(bytesBeforeStart, rare.bytesBeforeEvicted);
    }

    /** Other threads may read it, but may see an old value. */
    @Override
    public long bytesBeforeStart() {
        return bytesBeforeStart;
    }

    /** Whether some of its retained batches are only in the bucket. Any thread may ask. */
    public boolean hasEvicted() {
        return rare.evictedOffset > startOffset;
    }

    /** The eviction that leads to its local start. */
    public Payload.Eviction eviction() {
        return new Payload.Eviction(id, localStart(), bytesEver - localBytes());
    }

    void evict(long localStart, long bytesBefore) {
        if (localStart > localStart() && localStart <= nextOffset) {
            int epoch = localStart == nextOffset || startEpoch == lastEpoch ? lastEpoch : UNKNOWN_EPOCH;
            rare = new Rare(localStart, bytesBefore, epoch, rare.limitApplied);
        }
    }

    /** The leader epoch of the message before that offset, if evictions end there and this is known without the bucket. Any thread may ask. */
    public OptionalInt evictedEpochBefore(long offset) {
        Rare now = rare;
        return now.evictedOffset == offset && now.lastEvictedEpoch != UNKNOWN_EPOCH
                ? OptionalInt.of(now.lastEvictedEpoch)
                : OptionalInt.empty();
    }

    /** False from when such a size limit was applied until it grows. Its oldest batch may keep it over the limit. */
    public boolean isWorthTrimmingTo(long limit) {
        return limit < rare.limitApplied;
    }

    /** A size limit was applied, to it or its earlier pieces, when it had held so many bytes itself. Older trims give 0 for it. */
    void onSizeJudged(long bytes, long limit) {
        if (bytes >= bytesEver && limit > 0) {
            rare = rare.withLimit(Math.min(rare.limitApplied, limit));
        }
    }

    /** No retained batch has an earlier journal time than this. */
    public long oldestMillis() {
        return oldestMillis;
    }

    void append(BatchBytes batch, int sizeBytes, long timeMillis) {
        int epoch = batch.leaderEpoch();
        if (isEmpty()) {
            oldestMillis = timeMillis;
            startEpoch = epoch;
        }
        if (timeMillis < bornMillis) {
            // Journal time never goes back, but no batch of its own may depend on that to stay.
            bornMillis = timeMillis;
        }
        if (epoch != lastEpoch) {
            lastEpoch = epoch;
        }
        maxTimestamp = Math.max(maxTimestamp, batch.maxTimestamp());
        bytesEver += sizeBytes;
        forgetLimit();
        nextOffset = batch.baseOffset() + batch.recordCount();
    }

    void trim(Payload.Trim trim) {
        if (trim.startOffset() >= startOffset && trim.startOffset() <= nextOffset) {
            if (trim.startOffset() > piece.gaps().skip(Math.max(startOffset, piece.cleanedEnd()))) {
                piece = piece.withHistoryEmptied();
            }
            bytesBeforeStart = Math.max(bytesBeforeStart, trim.bytesBefore());
            oldestMillis = Math.max(oldestMillis, trim.oldestMillis());
            if (trim.bytesJudged() > 0) {
                onSizeJudged(trim.bytesJudged(), trim.limitJudged());
            }
            startOffset = trim.startOffset();
            startEpoch = Math.max(startEpoch, trim.startEpoch());
        }
    }

    @Override
    public long maxTimestamp() {
        return maxTimestamp;
    }

    void write(long[] words, int at) {
        words[at] = id;
        words[at + 1] = startOffset;
        words[at + 2] = nextOffset;
        words[at + 3] = bytesBeforeStart;
        words[at + 4] = bytesEver;
        words[at + 5] = oldestMillis;
        words[at + 6] = (long) startEpoch << 32 | Integer.toUnsignedLong(lastEpoch);
        words[at + 7] = maxTimestamp;
        words[at + 8] = bornMillis;
    }

    /** Takes on what {@link #write} wrote, which leaves out its piece and local start. */
    void read(long[] words, int at) {
        startOffset = words[at + 1];
        nextOffset = words[at + 2];
        bytesBeforeStart = words[at + 3];
        bytesEver = words[at + 4];
        oldestMillis = words[at + 5];
        startEpoch = (int) (words[at + 6] >> 32);
        lastEpoch = (int) words[at + 6];
        maxTimestamp = words[at + 7];
        bornMillis = words[at + 8];
        piece = Piece.FIRST;
        rare = Rare.NONE.withLimit(rare.limitApplied);
    }
}
