package quire.quorum;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.lang.reflect.Field;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.TimeUnit;
import java.util.function.BiConsumer;
import org.apache.ratis.protocol.Message;
import org.apache.ratis.protocol.RaftClientRequest;
import org.apache.ratis.statemachine.TransactionContext;
import org.apache.ratis.util.CodeInjectionForTesting;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Isolated;
import quire.quorum.ratis.RatisSettings;

/** Holds one of Ratis's threads in the middle of a step, and ends the term meanwhile. */
@Isolated("Ratis's hooks for tests are static")
class EndOfTermTest {
    private static final String BEFORE_AN_APPEND = "RaftServerImpl.appendTransaction";

    private final List<Throwable> thrown = new CopyOnWriteArrayList<>();
    private final CompletableFuture<Integer> replying = new CompletableFuture<>();
    private final CompletableFuture<Void> mayGoOn = new CompletableFuture<>();

    @TempDir
    Path root;

    @AfterEach
    void removeTheHook() {
        CodeInjectionForTesting.remove(BEFORE_AN_APPEND);
        mayGoOn.complete(null);
    }

    @Test
    void aLeaderThatStepsDownFinishesTheReplyThatItHasBegun() throws IOException {
        assertNothingThrowsThough((voters, leader) ->
                voters.quorum(leader).skipTo(voters.status(leader).term() + 10));
    }

    @Test
    void aLeaderThatClosesFinishesTheReplyThatItHasBegun() throws IOException {
        assertNothingThrowsThough(Voters::stop);
    }

    @Test
    void aVoterClosesOnlyAfterTheStepThatHoldsRatissLock() throws IOException {
        var underWay = new CompletableFuture<TransactionContext>();
        try (Voters voters = new Voters(root, 3)) {
            voters.found();
            CodeInjectionForTesting.put(BEFORE_AN_APPEND, (_, _, arguments) -> {
                underWay.complete((TransactionContext) arguments[1]);
                mayGoOn.join();
                return true;
            });
            TransactionContext command = appendUntil(underWay, voters);

            goOnAfterAWhile();
            voters.stop(RatisSettings.voterId(command.getClientRequest().getServerId()));

            voters.await("the command to reach the log", () -> command.getLogEntry() != null);
        }
    }

    private static <T> T appendUntil(CompletableFuture<T> held, Voters voters) {
        voters.await("the step to begin", () -> {
            var answer = voters.quorum(voters.leader()).append(Ledger.command("last", 0));
            CompletableFuture.anyOf(held, answer.exceptionally(_ -> null)).join();
            return held.isDone();
        });
        return held.join();
    }

    /** Time enough for a term to end that doesn't wait for the step. */
    private void goOnAfterAWhile() {
        mayGoOn.completeOnTimeout(null, 1, TimeUnit.SECONDS);
    }

    private void assertNothingThrowsThough(BiConsumer<Voters, Integer> endTheTerm) throws IOException {
        try (Voters voters = new Voters(root, 3)) {
            voters.found();
            CodeInjectionForTesting.put(BEFORE_AN_APPEND, (_, _, arguments) -> {
                holdTheReplyTo((RaftClientRequest) arguments[0]);
                return true;
            });
            int leader = appendUntil(replying, voters);

            goOnAfterAWhile();
            endTheTerm.accept(voters, leader);

            mayGoOn.join();
            voters.commit("later");
            voters.awaitAgreement();
            assertThat(voters.ledger(voters.leader()).names()).contains("last");
        }
        assertThat(thrown).isEmpty();
    }

    /** Ratis asks for the command's size just before it releases the command's permit. */
    private void holdTheReplyTo(RaftClientRequest request) {
        Message original = request.getMessage();
        Message held = () -> {
            if (Thread.currentThread().getName().endsWith("StateMachineUpdater")
                    && replying.complete(RatisSettings.voterId(request.getServerId()))) {
                Thread.currentThread().setUncaughtExceptionHandler((_, failure) -> thrown.add(failure));
                mayGoOn.join();
            }
            return original.getContent();
        };
        try {
            Field message = RaftClientRequest.class.getDeclaredField("message");
            message.setAccessible(true);
            message.set(request, held);
        } catch (ReflectiveOperationException e) {
            throw new LinkageError("This version of Ratis keeps a request's message elsewhere", e);
        }
    }
}
