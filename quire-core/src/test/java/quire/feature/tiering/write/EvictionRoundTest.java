package quire.feature.tiering.write;

import static java.time.Duration.ofDays;
import static java.time.Duration.ofMinutes;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import quire.model.metadata.JournalKind;

class EvictionRoundTest {
    private final LoneLeader leader = new LoneLeader(64 << 10, JournalKind.HOT);

    @Test
    void oneJournalReadsBackAtLeastAsManyObjectsAtOnceAsItMayUpload() {
        long piece = leader.createTopic(1, ofDays(7)).partitionId(0);
        for (int batch = 0; batch < 1000; batch++) {
            leader.write(piece, 1000);
        }
        leader.runFor(ofMinutes(55));
        assertThat(leader.state.localStart(piece)).isZero();
        leader.forgetPeaks();

        while (leader.state.localStart(piece) == 0) {
            leader.runFor(ofMinutes(1));
        }

        assertThat(leader.mostCallsAtOnce)
                .isGreaterThan(leader.service.bucket.settings().uploadsAtOnce());
    }
}
