package quire.protocol;

import quire.model.Message;
import quire.model.PeerReply;
import quire.model.codec.Since;

/** One node's front end asks another's, in Kafka's own encoding, which means nothing to the engine. */
public sealed interface FrontEndMessage extends Message {
    @Override
    default Lane lane() {
        return Lane.BULK;
    }

    /** @param version of the asker's metadata. A node whose own is older declines. */
    record Question(long id, long version, byte[] body) implements FrontEndMessage {}

    /** Asks whether a question is still being worked on. It is sent back, as an answer, only if so. */
    @Since(2)
    record Progress(long id, boolean isAnswer) implements FrontEndMessage {
        @Override
        public Lane lane() {
            return Lane.CONTROL;
        }
    }

    record Answer(long id, boolean declined, byte[] body) implements FrontEndMessage, PeerReply {}
}
