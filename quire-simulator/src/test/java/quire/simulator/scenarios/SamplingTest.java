package quire.simulator.scenarios;

import static java.time.Duration.ofSeconds;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import quire.feature.tiering.SimulatedBucket;
import quire.feature.tiering.object.Extent;

/** Nobody reads the messages, and the damage is of a kind that no listing shows. */
class SamplingTest extends TieringStory {
    SamplingTest() {
        super(ofSeconds(60));
    }

    private void flipABitOf(Extent extent) {
        requireNonNull(bucket.objects().get(extent.place().object().key()))[
                extent.place().position() + 1] ^= 1;
    }

    @Test
    void damageAfterTheEvictionIsReportedForAsLongAsItLasts() {
        orders.fill(100);
        await(() -> state().localBytes() == 0, ofSeconds(90));
        cluster.runFor(PASS);
        Extent damaged = extents().getFirst();
        cluster.forfeitPromises(journal);
        flipABitOf(damaged);

        await(() -> !warnings().isEmpty(), PASS);
        for (int second = 0; second < 3 * PASS.toSeconds(); second++) {
            cluster.runFor(ofSeconds(1));
            assertThat(warnings())
                    .singleElement()
                    .asString()
                    .contains(damaged.place().object().key());
        }

        flipABitOf(damaged);
        await(() -> warnings().isEmpty(), PASS.multipliedBy(3));
    }

    @Test
    void anObjectThatTheBucketAloneRefusesIsReportedUntilItIsServedAgain() {
        orders.fill(100);
        await(() -> state().localBytes() == 0, ofSeconds(90));
        cluster.runFor(PASS);
        String key = extents().getFirst().place().object().key();
        bucket.deny(key::equals);

        await(
                () -> warnings().stream()
                        .anyMatch(warning -> warning.contains("lost or damaged") && warning.contains(key)),
                PASS);

        bucket.deny(_ -> false);
        await(() -> warnings().isEmpty(), PASS.multipliedBy(3));
    }

    @Test
    void anOutageIsNotTakenForDamage() {
        orders.fill(100);
        await(() -> state().localBytes() == 0, ofSeconds(90));
        bucket.inject(SimulatedBucket.Fault.UNAVAILABLE, 1);

        for (int second = 0; second < PASS.toSeconds(); second++) {
            cluster.runFor(ofSeconds(1));
            assertThat(warnings()).noneMatch(warning -> warning.contains("lost or damaged"));
        }
        bucket.heal();
    }

    @Test
    void damageAfterTheProofIsMendedIfASampleMeetsItBeforeTheEviction() {
        List<String> texts = orders.fill(1);
        awaitUploaded();
        Extent damaged = extents().getFirst();
        watch.flipBitOf(List.of(damaged));

        await(() -> !objects().contains(damaged.place().object().key()), ofSeconds(10));

        await(() -> state().localBytes() == 0, ofSeconds(90));
        assertThat(orders.consumeAll()).isEqualTo(texts);
        assertThat(warnings()).isEmpty();
    }
}
