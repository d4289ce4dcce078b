package quire.groups.scheduling;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.Collections;
import java.util.List;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.locks.LockSupport;
import org.junit.jupiter.api.Test;

class PatternMatcherTest {
    private final PatternMatcher matcher = new PatternMatcher();

    @Test
    void anEndlessMatchHoldsUpNoOtherTenantAndStopsOnceNobodyWantsIt() {
        AtomicBoolean wanted = new AtomicBoolean(true);
        CompletableFuture<Void> started = new CompletableFuture<>();
        CompletableFuture<String> endless =
                matcher.match("busy", () -> Collections.nCopies(Integer.MAX_VALUE, "busy.t"), wanted::get, () -> {
                    started.complete(null);
                    PatternMatcher.candidates().forEach(_ -> LockSupport.parkNanos(100_000));
                    return "done";
                });
        started.join();

        var seen = matcher.match(
                "quiet", () -> List.of("quiet.t"), () -> true, () -> List.copyOf(PatternMatcher.candidates()));

        assertThat(seen.join()).containsExactly("quiet.t");
        assertThat(endless).isNotDone();
        wanted.set(false);
        assertThatThrownBy(endless::join).isInstanceOf(CancellationException.class);
    }
}
