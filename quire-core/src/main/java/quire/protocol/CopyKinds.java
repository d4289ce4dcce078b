package quire.protocol;

import quire.model.OffsetRange;
import quire.model.entry.CommittedBatch;
import quire.protocol.CopyMessage.SomeBatches;
import quire.protocol.CopyMessage.State;
import quire.protocol.CopyMessage.WantBatches;
import quire.protocol.CopyMessage.WantState;
import quire.spi.MessageFamily;

/** The number and the fields of each kind of {@link CopyMessage}. */
final class CopyKinds {
    static final MessageFamily<CopyMessage> FAMILY = new MessageFamily<>(CopyMessage.class, 16, 23)
            .add(
                    16,
                    WantState.class,
                    (m, out) -> out.int32(m.journal()).int32(m.lossEpoch()),
                    in -> new WantState(in.int32(), in.int32()))
            .add(
                    17,
                    State.class,
                    (m, out) -> out.int32(m.journal()).int32(m.lossEpoch()).bytes(m.encoded()),
                    in -> new State(in.int32(), in.int32(), in.bytes()))
            .add(
                    18,
                    WantBatches.class,
                    (m, out) -> out.int32(m.journal())
                            .int32(m.lossEpoch())
                            .int64(m.id())
                            .int32(m.replies())
                            .int64(m.position())
                            .structs(m.ranges(), OffsetRange::write),
                    in -> new WantBatches(
                            in.int32(), in.int32(), in.int64(), in.int32(), in.int64(), in.structs(OffsetRange::read)))
            .add(
                    19,
                    SomeBatches.class,
                    (m, out) -> out.int32(m.journal())
                            .int32(m.lossEpoch())
                            .int64(m.id())
                            .int32(m.replies())
                            .structs(m.batches(), CommittedBatch::write)
                            .structs(m.remaining(), OffsetRange::write),
                    in -> new SomeBatches(
                            in.int32(),
                            in.int32(),
                            in.int64(),
                            in.int32(),
                            in.structs(CommittedBatch::borrow),
                            in.structs(OffsetRange::read)));

    private CopyKinds() {}
}
