package quire.kafka.net;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class ReadSizesTest {
    /** After a hang-up Netty reads to the end of the input in one turn, however small the steps. */
    @Test
    void whatFollowsAWholeFrameIsNotReadAByteAtATime() {
        assertThat(guess(0)).isEqualTo(guess(-1)).isGreaterThan(1000);
    }

    @Test
    void theRestOfAFrameIsReadExactly() {
        assertThat(guess(7)).isEqualTo(7);
    }

    private static int guess(int expectedBytes) {
        return new ReadSizes(() -> expectedBytes, () -> false, false)
                .newHandle()
                .guess();
    }
}
