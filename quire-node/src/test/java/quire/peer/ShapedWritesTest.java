package quire.peer;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.embedded.EmbeddedChannel;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;

class ShapedWritesTest {
    private final EmbeddedChannel channel = new EmbeddedChannel();
    private final ShapedWrites writes = new ShapedWrites(channel);

    @Test
    void framesGoInOrderAsTheyAreGrantedWhetherTheyWereCountedHighOrLow() {
        writes.add(6, () -> Unpooled.copiedBuffer("abcd", US_ASCII));
        writes.add(2, () -> Unpooled.copiedBuffer("efgh", US_ASCII));

        assertThat(sentAfterGranting(3)).isEqualTo("abc");
        assertThat(sentAfterGranting(2)).isEqualTo("d");
        assertThat(sentAfterGranting(2)).isEqualTo("e");
        assertThat(sentAfterGranting(1)).isEqualTo("fgh");
        assertThat(writes.writtenBytes()).isEqualTo(8);
    }

    @Test
    void framesThatCannotBeMadeCloseTheConnectionAndNoMoreAreMade() {
        var wasMade = new AtomicBoolean();

        assertThatThrownBy(() -> writes.add(1, () -> {
                    throw new IllegalStateException();
                }))
                .isInstanceOf(IllegalStateException.class);
        writes.add(1, () -> {
            wasMade.set(true);
            return Unpooled.EMPTY_BUFFER;
        });

        assertThat(channel.isOpen()).isFalse();
        assertThat(wasMade).isFalse();
        assertThat(sentAfterGranting(2)).isEmpty();
    }

    private String sentAfterGranting(long bytes) {
        writes.write(bytes);
        var sent = new StringBuilder();
        while (channel.readOutbound() instanceof ByteBuf slice) {
            sent.append(slice.toString(US_ASCII));
            slice.release();
        }
        return sent.toString();
    }
}
