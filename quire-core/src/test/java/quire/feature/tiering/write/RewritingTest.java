package quire.feature.tiering.write;

import static java.time.Duration.ofDays;
import static java.time.Duration.ofHours;
import static java.time.Duration.ofMinutes;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import quire.feature.tiering.SimulatedBucket.Fault;
import quire.model.entry.Payload;
import quire.model.metadata.JournalKind;
import quire.model.metadata.Topic;

/** {@link LoneLeader} also checks after each step that every buffer has been given back. */
class RewritingTest {
    private static final int OBJECT_BYTES = 64 << 10;

    private final LoneLeader leader = new LoneLeader(OBJECT_BYTES, JournalKind.HOT);
    private final Topic kept = leader.createTopic(1, ofDays(7));
    private final Topic deleted = leader.createTopic(1, ofDays(7));

    private void writeBothAndDeleteOne() {
        for (int object = 0; object < 20; object++) {
            for (int batch = 0; batch < 128; batch++) {
                leader.write(kept.partitionId(0), 200);
                leader.write(deleted.partitionId(0), 200);
            }
            leader.runFor(ofMinutes(1));
        }
        leader.runFor(ofHours(2));
        assertThat(leader.state.localBytes()).isZero();
        leader.commit(new Payload.DeletePartitions(List.of(deleted.partitionId(0))));
    }

    private void assertOnlyTheOtherIsLeft() {
        leader.assertAllIsInTheBucket(kept.partitionId(0));
        assertThat(leader.tiers().storedBytes()).isEqualTo(leader.tiers().liveBytes());
    }

    @Test
    void aPassHasManyRequestsUnderWayInBoundedMemory() {
        writeBothAndDeleteOne();
        leader.forgetPeaks();

        leader.runFor(ofHours(1));

        assertOnlyTheOtherIsLeft();
        assertThat(leader.mostCallsAtOnce).isGreaterThan(8);
        // Rounding to powers of two makes objects this small take twice their size.
        assertThat(leader.mostBufferBytes).isBetween(2L * OBJECT_BYTES, 10L * OBJECT_BYTES);
    }

    @ParameterizedTest
    @EnumSource(names = {"FLIPPED_BIT", "SHORT_READ", "WRONG_RANGE", "DENIED"})
    void whatWasReadAheadWronglyIsReadAgain(Fault fault) {
        writeBothAndDeleteOne();
        leader.bucket.inject(fault, 0.02);
        leader.runFor(ofHours(7));
        leader.bucket.heal();
        leader.runFor(ofHours(13));

        assertOnlyTheOtherIsLeft();
    }
}
