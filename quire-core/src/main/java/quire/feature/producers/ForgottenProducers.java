package quire.feature.producers;

import java.util.List;
import quire.model.codec.ByteReader;
import quire.model.codec.ByteWriter;
import quire.model.entry.SealedPiece;

/**
 * What a piece knows of the producers that have left its journal's table.
 *
 * @param highestId producers up to this id may have written to the partition without being in the table
 * @param ranges where their rows are archived, in the order in which they were written
 */
record ForgottenProducers(long highestId, List<ProducerArchiveRange> ranges) {
    static final ForgottenProducers NONE = new ForgottenProducers(-1, List.of());

    /** If not, a producer that is missing from the table has certainly never written here. */
    boolean mayInclude(long producerId) {
        return producerId <= highestId;
    }

    ForgottenProducers including(long producerId) {
        return mayInclude(producerId) ? this : new ForgottenProducers(producerId, ranges);
    }

    ForgottenProducers with(ProducerArchiveRange added) {
        return new ForgottenProducers(highestId, ProducerArchiveRanges.with(ranges, added));
    }

    /** A row may supersede any before it, so no stretch goes ahead of an earlier one. */
    ForgottenProducers withoutExpired(long firstRetainedOffset, long nowMillis) {
        int expired = 0;
        while (expired < ranges.size()
                && ProducerArchiveRanges.expiryMillis(ranges.get(expired), firstRetainedOffset) <= nowMillis) {
            expired++;
        }
        return expired == 0
                ? this
                : new ForgottenProducers(highestId, List.copyOf(ranges.subList(expired, ranges.size())));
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
                ranges.stream().map(range -> range.withClockAhead(millis)).toList());
    }

    void write(ByteWriter out) {
        out.int64(highestId).structs(ranges, ProducerArchiveRange::write);
    }

    static ForgottenProducers read(ByteReader in) {
        return new ForgottenProducers(in.int64(), in.structs(ProducerArchiveRange::read));
    }
}
