package quire.feature.tiering.object;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import quire.model.codec.Differences;

/**
 * Where consecutive batches of one piece lie. They are in blocks, which are read whole. Several blocks are followed by a
 * table, which describes each as an extent of its own.
 *
 * @param tableBytes 0 if it is a single block
 */
public record Extent(PieceKey piece, Span span, Place place, int tableBytes) {
    public static final Comparator<Extent> ORDER =
            Comparator.comparing(Extent::piece).thenComparingLong(extent -> extent.span.endOffset());

    private static final int FIELDS = 19;
    private static final Extent ZERO = new Extent(
            new PieceKey(0, 0), new Span(0, 0, 0, 0, 0, 0, 0, 0, 0), new Place(new ObjectName(0, 0, 0, 0, 0), 0, 0), 0);

    public Extent {
        if (tableBytes < 0 || tableBytes > place.length()) {
            throw place.damaged("can't end in a table of " + tableBytes + " bytes");
        }
    }

    /** An empty one that sorts before all of the piece's. */
    public static Extent before(PieceKey piece) {
        return new Extent(piece, ZERO.span, ZERO.place, 0);
    }

    /** @param extents some of one object */
    public static ObjectName objectOf(List<Extent> extents) {
        return extents.getFirst().place.object();
    }

    public boolean isBlock() {
        return tableBytes == 0;
    }

    Place table() {
        return new Place(place.object(), place.end() - tableBytes, tableBytes);
    }

    /** Each as its {@link Differences} from what the one before predicts. They can gain fields at their end. */
    public static ByteBuffer encode(List<Extent> extents) {
        ByteBuffer out = ByteBuffer.allocate(extents.size() * Differences.maxBytes(FIELDS));
        Extent last = ZERO;
        for (Extent extent : extents) {
            Differences.write(extent.differencesFrom(last), out);
            last = extent;
        }
        return ByteBuffer.allocate(out.position()).put(out.flip()).flip();
    }

    public static List<Extent> decode(ByteBuffer in) {
        List<Extent> extents = new ArrayList<>();
        long[] row = new long[FIELDS];
        for (Extent last = ZERO; in.hasRemaining(); extents.add(last)) {
            Differences.read(in, row);
            last = last.plus(row);
        }
        return extents;
    }

    private long[] differencesFrom(Extent last) {
        Span before = last.span;
        ObjectName object = place.object();
        ObjectName lastObject = last.place.object();
        return new long[] {
            span.endOffset() - span.baseOffset(),
            span.sizeBytes(),
            span.firstMillis() - before.lastMillis(),
            span.lastMillis() - span.firstMillis(),
            span.maxTimestamp() - before.maxTimestamp() - (span.lastMillis() - before.lastMillis()),
            place.position() - last.place.end(),
            place.length() - span.sizeBytes(),
            object.sequence() - lastObject.sequence(),
            tableBytes,
            piece.pieceId() - last.piece.pieceId(),
            piece.bornMillis() - last.piece.bornMillis(),
            span.baseOffset() - before.endOffset(),
            span.bytesBefore() - before.bytesAfter(),
            span.firstEpoch() - before.lastEpoch(),
            span.lastEpoch() - span.firstEpoch(),
            object.epoch() - lastObject.epoch(),
            object.epochId() - lastObject.epochId(),
            object.journal() - lastObject.journal(),
            object.clusterId() - lastObject.clusterId()
        };
    }

    private Extent plus(long[] row) {
        long baseOffset = span.endOffset() + row[11];
        long bytesBefore = span.bytesAfter() + row[12];
        long firstMillis = span.lastMillis() + row[2];
        int firstEpoch = span.lastEpoch() + (int) row[13];
        ObjectName object = place.object();
        return new Extent(
                new PieceKey(piece.pieceId() + row[9], piece.bornMillis() + row[10]),
                new Span(
                        baseOffset,
                        baseOffset + row[0],
                        bytesBefore,
                        bytesBefore + row[1],
                        firstMillis,
                        firstMillis + row[3],
                        firstEpoch,
                        firstEpoch + (int) row[14],
                        span.maxTimestamp() + row[2] + row[3] + row[4]),
                new Place(
                        new ObjectName(
                                object.clusterId() + row[18],
                                object.journal() + (int) row[17],
                                object.epoch() + (int) row[15],
                                object.epochId() + row[16],
                                object.sequence() + row[7]),
                        place.end() + (int) row[5],
                        (int) (row[1] + row[6])),
                (int) row[8]);
    }
}
