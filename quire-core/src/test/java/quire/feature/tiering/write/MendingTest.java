package quire.feature.tiering.write;

import static java.time.Duration.ofDays;
import static java.time.Duration.ofMinutes;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import quire.model.entry.Payload;
import quire.model.metadata.JournalKind;

/** Backups wait for as long as an upload is unproven. */
class MendingTest {
    private static final int BATCHES = 100;

    private final LoneLeader leader = new LoneLeader(64 << 10, JournalKind.HOT);
    private final long logs = leader.createTopic(1, ofDays(7)).partitionId(0);
    private final long orders = leader.createTopic(1, ofDays(7)).partitionId(0);

    /** Returns once its proof has failed, before the pass that mends it. */
    private void loseAnUpload() {
        for (int batch = 0; batch < BATCHES; batch++) {
            leader.write(logs, 200);
        }
        leader.write(orders, 200);
        for (int tick = 0; tick < 60 && leader.tiers().proofs().unproven().isEmpty(); tick++) {
            leader.runFor(ofSeconds(10));
        }
        leader.bucket
                .objects()
                .remove(leader.extentsOf(logs).getFirst().place().object().key());
        leader.runFor(ofSeconds(10));
        assertThat(leader.tiers().proofs().unproven()).hasSize(1);
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2})
    void aTrimDuringAMendIsNoLoss(int getOfTheTrim) {
        loseAnUpload();
        long start = BATCHES - 1;
        var trim = new Payload.Trim(logs, start, start * leader.state.retainedBytes() / (BATCHES + 1), 0, 1);
        String lost = leader.extentsOf(logs).getFirst().place().object().key();
        var gets = new AtomicInteger();
        leader.bucket.deny(key -> {
            if (key.equals(lost) && gets.incrementAndGet() == getOfTheTrim) {
                var _ = leader.append(new Payload.Trims(List.of(trim)));
            }
            return false;
        });

        leader.runFor(ofMinutes(1));

        assertThat(leader.state.startOffset(logs)).isEqualTo(start);
        assertThat(leader.tiers().proofs().unproven()).isEmpty();
        assertThat(leader.extentsOf(logs)).hasSize(1);
        leader.assertAllIsInTheBucket(orders);
    }

    @Test
    void aMendThatCouldNotReadTheDiskIsSoonTriedAgain() {
        loseAnUpload();
        leader.canReadItsDisk = false;
        leader.runFor(ofMinutes(20));
        assertThat(leader.tiers().proofs().unproven()).hasSize(1);

        leader.canReadItsDisk = true;
        leader.runFor(LoneLeader.UPLOAD.plusMinutes(1));

        assertThat(leader.tiers().proofs().unproven()).isEmpty();
        leader.assertAllIsInTheBucket(logs);
    }
}
