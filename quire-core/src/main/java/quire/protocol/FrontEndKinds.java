package quire.protocol;

import quire.protocol.FrontEndMessage.Answer;
import quire.protocol.FrontEndMessage.Progress;
import quire.protocol.FrontEndMessage.Question;
import quire.spi.MessageFamily;

/** The number and the fields of each kind of {@link FrontEndMessage}. */
final class FrontEndKinds {
    static final MessageFamily<FrontEndMessage> FAMILY = new MessageFamily<>(FrontEndMessage.class, 88, 95)
            .add(
                    88,
                    Question.class,
                    (m, out) -> out.int64(m.id()).int64(m.version()).bytes(m.body()),
                    in -> new Question(in.int64(), in.int64(), in.bytes()))
            .add(
                    89,
                    Answer.class,
                    (m, out) -> out.int64(m.id()).bool(m.declined()).bytes(m.body()),
                    in -> new Answer(in.int64(), in.bool(), in.bytes()))
            .add(
                    90,
                    Progress.class,
                    (m, out) -> out.int64(m.id()).bool(m.isAnswer()),
                    in -> new Progress(in.int64(), in.bool()));

    private FrontEndKinds() {}
}
