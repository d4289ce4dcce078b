package quire.simulator.scenarios;

import static java.time.Duration.ofSeconds;
import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import quire.model.codec.ByteWriter;
import quire.protocol.FrontEndMessage;

class FrontEndCallTest extends OneJournalStory {
    private static final int KIND = 7;
    private static final byte[] QUESTION = {1, 2, 3};

    @BeforeEach
    void echo() {
        b.broker().answerWith(KIND, question -> completedFuture(question.bytes()));
    }

    @Test
    void anotherNodesFrontEndAnswers() {
        assertThat(ask().orElseThrow()).isEqualTo(QUESTION);
    }

    @Test
    void aQuestionThatArrivesTwiceIsTakenOnce() {
        var taken = new AtomicInteger();
        b.broker().answerWith(KIND, _ -> completedFuture(new byte[taken.incrementAndGet()]));
        var questions = cluster.network().hold(envelope -> envelope.message() instanceof FrontEndMessage.Question);
        var answer = a.broker().askFrontEnd(b.id(), new ByteWriter().int32(KIND).toArray());
        cluster.runUntil(() -> questions.size() == 1, ofSeconds(1));

        questions.duplicateOldest();
        assertThat(cluster.await(answer)).isPresent();
        questions.deliver();
        cluster.runFor(ofSeconds(1));

        assertThat(taken).hasValue(1);
    }

    @Test
    void aNodeThatIsOutOfReachIsGivenUpOn() {
        cluster.network().cut(a, b);

        assertThat(ask()).isEmpty();
    }

    @Test
    void aNodeWithOlderMetadataDeclines() {
        cluster.network().holdMetadataFor(b);
        cluster.createPartition("newer");
        cluster.await(a.broker().sync());

        assertThat(ask()).isEmpty();
    }

    @Test
    void aPatientQuestionWaitsForASlowAnswer() {
        var slow = new CompletableFuture<byte[]>();
        b.broker().answerWith(KIND, _ -> slow);
        var answer = askPatiently(QUESTION);

        cluster.runFor(ofSeconds(20));
        slow.complete(QUESTION);

        assertThat(cluster.await(answer)).isPresent();
    }

    @Test
    void aPatientQuestionWaitsWhileItCrossesAFullLink() {
        cluster.network().limitLinksOf(a, 100_000);
        var answer = askPatiently(new byte[500_000]);

        cluster.runFor(ofSeconds(20));

        assertThat(cluster.await(answer)).isPresent();
    }

    @Test
    void aPatientQuestionThatWasLostIsSoonGivenUp() {
        cluster.network().hold(sent -> sent.message() instanceof FrontEndMessage.Question);
        var answer = askPatiently(QUESTION);

        cluster.runFor(ofSeconds(4));

        assertThat(answer).isCompletedWithValue(Optional.empty());
    }

    /** A real link drops what is over 4 MiB while it dials, and over 32 MiB afterwards. */
    @Test
    void largeQuestionsTakeTheLinkAFewAtATimeThoughNoneIsAnsweredYet() {
        var taken = new AtomicInteger();
        var slow = new CompletableFuture<byte[]>();
        b.broker().answerWith(KIND, _ -> {
            taken.incrementAndGet();
            return slow;
        });
        var questions = cluster.network().hold(sent -> sent.message() instanceof FrontEndMessage.Question);
        var answers = askPatientlyAtLength(40);

        cluster.runFor(ofSeconds(1));
        assertThat(questions.size()).isBetween(1, 4);
        questions.deliver();
        cluster.runUntil(() -> taken.get() == answers.size(), ofSeconds(2));
        slow.complete(QUESTION);

        assertThat(answers).allMatch(answer -> cluster.await(answer).isPresent());
    }

    @Test
    void thoseThatWaitForTheLinkAreGivenUpWithOneThatWasLost() {
        cluster.network().hold(sent -> sent.message() instanceof FrontEndMessage.Question);
        var answers = askPatientlyAtLength(40);

        cluster.runFor(ofSeconds(4));

        assertThat(answers).allSatisfy(answer -> assertThat(answer).isCompletedWithValue(Optional.empty()));
    }

    private List<CompletableFuture<Optional<byte[]>>> askPatientlyAtLength(int questions) {
        return Stream.generate(() -> askPatiently(new byte[1_000_000]))
                .limit(questions)
                .toList();
    }

    private CompletableFuture<Optional<byte[]>> askPatiently(byte[] body) {
        return a.broker()
                .askFrontEnd(b.id(), new ByteWriter().int32(KIND).bytes(body).toArray(), 30_000);
    }

    private Optional<byte[]> ask() {
        return cluster.await(a.broker()
                .askFrontEnd(
                        b.id(), new ByteWriter().int32(KIND).bytes(QUESTION).toArray()));
    }
}
