package quire.feature.transactions.state;

import java.util.Collections;
import java.util.List;
import quire.model.codec.ByteReader;
import quire.model.codec.ByteWriter;

/**
 * All that a coordinator knows of one transactional id.
 *
 * @param revision changes whenever the grant does, or a transaction opens. It is never {@link #ABSENT}.
 * @param changedMillis the journal's time at that change, and so at the start of an open transaction
 * @param enlisted the open transaction's partitions, in order; empty if none is open
 * @param latest the last transaction to be decided
 * @param earlier the one before, if that was decided before all had confirmed it. No transaction opens until they have.
 */
public record TransactionRow(
        String transactionalId,
        long revision,
        long changedMillis,
        Grant grant,
        List<Long> enlisted,
        Ending latest,
        Ending earlier) {
    /** Stands for the revision of an id that has no row. */
    public static final long ABSENT = -1;

    private static final int FIXED_BYTES = 160;

    public boolean isOpen() {
        return !enlisted.isEmpty();
    }

    /** That of the open transaction, or else of the next. */
    public long serial() {
        return latest.decision().serial() + 1;
    }

    /** Only while a transaction is open. */
    public long deadlineMillis() {
        return changedMillis + grant.timeoutMillis();
    }

    public boolean isSettled() {
        return latest.isSettled() && earlier.isSettled();
    }

    public boolean isIdle() {
        return !isOpen() && isSettled();
    }

    public boolean hasEnlisted(long partitionId) {
        return Collections.binarySearch(enlisted, partitionId) >= 0;
    }

    /** About what it adds to a copy of the journal's state, in bytes. */
    public int weight() {
        return FIXED_BYTES
                + transactionalId.length()
                + Long.BYTES
                        * (enlisted.size()
                                + latest.partitionIds().size()
                                + earlier.partitionIds().size());
    }

    void write(ByteWriter out) {
        out.string(transactionalId)
                .int64(revision)
                .int64(changedMillis)
                .struct(grant, Grant::write)
                .list(enlisted, (id, each) -> each.int64(id))
                .struct(latest, Ending::write)
                .struct(earlier, Ending::write);
    }

    static TransactionRow read(ByteReader in) {
        return new TransactionRow(
                in.string(),
                in.int64(),
                in.int64(),
                in.struct(Grant::read),
                in.list(ByteReader::int64),
                in.struct(Ending::read),
                in.struct(Ending::read));
    }
}
