package quire.http;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.netty.channel.embedded.EmbeddedChannel;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class TenantAdmissionTest {
    private static final CompletableFuture<Boolean> DONE = CompletableFuture.completedFuture(true);

    @Test
    void aTenantThatLeavesItsAnswersUnreadKeepsOnlyItselfOut() {
        var admission = new TenantAdmission();
        List<EmbeddedChannel> open =
                Stream.generate(EmbeddedChannel::new).limit(6).toList();
        open.forEach(connection -> admission.admit("greedy", connection, DONE));

        assertThatThrownBy(() -> admission.admit("greedy", new EmbeddedChannel(), DONE))
                .hasMessageContaining("too many requests");
        admission.admit("other", new EmbeddedChannel(), DONE);
        open.getFirst().finish();
        admission.admit("greedy", new EmbeddedChannel(), DONE);
    }

    @Test
    void aRequestThatItsTenantHangsUpOnCountsUntilItsWorkEnds() {
        var admission = new TenantAdmission();
        var work = new CompletableFuture<Boolean>();
        List<EmbeddedChannel> abandoned =
                Stream.generate(EmbeddedChannel::new).limit(6).toList();
        abandoned.forEach(connection -> admission.admit("hasty", connection, work));
        abandoned.forEach(EmbeddedChannel::close);

        assertThatThrownBy(() -> admission.admit("hasty", new EmbeddedChannel(), DONE))
                .hasMessageContaining("too many requests");
        work.complete(true);
        admission.admit("hasty", new EmbeddedChannel(), DONE);
    }
}
