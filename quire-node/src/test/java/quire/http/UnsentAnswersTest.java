package quire.http;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.channel.embedded.EmbeddedChannel;
import org.junit.jupiter.api.Test;
import quire.kafka.net.share.ReplyMemory;

class UnsentAnswersTest {
    private static final int LARGE_BYTES = (int) (ReplyMemory.LARGEST_BYTES * 2 / 3);

    @Test
    void aTenantsUnreadAnswerKeepsOutOnlyItsOwnLargeOnesUntilItsConnectionCloses() {
        var answers = new UnsentAnswers(Runnable::run);
        var unread = new EmbeddedChannel();
        assertThat(answers.tryHold("greedy", unread, LARGE_BYTES, true)).isTrue();

        assertThat(answers.tryHold("greedy", new EmbeddedChannel(), LARGE_BYTES, true))
                .isFalse();
        assertThat(answers.tryHold("other", new EmbeddedChannel(), LARGE_BYTES, true))
                .isTrue();

        unread.finish();
        assertThat(answers.heldBytes()).isEqualTo(LARGE_BYTES);
        assertThat(answers.tryHold("greedy", new EmbeddedChannel(), LARGE_BYTES, true))
                .isTrue();
    }
}
