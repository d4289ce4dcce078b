package quire.feature.tiering.state;

import java.util.List;
import java.util.stream.Stream;
import quire.feature.tiering.object.Extent;
import quire.feature.tiering.object.ObjectName;
import quire.feature.tiering.object.PieceKey;
import quire.feature.tiering.object.Place;
import quire.feature.tiering.object.Span;
import quire.model.codec.ByteReader;
import quire.model.codec.ByteWriter;

/**
 * The queue of objects that no longer count, and wait to be deleted. They are numbered as they are retired. Their names are in the
 * map's runs, as the extents of a piece that no partition has, so the state holds only when each stretch of numbers was retired. Immutable.
 *
 * @param deletedEnd those with lower numbers are gone
 * @param waiting oldest first
 */
public record Retirements(long deletedEnd, List<Stretch> waiting) {
    /** Its offsets are the objects' numbers. It sorts before every piece that can be tiered. */
    public static final PieceKey PIECE = new PieceKey(Long.MIN_VALUE, 0);

    static final Retirements NONE = new Retirements(0, List.of());

    /** A day's worth. Beyond that the oldest two become one, which only delays a deletion. */
    private static final int MAX_STRETCHES = 288;

    /** The entry at this position and journal time retired the objects with numbers below the end. */
    public record Stretch(long end, long position, long timeMillis) {
        void write(ByteWriter out) {
            out.int64(end).int64(position).int64(timeMillis);
        }

        static Stretch read(ByteReader in) {
            return new Stretch(in.int64(), in.int64(), in.int64());
        }
    }

    /**
     * An object's row in the map.
     *
     * @param hasExpired whether age has removed all its messages, so that older backups don't hold it. That takes the timestamp's place.
     */
    public static Extent row(long number, ObjectName object, boolean hasExpired) {
        return new Extent(
                PIECE, new Span(number, number + 1, 0, 0, 0, 0, 0, 0, hasExpired ? 1 : 0), new Place(object, 0, 0), 0);
    }

    public static boolean hasExpired(Extent row) {
        return row.span().maxTimestamp() == 1;
    }

    /** The number that the next will have. */
    public long end() {
        return waiting.isEmpty() ? deletedEnd : waiting.getLast().end();
    }

    /** The end of those that were retired both before a position and by a time. */
    public long endBefore(long position, long timeMillis) {
        long end = deletedEnd;
        for (int i = 0;
                i < waiting.size()
                        && waiting.get(i).position() < position
                        && waiting.get(i).timeMillis() <= timeMillis;
                i++) {
            end = waiting.get(i).end();
        }
        return end;
    }

    Retirements with(Stretch next) {
        return next.end() <= end()
                ? this
                : new Retirements(
                        deletedEnd,
                        Stream.concat(waiting.stream().skip(waiting.size() < MAX_STRETCHES ? 0 : 1), Stream.of(next))
                                .toList());
    }

    Retirements deletedTo(long number) {
        long end = Math.clamp(number, deletedEnd, end());
        return new Retirements(
                end, waiting.stream().filter(stretch -> stretch.end() > end).toList());
    }

    void write(ByteWriter out) {
        out.int64(deletedEnd).structs(waiting, Stretch::write);
    }

    static Retirements read(ByteReader in) {
        return new Retirements(in.int64(), in.structs(Stretch::read));
    }
}
