package quire.protocol;

import quire.model.Message;
import quire.model.codec.Since;
import quire.model.metadata.Member;
import quire.spi.MessageFamily;

/** Finds and uses a way through a third node, between two that can't reach each other. */
public sealed interface DetourMessage extends Message {
    /** Sent back as an answer, by the way that it came. */
    @Since(2)
    record WayProbe(boolean isAnswer) implements DetourMessage {
        @Override
        public Lane lane() {
            return Lane.CONTROL;
        }
    }

    /** The third node passes it on as it is. */
    @Since(2)
    record Relayed(Member origin, int target, Lane lane, byte[] encoded) implements DetourMessage {}

    MessageFamily<DetourMessage> FAMILY = new MessageFamily<>(DetourMessage.class, 252, 255)
            .add(252, WayProbe.class, (m, out) -> out.bool(m.isAnswer()), in -> new WayProbe(in.bool()))
            .add(
                    253,
                    Relayed.class,
                    (m, out) -> out.struct(m.origin(), Member::write)
                            .int32(m.target())
                            .constant(m.lane())
                            .bytes(m.encoded()),
                    in -> new Relayed(in.struct(Member::read), in.int32(), in.constant(Lane.values()), in.bytes()));
}
