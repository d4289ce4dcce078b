package quire.http;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.netty.channel.embedded.EmbeddedChannel;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class TenantAdmissionTest {
    @Test
    void aTenantThatLeavesItsAnswersUnreadKeepsOnlyItselfOut() {
        var admission = new TenantAdmission();
        List<EmbeddedChannel> open =
                Stream.generate(EmbeddedChannel::new).limit(6).toList();
        open.forEach(connection -> admission.admit("greedy", connection));

        assertThatThrownBy(() -> admission.admit("greedy", new EmbeddedChannel()))
                .hasMessageContaining("too many requests");
        admission.admit("other", new EmbeddedChannel());
        open.getFirst().finish();
        admission.admit("greedy", new EmbeddedChannel());
    }
}
