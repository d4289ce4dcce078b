package quire.spi;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Supplier;
import quire.model.WatchedFuture;

/**
 * Lets any number of callers share one question of the kind "is this still so?". An answer proves nothing about what
 * happened after its question was put, so a caller never joins one that is under way, and shares the next instead.
 */
public final class SharedQuestion {
    private final Executor engine;
    private final Supplier<CompletableFuture<Boolean>> question;
    private final int maxUnderWay;
    private List<CompletableFuture<Boolean>> waiting = new ArrayList<>();
    private boolean isScheduled;
    private int underWay;

    private SharedQuestion(Executor engine, Supplier<CompletableFuture<Boolean>> question, int maxUnderWay) {
        this.engine = engine;
        this.question = question;
        this.maxUnderWay = maxUnderWay;
    }

    /** @param question is called on the engine thread, and must be answered within a few seconds */
    public static SharedQuestion oneAtATime(Executor engine, Supplier<CompletableFuture<Boolean>> question) {
        return new SharedQuestion(engine, question, 1);
    }

    /** Nobody waits for an earlier answer. Only those share who come before the engine has got round to asking. */
    public static SharedQuestion overlapping(Executor engine, Supplier<CompletableFuture<Boolean>> question) {
        return new SharedQuestion(engine, question, Integer.MAX_VALUE);
    }

    /** The answer to a question that is put after this call. Any thread may call it, and at most one task waits for the engine. */
    public CompletableFuture<Boolean> ask() {
        CompletableFuture<Boolean> answer = new WatchedFuture<>();
        boolean isDue;
        synchronized (this) {
            waiting.add(answer);
            isDue = claimTurn();
        }
        if (isDue) {
            engine.execute(this::put);
        }
        return answer;
    }

    private synchronized boolean claimTurn() {
        if (isScheduled || waiting.isEmpty() || underWay == maxUnderWay) {
            return false;
        }
        isScheduled = true;
        return true;
    }

    private void put() {
        List<CompletableFuture<Boolean>> served;
        synchronized (this) {
            served = waiting;
            waiting = new ArrayList<>();
            isScheduled = false;
            underWay++;
        }
        question.get().thenAccept(answer -> finish(served, answer));
    }

    private void finish(List<CompletableFuture<Boolean>> served, boolean answer) {
        boolean isDue;
        synchronized (this) {
            underWay--;
            isDue = claimTurn();
        }
        if (isDue) {
            engine.execute(this::put);
        }
        served.forEach(each -> each.complete(answer));
    }
}
