package quire.feature.producers;

import java.util.List;
import quire.model.codec.ByteReader;
import quire.model.codec.ByteWriter;
import quire.model.codec.Since;
import quire.model.entry.SealedPiece;

/**
 * What a piece knows of the producers that have left its journal's table.
 *
 * @param highestId producers up to this id may have written to the partition without being in the table
 * @param ranges where their rows are archived, in the order in which they were written
 * @param restored those whose messages came from a backup, which may lack their rows. It has one item at most, which expires as a range does.
 */
record ForgottenProducers(
        long highestId,
        List<ProducerArchiveRange> ranges,
        @Since(3) List<ProducerArchiveRange.Producers> restored) {
    static final ForgottenProducers NONE = new ForgottenProducers(-1, List.of(), List.of());

    /** Only the end of the restore says which ids are old, so it has them all. Its time counts from now, as in a handoff. */
    static ForgottenProducers ofRestored(long maxTimestamp, long messagesEnd) {
        var anyone = new ProducerArchiveRange.Producers(0, Long.MAX_VALUE, maxTimestamp, messagesEnd, 0);
        return new ForgottenProducers(NONE.highestId, List.of(), List.of(anyone));
    }

    /** If not, a producer that is missing from the table has certainly never written here. */
    boolean mayInclude(long producerId) {
        return producerId <= highestId;
    }

    ForgottenProducers including(long producerId) {
        return mayInclude(producerId) ? this : new ForgottenProducers(producerId, ranges, restored);
    }

    ForgottenProducers with(ProducerArchiveRange added) {
        return new ForgottenProducers(highestId, ProducerArchiveRanges.with(ranges, added), restored);
    }

    /** A row may supersede any before it, so no range goes ahead of an earlier one. */
    ForgottenProducers withoutExpired(long firstRetainedOffset, long nowMillis) {
        int expired = 0;
        while (expired < ranges.size()
                && ranges.get(expired).producers().expiryMillis(firstRetainedOffset) <= nowMillis) {
            expired++;
        }
        boolean restoreIsPast =
                !restored.isEmpty() && restored.getFirst().expiryMillis(firstRetainedOffset) <= nowMillis;
        return expired == 0 && !restoreIsPast
                ? this
                : new ForgottenProducers(
                        highestId,
                        List.copyOf(ranges.subList(expired, ranges.size())),
                        restoreIsPast ? List.of() : restored);
    }

    /** Whether that earlier piece's archive speaks of retained messages. */
    boolean needArchiveOf(SealedPiece earlier, long firstRetainedOffset) {
        return ranges.stream()
                .anyMatch(range -> range.archive().piece() == earlier.number()
                        && Math.min(range.producers().messagesEnd(), earlier.endOffset()) > firstRetainedOffset);
    }

    ForgottenProducers withClockAhead(long millis) {
        return new ForgottenProducers(
                highestId,
                ranges.stream().map(range -> range.withClockAhead(millis)).toList(),
                restored.stream()
                        .map(producers -> producers.withClockAhead(millis))
                        .toList());
    }

    void write(ByteWriter out) {
        out.int64(highestId)
                .structs(ranges, ProducerArchiveRange::write)
                .structs(restored, ProducerArchiveRange.Producers::write);
    }

    static ForgottenProducers read(ByteReader in) {
        return new ForgottenProducers(
                in.int64(), in.structs(ProducerArchiveRange::read), in.structs(ProducerArchiveRange.Producers::read));
    }
}
