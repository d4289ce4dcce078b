package quire.feature.moves.protocol;

import quire.feature.moves.protocol.MoveMessage.AuditPieces;
import quire.feature.moves.protocol.MoveMessage.CrowdedOut;
import quire.feature.moves.protocol.MoveMessage.Handoffs;
import quire.feature.moves.protocol.MoveMessage.PieceReport;
import quire.feature.moves.protocol.MoveMessage.ReadyToMove;
import quire.feature.moves.protocol.MoveMessage.RequestMoves;
import quire.feature.moves.protocol.MoveMessage.Stay;
import quire.feature.moves.protocol.MoveMessage.WantHandoffs;
import quire.feature.moves.protocol.MoveMessage.WritersSeen;
import quire.model.codec.ByteReader;
import quire.model.entry.Handoff;
import quire.model.metadata.Move;
import quire.model.metadata.Route;
import quire.spi.MessageFamily;

/** The number and the fields of each kind of {@link MoveMessage}. */
public final class MoveKinds {
    public static final MessageFamily<MoveMessage> FAMILY = new MessageFamily<>(MoveMessage.class, 112, 127)
            .add(
                    112,
                    RequestMoves.class,
                    (m, out) -> out.int32(m.journal()).int32(m.epoch()).structs(m.moves(), Move::write),
                    in -> new RequestMoves(in.int32(), in.int32(), in.structs(Move::read)))
            .add(
                    113,
                    WantHandoffs.class,
                    (m, out) -> out.int32(m.journal()).int32(m.lossEpoch()).structs(m.routes(), Route::write),
                    in -> new WantHandoffs(in.int32(), in.int32(), in.structs(Route::read)))
            .add(
                    114,
                    Handoffs.class,
                    (m, out) -> out.int32(m.journal()).int32(m.lossEpoch()).structs(m.handoffs(), Handoff::write),
                    in -> new Handoffs(in.int32(), in.int32(), in.structs(Handoff::read)))
            .add(
                    115,
                    ReadyToMove.class,
                    (m, out) -> out.int32(m.journal()).int32(m.epoch()).structs(m.moves(), Move::write),
                    in -> new ReadyToMove(in.int32(), in.int32(), in.structs(Move::read)))
            .add(
                    117,
                    AuditPieces.class,
                    (m, out) -> out.int32(m.journal())
                            .int32(m.epoch())
                            .int64(m.audit())
                            .struct(m.repairs(), PieceRepairs::write),
                    in -> new AuditPieces(in.int32(), in.int32(), in.int64(), in.struct(PieceRepairs::read)))
            .add(
                    118,
                    PieceReport.class,
                    (m, out) -> out.int32(m.journal())
                            .int64(m.audit())
                            .structs(m.pieces(), HeldPiece::write)
                            .structs(m.firstPieces(), HeldPiece::write),
                    in -> new PieceReport(
                            in.int32(), in.int64(), in.structs(HeldPiece::read), in.structs(HeldPiece::read)))
            .add(
                    119,
                    CrowdedOut.class,
                    (m, out) -> out.int32(m.journal()).structs(m.routes(), Route::write),
                    in -> new CrowdedOut(in.int32(), in.structs(Route::read)))
            .add(
                    125,
                    WritersSeen.class,
                    (m, out) -> out.int32(m.journal())
                            .list(m.fragile(), (topic, o) -> o.int64(topic))
                            .list(m.idempotent(), (topic, o) -> o.int64(topic)),
                    in -> new WritersSeen(in.int32(), in.list(ByteReader::int64), in.list(ByteReader::int64)))
            .add(
                    127,
                    Stay.class,
                    (m, out) -> out.int32(m.journal()).int32(m.epoch()).list(m.partitionIds(), (id, o) -> o.int64(id)),
                    in -> new Stay(in.int32(), in.int32(), in.list(ByteReader::int64)));

    private MoveKinds() {}
}
