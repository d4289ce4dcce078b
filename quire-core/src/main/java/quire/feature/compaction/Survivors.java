package quire.feature.compaction;

import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.LongPredicate;
import quire.model.entry.CommittedBatch;
import quire.spi.BatchFormat;
import quire.spi.BatchFormat.KeyDigest;
import quire.spi.BatchFormat.Records;

/**
 * Decides which records one pass keeps. Those that stay only because a queue needs them, or their batch can't be divided, are <b>leftovers</b>. The next pass reads
 * their keys again, since they must go in the end, and no tombstone may go before them. A reader may have just got one, so
 * its tombstone's time begins only when it goes.
 */
final class Survivors {
    private final LatestOffsets latest;
    private final QueuedJobs jobs;
    private final long tombstonesFrom;
    private final long earlierLeftoversTo;

    /** There was no room for the keys of the leftovers from here on. */
    private long unjudgedFrom = Long.MAX_VALUE;

    private long leftoversFrom = Long.MAX_VALUE;
    private long leftoversTo;
    private long renewedFrom;

    /** The offsets of the records that have superseded the leftovers which this pass removes. */
    private final LongSet successors = new LongOpenHashSet();

    private long lastTombstone = Cleaning.NO_TOMBSTONE;
    private LongPredicate staysElsewhere = _ -> false;
    private long cleanedEnd;

    Survivors(LatestOffsets latest, QueuedJobs jobs, long tombstonesFrom, long earlierLeftoversTo) {
        this.latest = latest;
        this.jobs = jobs;
        this.tombstonesFrom = tombstonesFrom;
        this.earlierLeftoversTo = earlierLeftoversTo;
    }

    /** For the cleaned batches from the first leftover on, before any uncleaned key is noted. */
    void recallKeys(List<CommittedBatch> batches, long from, BatchFormat format) {
        forEachRecord(batches, from, format, record -> {
            if (record.key() instanceof KeyDigest key) {
                recall(key, record.offset());
            }
        });
    }

    private static void forEachRecord(
            List<CommittedBatch> batches, long from, BatchFormat format, Consumer<Records> action) {
        for (CommittedBatch batch : batches) {
            try (Records records = format.open(batch.bytes())) {
                while (!batch.bytes().isMarker() && records.next()) {
                    if (records.offset() >= from) {
                        action.accept(records);
                    }
                }
            }
        }
    }

    private void recall(KeyDigest key, long offset) {
        boolean mayBeLeftover = offset < earlierLeftoversTo;
        if (latest.get(key) >= 0 || (mayBeLeftover && !latest.isHalfFull())) {
            latest.put(key, offset);
        } else if (mayBeLeftover) {
            leaveUnjudged(offset, offset + 1);
        }
    }

    /** Leaves these records' keys, if there are any, to the next pass. */
    void leaveUnjudged(long from, long to) {
        if (from < to) {
            unjudgedFrom = Math.min(unjudgedFrom, from);
            noteLeftover(from);
            noteLeftover(to - 1);
        }
    }

    /**
     * A pass that ends early knows later keys. But another journal may lose a successor that stays there, or have an older backup, and the key
     * would be left with no value. So what only such a one supersedes is a leftover.
     */
    void relyOnNoSuccessor(LongPredicate inAnotherJournal) {
        staysElsewhere = inAnotherJournal;
    }

    /** No later pass reads the keys before this offset, unless they are leftovers'. */
    void cleanUpTo(long offset) {
        cleanedEnd = offset;
    }

    /** In place of {@link #include}, for the records of copies that the pass doesn't rewrite. */
    void keepAsIs(List<CommittedBatch> batches, long from, long to, BatchFormat format) {
        forEachRecord(batches, from, format, record -> {
            if (record.offset() < to) {
                keepAsIs(record);
            }
        });
    }

    private void keepAsIs(Records record) {
        long offset = record.offset();
        long successor = record.key() instanceof KeyDigest key ? latest.get(key) : -1;
        if (record.key() == null || (successor > offset && (successor < cleanedEnd || offset < earlierLeftoversTo))) {
            leaveOver(record);
        } else if (record.isTombstone() && successor <= offset) {
            renewIfSuccessor(offset);
            lastTombstone = offset;
        }
    }

    private boolean isSpared(Records record) {
        long successor = record.key() instanceof KeyDigest key ? latest.get(key) : -1;
        return jobs.spares(record.offset()) || (successor > record.offset() && staysElsewhere.test(successor));
    }

    /** It changes nothing. Beside leftovers a tombstone may stay beyond its time, and so it counts on that. */
    boolean isLikelyToInclude(Records record) {
        long offset = record.offset();
        return isSpared(record)
                || (record.key() instanceof KeyDigest key
                        && latest.get(key) <= offset
                        && (!record.isTombstone() || offset >= tombstonesFrom || earlierLeftoversTo > 0));
    }

    /** To be asked once for each record, in order. */
    boolean include(Records record) {
        long offset = record.offset();
        KeyDigest key = record.key();
        if (key != null && latest.get(key) <= offset && (!record.isTombstone() || keepsTombstone(key, offset))) {
            return true;
        }
        if (!isSpared(record)) {
            jobs.noteRemoved(offset);
            if (key != null && offset < earlierLeftoversTo && !record.isTombstone()) {
                successors.add(latest.get(key));
            }
            return false;
        }
        leaveOver(record);
        return true;
    }

    /** Also for a record that it didn't include, but that can't be taken out of its batch. Call it before the next batch's are judged. */
    void leaveOver(Records record) {
        noteLeftover(record.offset());
        if (record.key() instanceof KeyDigest key) {
            latest.markLeftOver(key);
        }
    }

    /** Aborted records never survive. */
    void noteAborted(long from, long to) {
        jobs.noteAborted(from, to);
    }

    /** In place of {@link #include}, for the last record, which always stays. */
    boolean includeLast(Records record) {
        if (record.offset() < cleanedEnd - 1) {
            keepAsIs(record);
        } else if (record.isTombstone()) {
            renewIfSuccessor(record.offset());
        }
        return true;
    }

    private boolean renewIfSuccessor(long tombstoneOffset) {
        boolean renews = successors.contains(tombstoneOffset);
        renewedFrom = renews && renewedFrom == 0 ? tombstoneOffset : renewedFrom;
        return renews;
    }

    private boolean keepsTombstone(KeyDigest key, long offset) {
        if (renewIfSuccessor(offset) || offset >= tombstonesFrom) {
            lastTombstone = offset;
            return true;
        }
        return offset >= unjudgedFrom || latest.isLeftOver(key);
    }

    private void noteLeftover(long offset) {
        leftoversFrom = Math.min(leftoversFrom, offset);
        leftoversTo = Math.max(leftoversTo, offset + 1);
    }

    long tombstonesFrom() {
        return tombstonesFrom;
    }

    long renewedFrom() {
        return renewedFrom;
    }

    long lastTombstone() {
        return lastTombstone;
    }

    long leftoversFrom() {
        return Math.min(leftoversFrom, leftoversTo);
    }

    long leftoversTo() {
        return leftoversTo;
    }
}
