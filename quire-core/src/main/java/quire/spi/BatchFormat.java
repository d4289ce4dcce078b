package quire.spi;

import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;
import quire.model.entry.BatchBytes;

/** Looks inside batches and builds new ones, which the core can't do by itself. It may take long, so the engine never calls it. */
public interface BatchFormat {
    /** Tells one key from all others, whoever chose them. */
    record KeyDigest(long high, long low) {}

    /** Steps through a stored batch's records. A thread may have one open at a time. */
    interface Records extends AutoCloseable {
        /** Moves to the next record, or returns false at the batch's end. */
        boolean next();

        long offset();

        /** Null if the record has no key. */
        @Nullable
        KeyDigest key();

        /** Whether the record has no value. */
        boolean isTombstone();

        /** The record's, before compression. */
        long sizeBytes();

        /** Begins a batch that is encoded as this one is, and has its leader epoch, but no producer. */
        Builder beginBatch(long baseOffset);

        @Override
        void close();
    }

    /** Makes a batch of other batches' records. Each keeps its offset, timestamp, key, value and headers. */
    interface Builder extends AutoCloseable {
        /** Whether that batch's records are encoded as this one's must be. */
        boolean accepts(Records source);

        /** Adds the source's present record. Its offset is above the last one's, and less than 2^31 above the base. */
        void add(Records source);

        /** Of its records, before compression. */
        long sizeBytes();

        /** The batch ends with its last record. */
        BatchBytes build();

        @Override
        void close();
    }

    Records open(BatchBytes batch);

    /** Of a batch's keys, values and headers, as its producer wrote it. See {@link quire.model.RetryStyle#fingerprint}. */
    long fingerprintOfMessages(BatchBytes batch);

    /**
     * Builds one batch of some of a source's records, compressed as tightly as it must be. Null if it would still be too large.
     *
     * @param places picks at least one record, by its place in the source, from 0
     */
    @Nullable
    BatchBytes select(BatchBytes source, IntPredicate places, long baseOffset, int maxBytes);
}
