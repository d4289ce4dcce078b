package quire.protocol;

import quire.protocol.FollowerReadMessage.AskReadPoint;
import quire.protocol.FollowerReadMessage.ReadPoint;
import quire.spi.MessageFamily;

/** The number and the fields of each kind of {@link FollowerReadMessage}. */
final class FollowerReadKinds {
    static final MessageFamily<FollowerReadMessage> FAMILY = new MessageFamily<>(FollowerReadMessage.class, 152, 159)
            .add(
                    152,
                    AskReadPoint.class,
                    (m, out) -> out.int64(m.id()).int32(m.journal()).int32(m.epoch()),
                    in -> new AskReadPoint(in.int64(), in.int32(), in.int32()))
            .add(
                    153,
                    ReadPoint.class,
                    (m, out) -> out.int64(m.id())
                            .bool(m.isConfirmed())
                            .int64(m.committedEnd())
                            .int64(m.metadataVersion()),
                    in -> new ReadPoint(in.int64(), in.bool(), in.int64(), in.int64()));

    private FollowerReadKinds() {}
}
