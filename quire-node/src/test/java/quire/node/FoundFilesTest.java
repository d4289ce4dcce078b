package quire.node;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class FoundFilesTest {
    @ParameterizedTest
    @ValueSource(ints = {-8, 0, 8})
    void aFreshCopyIsFlushedWhereverTheClockHasJumpedSince(int days, @TempDir Path data) throws IOException {
        Path store = Files.createDirectory(data.resolve("store"));
        Path file = Files.writeString(store.resolve("segment"), "restored");

        assertThat(FoundFiles.possiblyUnflushed(data, Instant.now().plus(Duration.ofDays(days))))
                .containsExactlyInAnyOrder(data, store, file);
    }
}
