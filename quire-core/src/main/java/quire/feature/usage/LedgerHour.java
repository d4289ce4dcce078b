package quire.feature.usage;

import java.io.ByteArrayOutputStream;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.stream.Stream;
import quire.model.codec.ByteReader;
import quire.model.codec.ByteWriter;
import quire.model.codec.Differences;

/**
 * How one journal's balances changed in one hour. A payer whose balance didn't change has no row.
 *
 * <pre>
 * each row:  the balance's number, bytes in, bytes out, requests, growth of stored bytes   (packed as Differences)
 * </pre>
 *
 * @param hour since 1970, in UTC
 */
@SuppressWarnings("ArrayRecordComponent")
public record LedgerHour(int hour, byte[] rows) {
    public static final long MILLIS = 3_600_000;

    /** A journal's hour until a leader has first known the time. */
    static final int UNKNOWN = 0;

    record Row(int number, Traffic traffic, long storedGrowth) {
        private static final int FIELDS = 5;

        void write(ByteBuffer out) {
            Differences.write(
                    new long[] {number, traffic.bytesIn(), traffic.bytesOut(), traffic.requests(), storedGrowth}, out);
        }

        static Row read(Differences.Reader in) {
            long[] row = new long[FIELDS];
            in.read(row);
            return new Row((int) row[0], new Traffic(row[1], row[2], row[3]), row[4]);
        }
    }

    public static int hourOf(long wallMillis) {
        return (int) Math.floorDiv(wallMillis, MILLIS);
    }

    static LedgerHour of(int hour, Stream<Row> rows) {
        var out = new ByteArrayOutputStream();
        ByteBuffer one = ByteBuffer.allocate(Differences.maxBytes(Row.FIELDS));
        rows.forEachOrdered(row -> {
            row.write(one.clear());
            out.write(one.array(), 0, one.position());
        });
        return new LedgerHour(hour, out.toByteArray());
    }

    Stream<Row> decode() {
        return Stream.of(new Differences.Reader(rows, 0, rows.length)).mapMulti((in, next) -> {
            while (in.hasRow()) {
                next.accept(Row.read(in));
            }
        });
    }

    void write(ByteWriter out) {
        out.int32(hour).bytes(rows);
    }

    static LedgerHour read(ByteReader in) {
        return new LedgerHour(in.int32(), in.bytes());
    }

    @Override
    public boolean equals(Object other) {
        return other instanceof LedgerHour that && hour == that.hour && Arrays.equals(rows, that.rows);
    }

    @Override
    public int hashCode() {
        return 31 * hour + Arrays.hashCode(rows);
    }
}
