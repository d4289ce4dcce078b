package quire.broker.link;

import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Function;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;
import quire.model.Ticks;
import quire.protocol.FrontEndMessage;
import quire.protocol.FrontEndMessage.Answer;
import quire.protocol.FrontEndMessage.Question;

/** Carries the front end's questions to other nodes, and theirs to it. The front end bounds how many are open. */
public final class FrontEndCalls {
    private static final int PATIENCE_TICKS = Ticks.ofMillis(3000);

    private record Call(long untilTick, CompletableFuture<Optional<byte[]>> answer) {}

    private final NodeMessenger messenger;
    private final LongSupplier metadataVersion;
    private final Executor engine;
    private final Map<Long, Call> open = new LinkedHashMap<>();
    private volatile @Nullable Function<byte[], CompletableFuture<byte[]>> answerer;
    private volatile @Nullable Function<byte[], CompletableFuture<byte[]>> usageKeeper;
    private long tick;

    public FrontEndCalls(NodeMessenger messenger, LongSupplier metadataVersion, Executor engine) {
        this.messenger = messenger;
        this.metadataVersion = metadataVersion;
        this.engine = engine;
    }

    /** Any thread may call it. */
    public void answerWith(Function<byte[], CompletableFuture<byte[]>> frontEnd) {
        answerer = frontEnd;
    }

    /** Any thread may call it. */
    public void keepUsageWith(Function<byte[], CompletableFuture<byte[]>> keeper) {
        usageKeeper = keeper;
    }

    public void ask(int node, byte[] question, boolean isUsage, CompletableFuture<Optional<byte[]>> answer) {
        long id = messenger.nextRequestId();
        open.put(id, new Call(tick + PATIENCE_TICKS, answer));
        messenger.send(node, new Question(id, metadataVersion.getAsLong(), question, isUsage));
    }

    public void receive(int from, FrontEndMessage message) {
        switch (message) {
            case Question question -> answer(from, question);
            case Answer answer -> {
                if (open.remove(answer.id()) instanceof Call call) {
                    call.answer().complete(answer.declined() ? Optional.empty() : Optional.of(answer.body()));
                }
            }
        }
    }

    private void answer(int asker, Question question) {
        var frontEnd = question.isUsage() ? usageKeeper : answerer;
        Answer declined = new Answer(question.id(), true, new byte[0]);
        if (frontEnd == null || metadataVersion.getAsLong() < question.version()) {
            messenger.send(asker, declined);
            return;
        }
        frontEnd.apply(question.body())
                .handle((body, failure) -> failure == null ? new Answer(question.id(), false, body) : declined)
                .thenAcceptAsync(answer -> messenger.send(asker, answer), engine);
    }

    public void tick() {
        tick++;
        for (var calls = open.values().iterator(); calls.hasNext(); ) {
            Call call = calls.next();
            if (call.untilTick() > tick) {
                return;
            }
            calls.remove();
            call.answer().complete(Optional.empty());
        }
    }
}
