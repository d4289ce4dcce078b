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

/** Carries the front end's questions to other nodes, and theirs to it. The front end bounds how many are open. A link drops what
 * it has no room for, so large questions wait here until those before them have arrived. */
public final class FrontEndCalls implements NodeService {
    private static final int SILENCE_MILLIS = 3000;
    private static final int ENQUIRY_MILLIS = 500;
    private static final int REMEMBERED_QUESTIONS = 1024;

    /** Of questions that aren't known to have reached one node. One more may go, and even a link that is still dialling holds them all. */
    private static final int WINDOW_BYTES = 2 << 20;

    /** A smaller question doesn't wait, since it may be one that the others' answers wait for. */
    private static final int SMALL_BYTES = 256;

    /** The arrival of a larger one is confirmed at once. */
    private static final int LARGE_BYTES = 64 << 10;

    private record Asked(int by, long id) {}

    private final Map<Long, Wait> waits = new HashMap<>();

    private final Map<Integer, Window> windows = new HashMap<>();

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
        new Wait(node, question, patience, answer).begin();
    }

    private static final class Window {
        final SequencedSet<Wait> unsent = new LinkedHashSet<>();
        long sentBytes;

        void sendWhatFits() {
            while (sentBytes < WINDOW_BYTES && !unsent.isEmpty()) {
                unsent.removeFirst().send();
            }
        }
    }

    private final class Wait implements PeerCalls.Caller<Answer> {
        private final int node;
        private final Window window;
        private final PeerCalls.Call call;
        private final Question question;
        private final CompletableFuture<Optional<byte[]>> answer;
        private int bytesInWindow;
        private int silentMillis;

        Wait(int node, byte[] body, Patience patience, CompletableFuture<Optional<byte[]>> answer) {
            this.node = node;
            this.answer = answer;
            window = windows.computeIfAbsent(node, _ -> new Window());
            call = messenger.calls().open(Answer.class, patience, this);
            question = new Question(call.id(), metadataVersion.getAsLong(), body);
        }

        void begin() {
            waits.put(call.id(), this);
            if (question.body().length <= SMALL_BYTES) {
                messenger.send(node, question);
            } else {
                window.unsent.add(this);
                window.sendWhatFits();
            }
        }

        void send() {
            bytesInWindow = question.body().length;
            window.sentBytes += bytesInWindow;
            messenger.send(node, question);
        }

        void onProgress() {
            silentMillis = 0;
            leaveWindow();
        }

        @Override
        public void onReply(PeerCalls.Call call, int from, Answer reply) {
            end(reply.declined() ? Optional.empty() : Optional.of(reply.body()));
        }

        @Override
        public void onRepeat(PeerCalls.Call call) {
            if (window.unsent.contains(this)) {
                return;
            }
            silentMillis = messenger.isLinkFull(node) ? 0 : silentMillis + ENQUIRY_MILLIS;
            if (silentMillis < SILENCE_MILLIS) {
                messenger.send(node, new Progress(call.id(), false));
                return;
            }
            // Or each would find out by itself that the node is out of reach.
            while (bytesInWindow > 0 && !window.unsent.isEmpty()) {
                window.unsent.removeLast().onDeadline();
            }
            onDeadline();
        }

        @Override
        public void onDeadline() {
            end(Optional.empty());
        }

        private void end(Optional<byte[]> result) {
            call.end();
            waits.remove(call.id());
            window.unsent.remove(this);
            leaveWindow();
            answer.complete(result);
        }

        private void leaveWindow() {
            window.sentBytes -= bytesInWindow;
            bytesInWindow = 0;
            window.sendWhatFits();
        }
    }

    @Override
    public void subscribe(Inbox inbox) {
        inbox.on(Question.class, (from, question) -> answer(from.node(), question));
        inbox.on(Progress.class, (from, progress) -> {
            if (!progress.isAnswer() && inHand.containsKey(new Asked(from.node(), progress.id()))) {
                messenger.send(from.node(), new Progress(progress.id(), true));
            } else if (progress.isAnswer() && waits.get(progress.id()) instanceof Wait wait) {
                wait.onProgress();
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
        if (question.body().length > LARGE_BYTES) {
            messenger.send(asker, new Progress(question.id(), true));
        }
        var sent = frontEnd.apply(in)
                .handle((body, failure) -> failure == null ? new Answer(question.id(), false, body) : declined)
                .thenAcceptAsync(answer -> messenger.send(asker, answer), engine);
        inHand.put(asked, sent);
    }
}
