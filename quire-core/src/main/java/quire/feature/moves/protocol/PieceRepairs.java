package quire.feature.moves.protocol;

import java.util.ArrayList;
import java.util.List;
import quire.model.codec.ByteReader;
import quire.model.codec.ByteWriter;
import quire.model.codec.Since;
import quire.model.entry.Handoff;
import quire.model.entry.Payload.Hole;
import quire.model.entry.Payload.Unlisting;
import quire.model.metadata.Route;

/**
 * What one journal must do after an accepted loss. Each repair may be made twice, or late, without harm.
 *
 * @param holes have open pieces record as gaps what their earlier pieces have lost
 * @param unlistings have open pieces forget empty ones in journals that only lost metadata knew of
 * @param orphans pieces that no open piece lists
 * @param relays sealed pieces whose successors are lost
 * @param restarts open the pieces of partitions that have nothing left to continue
 * @param inquiries the partitions whose first pieces it is to report, though no route says that they have moved
 */
public record PieceRepairs(
        List<Hole> holes,
        List<Unlisting> unlistings,
        List<Long> orphans,
        List<Relay> relays,
        List<Handoff> restarts,
        @Since(2) List<Long> inquiries) {

    /** The sealed piece with this number hands over to the route's piece, though others came between them. */
    public record Relay(int piece, Route route) {
        void write(ByteWriter out) {
            out.int32(piece).struct(route, Route::write);
        }

        static Relay read(ByteReader in) {
            return new Relay(in.int32(), in.struct(Route::read));
        }
    }

    /** With lists that can be added to. */
    public static PieceRepairs empty() {
        return new PieceRepairs(
                new ArrayList<>(),
                new ArrayList<>(),
                new ArrayList<>(),
                new ArrayList<>(),
                new ArrayList<>(),
                new ArrayList<>());
    }

    void write(ByteWriter out) {
        out.structs(holes, Hole::write)
                .structs(unlistings, Unlisting::write)
                .list(orphans, (id, o) -> o.int64(id))
                .structs(relays, Relay::write)
                .structs(restarts, Handoff::write)
                .list(inquiries, (id, o) -> o.int64(id));
    }

    static PieceRepairs read(ByteReader in) {
        return new PieceRepairs(
                in.structs(Hole::read),
                in.structs(Unlisting::read),
                in.list(ByteReader::int64),
                in.structs(Relay::read),
                in.structs(Handoff::read),
                in.list(ByteReader::int64));
    }
}
