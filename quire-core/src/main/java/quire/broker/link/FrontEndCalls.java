package quire.broker.link;

import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.function.Function;
import java.util.function.LongSupplier;
import quire.model.codec.ByteReader;
import quire.protocol.FrontEndMessage.Answer;
import quire.protocol.FrontEndMessage.Question;
import quire.spi.Inbox;
import quire.spi.NodeService;
import quire.spi.PeerCalls.Patience;

/** Carries the front end's questions to other nodes, and theirs to it. The front end bounds how many are open. */
public final class FrontEndCalls implements NodeService {
    private static final Patience PATIENCE = Patience.once(3000);

    private final NodeMessenger messenger;
    private final LongSupplier metadataVersion;
    private final Executor engine;
    private final Map<Integer, Function<ByteReader, CompletableFuture<byte[]>>> answerers = new ConcurrentHashMap<>();

    public FrontEndCalls(NodeMessenger messenger, LongSupplier metadataVersion, Executor engine) {
        this.messenger = messenger;
        this.metadataVersion = metadataVersion;
        this.engine = engine;
    }

    /** Any thread may call it. */
    public void answerWith(int kind, Function<ByteReader, CompletableFuture<byte[]>> frontEnd) {
        answerers.put(kind, frontEnd);
    }

    public void ask(int node, byte[] question, CompletableFuture<Optional<byte[]>> answer) {
        messenger
                .calls()
                .ask(() -> node, id -> new Question(id, metadataVersion.getAsLong(), question), Answer.class, PATIENCE)
                .thenAccept(reply ->
                        answer.complete(reply.filter(given -> !given.declined()).map(Answer::body)));
    }

    @Override
    public void subscribe(Inbox inbox) {
        inbox.on(Question.class, (from, question) -> answer(from.node(), question));
    }

    private void answer(int asker, Question question) {
        var in = new ByteReader(question.body());
        var frontEnd = question.body().length < Integer.BYTES ? null : answerers.get(in.int32());
        Answer declined = new Answer(question.id(), true, new byte[0]);
        if (frontEnd == null || metadataVersion.getAsLong() < question.version()) {
            messenger.send(asker, declined);
            return;
        }
        frontEnd.apply(in)
                .handle((body, failure) -> failure == null ? new Answer(question.id(), false, body) : declined)
                .thenAcceptAsync(answer -> messenger.send(asker, answer), engine);
    }
}
