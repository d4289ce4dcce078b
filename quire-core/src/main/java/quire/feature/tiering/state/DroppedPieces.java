package quire.feature.tiering.state;

import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.stream.LongStream;
import quire.model.codec.ByteReader;
import quire.model.codec.ByteWriter;
import quire.model.codec.Since;
import quire.spi.JournalStateMachine.Scope;
import quire.spi.SparseRows;

/**
 * The sealed pieces that a journal has dropped lately. One that came and went between two backups is in neither, so only this tells a
 * restore that it held messages. It is part of the journal's state, since the drop may be followed by a restart of every replica.
 */
public final class DroppedPieces {
    /** A restore whose stated time is further back than this can't show that no such piece is missing, and says so. */
    private static final long KEPT_MILLIS = Duration.ofDays(1).toMillis();

    /** @param droppedMillis by the journal's clock */
    @Since(4)
    public record Dropped(long partitionId, int number, long endOffset, long droppedMillis) {
        void write(ByteWriter out) {
            out.int64(partitionId).int32(number).int64(endOffset).int64(droppedMillis);
        }

        static Dropped read(ByteReader in) {
            return new Dropped(in.int64(), in.int32(), in.int64(), in.int64());
        }
    }

    /**
     * What a backup has of them.
     *
     * @param forgottenMillis when the latest that is no longer listed was dropped, or 0
     */
    public record Listed(long forgottenMillis, List<Dropped> pieces) {
        public static final Listed NONE = new Listed(0, List.of());

        public void write(ByteWriter out) {
            out.int64(forgottenMillis).structs(pieces, Dropped::write);
        }

        public static Listed read(ByteReader in) {
            return new Listed(in.int64(), in.structs(Dropped::read));
        }
    }

    /** Numbered in the order of their drops, up to {@link #end}. */
    private final SparseRows<Dropped> rows = new SparseRows<>(Dropped::write, Dropped::read);

    private long end;
    private long forgottenMillis;

    DroppedPieces() {}

    void add(Dropped piece) {
        rows.put(end++, piece);
    }

    void forgetOld(long nowMillis) {
        while (rows.get(end - rows.size()) instanceof Dropped oldest
                && oldest.droppedMillis < nowMillis - KEPT_MILLIS) {
            forgottenMillis = oldest.droppedMillis;
            rows.remove(end - rows.size());
        }
    }

    public Listed forBackup() {
        return new Listed(
                forgottenMillis,
                LongStream.range(end - rows.size(), end)
                        .mapToObj(key -> Objects.requireNonNull(rows.get(key)))
                        .toList());
    }

    void write(ByteWriter out, Scope scope) {
        rows.write(out, scope);
        out.int64(end).int64(forgottenMillis);
    }

    void read(ByteReader in) {
        rows.read(in);
        end = in.int64();
        forgottenMillis = in.int64();
    }
}
