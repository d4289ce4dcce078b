package quire.feature.tiering.backup;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class BackupRhythmTest {
    private final AtomicLong now = new AtomicLong(1_000_000);
    private final BackupRhythm rhythm = new BackupRhythm(new BackupTimes(300_000, 43_200_000), now::get, Runnable::run);

    @ParameterizedTest
    @CsvSource({"0, 300", "300, 300", "450, 150", "590, 30", "900, 30"})
    void theNextBackupIsDueBeforeTheLastIsTwoPeriodsBehind(long behindSeconds, long pauseSeconds) {
        rhythm.onSaved(now.get(), now.get() - 1000 * behindSeconds);

        now.addAndGet(1000 * pauseSeconds - 1);
        assertThat(rhythm.noteChange()).isFalse();
        now.incrementAndGet();
        assertThat(rhythm.noteChange()).isTrue();
    }
}
