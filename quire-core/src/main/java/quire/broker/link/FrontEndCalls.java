package quire.broker.link;

import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Optional;
import java.util.SequencedSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.function.Function;
import java.util.function.LongSupplier;
import quire.model.codec.ByteReader;
import quire.protocol.FrontEndMessage.Answer;
import quire.protocol.FrontEndMessage.Progress;
import quire.protocol.FrontEndMessage.Question;
import quire.spi.Inbox;
import quire.spi.NodeService;
import quire.spi.PeerCalls;
import quire.spi.PeerCalls.Patience;

/** Carries the front end's questions to other nodes, and theirs to it. The front end bounds how many are open. */
public final class FrontEndCalls implements NodeService {
    private static final int SILENCE_MILLIS = 3000;
    private static final int ENQUIRY_MILLIS = 500;
    private static final int REMEMBERED_QUESTIONS = 1024;

    private record Asked(int by, long id) {}

    private final Map<Long, Wait> waits = new HashMap<>();

    /** Other nodes' questions, until their answers have had time to leave. */
    private final Map<Asked, CompletableFuture<Void>> inHand = new HashMap<>();

    /** The latest, so that one which arrives twice is taken once. It may carry writes. */
    private final SequencedSet<Asked> heard = new LinkedHashSet<>();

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

    /** See {@link quire.broker.FrontEndPeers#askFrontEnd(int, byte[], int)}. */
    public void ask(int node, byte[] question, int timeoutMillis, CompletableFuture<Optional<byte[]>> answer) {
        var patience = timeoutMillis > SILENCE_MILLIS
                ? Patience.repeating(timeoutMillis, ENQUIRY_MILLIS)
                : Patience.once(SILENCE_MILLIS);
        var wait = new Wait(node, answer);
        long id = messenger.calls().open(Answer.class, patience, wait).id();
        waits.put(id, wait);
        var _ = answer.thenRunAsync(() -> waits.remove(id), engine);
        messenger.send(node, new Question(id, metadataVersion.getAsLong(), question));
    }

    private final class Wait implements PeerCalls.Caller<Answer> {
        private final int node;
        private final CompletableFuture<Optional<byte[]>> answer;
        int silentMillis;

        Wait(int node, CompletableFuture<Optional<byte[]>> answer) {
            this.node = node;
            this.answer = answer;
        }

        @Override
        public void onReply(PeerCalls.Call call, int from, Answer reply) {
            call.end();
            answer.complete(reply.declined() ? Optional.empty() : Optional.of(reply.body()));
        }

        @Override
        public void onRepeat(PeerCalls.Call call) {
            silentMillis = messenger.isLinkFull(node) ? 0 : silentMillis + ENQUIRY_MILLIS;
            if (silentMillis < SILENCE_MILLIS) {
                messenger.send(node, new Progress(call.id(), false));
            } else {
                call.end();
                onDeadline();
            }
        }

        @Override
        public void onDeadline() {
            answer.complete(Optional.empty());
        }
    }

    @Override
    public void subscribe(Inbox inbox) {
        inbox.on(Question.class, (from, question) -> answer(from.node(), question));
        inbox.on(Progress.class, (from, progress) -> {
            if (!progress.isAnswer() && inHand.containsKey(new Asked(from.node(), progress.id()))) {
                messenger.send(from.node(), new Progress(progress.id(), true));
            } else if (progress.isAnswer() && waits.get(progress.id()) instanceof Wait wait) {
                wait.silentMillis = 0;
            }
        });
    }

    @Override
    public void tick() {
        inHand.entrySet()
                .removeIf(one -> one.getValue().isDone()
                        && !messenger.isLinkFull(one.getKey().by()));
    }

    private void answer(int asker, Question question) {
        var asked = new Asked(asker, question.id());
        if (!heard.add(asked)) {
            return;
        }
        if (heard.size() > REMEMBERED_QUESTIONS) {
            heard.removeFirst();
        }
        var in = new ByteReader(question.body());
        var frontEnd = question.body().length < Integer.BYTES ? null : answerers.get(in.int32());
        Answer declined = new Answer(question.id(), true, new byte[0]);
        if (frontEnd == null || metadataVersion.getAsLong() < question.version()) {
            messenger.send(asker, declined);
            return;
        }
        var sent = frontEnd.apply(in)
                .handle((body, failure) -> failure == null ? new Answer(question.id(), false, body) : declined)
                .thenAcceptAsync(answer -> messenger.send(asker, answer), engine);
        inHand.put(asked, sent);
    }
}
