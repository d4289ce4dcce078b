package quire.simulator.scenarios;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofMinutes;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.Test;
import quire.feature.tiering.SimulatedBucket.Fault;
import quire.model.Outcome;
import quire.storage.StoreConfig;

/** The disks hold about 700 of the messages, and the local time never ends. */
class EvictionOnSmallDisksTest extends TieringStory {
    private static final String TEXT = "x".repeat(500);

    EvictionOnSmallDisksTest() {
        super(ofMinutes(60), node -> StoreConfig.tiny(node).withMaxBytes(600_000));
    }

    private List<Outcome> write(int count) {
        List<Outcome> outcomes = new ArrayList<>();
        for (int i = 0; i < count; i++) {
            outcomes.add(orders.produce(TEXT).awaitOutcome());
            cluster.runFor(ofMillis(100));
        }
        return outcomes;
    }

    @Test
    void messagesAreEvictedEarlySoThatNoWriteIsRefused() {
        assertThat(write(3000)).containsOnly(Outcome.OK);
        assertThat(state().localBytes()).as("what needn't go stays").isGreaterThan(30_000);
        assertThat(orders.consumeAll()).hasSize(3000);
    }

    @Test
    void inAnOutageFullDisksRefuseWritesAndNothingIsEvictedOrDropped() {
        write(300);
        awaitUploaded();
        bucket.inject(Fault.UNAVAILABLE, 1);
        long acknowledged = write(1000).stream().filter(Outcome.OK::equals).count();
        assertThat(acknowledged).isBetween(200L, 699L);
        assertThat(state().localStart(orders.id())).isZero();

        cluster.healAndSettle();
        cluster.runFor(ofSeconds(30));
        assertThat(write(100)).containsOnly(Outcome.OK);
        assertThat(orders.consumeAll()).hasSizeGreaterThanOrEqualTo(400 + (int) acknowledged);
    }

    @Test
    void anObjectThatTheBucketRefusesIsUploadedAgainAndNotEvictedUnchecked() {
        write(20);
        awaitUploaded();
        String refused = objects().getFirst();
        watch.spoil(refused, false);
        bucket.deny(refused::equals);

        int acknowledged = 20 + Collections.frequency(write(1000), Outcome.OK);

        assertThat(objects()).doesNotContain(refused);
        assertThat(state().localStart(orders.id())).isGreaterThan(20);
        assertThat(orders.consumeAll()).hasSize(acknowledged);
    }

    @Test
    void aFollowerWhoseDiskIsFullFreesWhatItsLeaderHasEvictedSince() {
        bucket.inject(Fault.UNAVAILABLE, 1);
        write(300);
        c.fillDisk(1);
        write(100);
        orders.awaitInSync(a, b);

        bucket.heal();
        await(() -> orders.inSync().contains(c), ofSeconds(50));
        assertThat(c.statusOf(orders).retainedBytes()).isLessThan(state().retainedBytes() / 2);
    }
}
