package quire.node;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.UncheckedIOException;
import java.nio.channels.ClosedChannelException;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class FatalErrorHandlerTest {
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aTaskThatThrowsIsAFailureUnlessTheNodeHasStoppedUnderIt(boolean stops) {
        var handler = new FatalErrorHandler();

        handler.run(() -> {
            if (stops) {
                handler.stop();
            }
            throw new UncheckedIOException(new ClosedChannelException());
        });

        assertThat(handler.hasHalted()).isEqualTo(!stops);
    }
}
