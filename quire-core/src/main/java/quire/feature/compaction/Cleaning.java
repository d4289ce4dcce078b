package quire.feature.compaction;

import quire.model.TimeMarks;
import quire.model.codec.ByteReader;
import quire.model.codec.ByteWriter;
import quire.model.codec.Since;
import quire.model.entry.Payload;

/**
 * What an open piece knows of the messages in its cleaned copies, whose batches don't show their ages.
 *
 * @param written by when they were first written
 * @param cleaned by when they were first cleaned, or last renewed, from which a tombstone's time is counted
 * @param lastTombstone see {@link Payload.SwapInCopies}, for this and the rest
 */
public record Cleaning(
        TimeMarks written,
        TimeMarks cleaned,
        long lastTombstone,
        @Since(2) long leftoversFrom,
        @Since(2) long leftoversTo) {
    static final long NO_TOMBSTONE = -1;
    static final Cleaning NONE = new Cleaning(TimeMarks.NONE, TimeMarks.NONE, NO_TOMBSTONE, 0, 0);

    Cleaning after(Payload.SwapInCopies swap, long cleanedEnd, long nowMillis) {
        TimeMarks kept = swap.renewedFrom() == 0 ? cleaned : cleaned.before(swap.renewedFrom());
        return new Cleaning(
                swap.written(),
                kept.from(swap.tombstonesFrom()).with(cleanedEnd, nowMillis),
                swap.lastTombstone(),
                swap.leftoversFrom(),
                swap.leftoversTo());
    }

    Cleaning withClockAhead(long millis) {
        return new Cleaning(
                written.withClockAhead(millis),
                cleaned.withClockAhead(millis),
                lastTombstone,
                leftoversFrom,
                leftoversTo);
    }

    void write(ByteWriter out) {
        out.struct(written, TimeMarks::write)
                .struct(cleaned, TimeMarks::write)
                .int64(lastTombstone)
                .int64(leftoversFrom)
                .int64(leftoversTo);
    }

    static Cleaning read(ByteReader in) {
        return new Cleaning(in.struct(TimeMarks::read), in.struct(TimeMarks::read), in.int64(), in.int64(), in.int64());
    }
}
