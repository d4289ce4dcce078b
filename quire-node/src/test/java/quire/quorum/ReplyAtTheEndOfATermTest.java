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
import org.apache.ratis.util.CodeInjectionForTesting;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Isolated;
import quire.quorum.ratis.RatisSettings;

/** Holds Ratis in the middle of its reply to a command, where it asks for the command's size, and ends the term meanwhile. */
@Isolated("Ratis's hooks for tests are static")
class ReplyAtTheEndOfATermTest {
    private static final String BEFORE_AN_APPEND = "RaftServerImpl.appendTransaction";

    private final List<Throwable> thrown = new CopyOnWriteArrayList<>();
    private final CompletableFuture<Integer> replying = new CompletableFuture<>();
    private final CompletableFuture<Void> mayReply = new CompletableFuture<>();

    @TempDir
    Path root;

    @AfterEach
    void removeTheHook() {
        CodeInjectionForTesting.remove(BEFORE_AN_APPEND);
        mayReply.complete(null);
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

    private void assertNothingThrowsThough(BiConsumer<Voters, Integer> endTheTerm) throws IOException {
        try (Voters voters = new Voters(root, 3)) {
            voters.found();
            CodeInjectionForTesting.put(BEFORE_AN_APPEND, (_, _, arguments) -> {
                holdTheReplyTo((RaftClientRequest) arguments[0]);
                return true;
            });
            voters.await("the reply to begin", () -> {
                var answer = voters.quorum(voters.leader()).append(Ledger.command("last", 0));
                CompletableFuture.anyOf(replying, answer.exceptionally(_ -> null))
                        .join();
                return replying.isDone();
            });
            int leader = replying.join();

            // Time enough for a term to end that doesn't wait for the reply.
            mayReply.completeOnTimeout(null, 1, TimeUnit.SECONDS);
            endTheTerm.accept(voters, leader);

            mayReply.join();
            voters.commit("later");
            voters.awaitAgreement();
            assertThat(voters.ledger(voters.leader()).names()).contains("last");
        }
        assertThat(thrown).isEmpty();
    }

    private void holdTheReplyTo(RaftClientRequest request) {
        Message original = request.getMessage();
        Message held = () -> {
            if (Thread.currentThread().getName().endsWith("StateMachineUpdater")
                    && replying.complete(RatisSettings.voterId(request.getServerId()))) {
                Thread.currentThread().setUncaughtExceptionHandler((_, failure) -> thrown.add(failure));
                mayReply.join();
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
