package quire.simulator.scenarios;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.Optional;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import quire.model.codec.ByteWriter;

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

    private Optional<byte[]> ask() {
        return cluster.await(a.broker()
                .askFrontEnd(
                        b.id(), new ByteWriter().int32(KIND).bytes(QUESTION).toArray()));
    }
}
