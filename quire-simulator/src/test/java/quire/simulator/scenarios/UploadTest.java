package quire.simulator.scenarios;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofMinutes;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import quire.broker.BrokerStatus;
import quire.feature.tiering.SimulatedBucket.Fault;
import quire.model.metadata.AdminCommand;
import quire.model.metadata.Topic;

class UploadTest extends TieringStory {
    UploadTest() {
        super(ofMinutes(60));
    }

    @Test
    void aMessageIsUploadedOnceItHasWaitedAndStaysLocal() {
        orders.produce("paid").awaitAcknowledged();
        cluster.runFor(ofMillis(800));
        assertThat(watch.objectsHolding("paid")).isEmpty();
        cluster.runFor(ofMillis(800));
        assertThat(watch.objectsHolding("paid")).isEqualTo(objects()).hasSize(1);
        assertThat(state().localStart(orders.id())).isZero();
    }

    @Test
    void aFullObjectDoesNotWait() {
        orders.fill(40);
        cluster.runFor(ofMillis(500));
        assertThat(tiers().liveBytes()).isGreaterThanOrEqualTo(OBJECT_BYTES);
    }

    @Test
    void anIdleClusterPutsNothing() {
        orders.fill(40);
        cluster.runFor(ofSeconds(10));
        long puts = bucket.puts();
        long position = state().position();
        cluster.runFor(PASS.multipliedBy(3));
        assertThat(bucket.puts()).isEqualTo(puts);
        assertThat(state().position()).isEqualTo(position);
    }

    @Test
    void topicsShareObjectsOnlyWithThoseThatAreKeptAboutAsLong() {
        var fiveDays = neighbour(
                "shop.five", Map.of(Topic.RETENTION_MS, "" + Duration.ofDays(5).toMillis()));
        var forEver = neighbour("shop.ledger", Map.of(Topic.RETENTION_MS, "-1"));
        orders.produce("a week").awaitAcknowledged();
        fiveDays.produce("five days").awaitAcknowledged();
        forEver.produce("for ever").awaitAcknowledged();
        awaitUploaded();
        assertThat(watch.objectsHolding("a week"))
                .isEqualTo(watch.objectsHolding("five days"))
                .doesNotContainAnyElementsOf(watch.objectsHolding("for ever"));
    }

    @Test
    void aTopicThatKeepsLessThanTheLocalTimeIsUploadedOnlyOnceItsRetentionIsRaised() {
        var clicks = neighbour("shop.clicks", Map.of(Topic.RETENTION_MS, "600000"));
        clicks.produce("clicked").awaitAcknowledged();
        cluster.runFor(ofSeconds(10));
        assertThat(watch.objectsHolding("clicked")).isEmpty();

        cluster.administer(
                new AdminCommand.ConfigureTopic(clicks.topic().number(), Map.of(Topic.RETENTION_MS, "-1"), List.of()));
        awaitUploaded();
        assertThat(watch.objectsHolding("clicked")).hasSize(1);
    }

    @Test
    void aTopicIsNoLongerUploadedOnceItIsCompacted() {
        orders.produce("before").awaitAcknowledged();
        awaitUploaded();
        cluster.administer(new AdminCommand.ConfigureTopic(
                orders.topic().number(), Map.of("cleanup.policy", "compact"), List.of()));
        cluster.runFor(ofSeconds(3));
        orders.produce("afterwards").awaitAcknowledged();
        cluster.runFor(ofSeconds(10));
        assertThat(watch.objectsHolding("afterwards")).isEmpty();
        assertThat(orders.consumeAll()).containsExactly("before", "afterwards");
    }

    @Test
    void aNewLeaderGoesOnWhereTheLastOneGotTo() {
        orders.produce("first").awaitAcknowledged();
        awaitUploaded();
        orders.produce("second").awaitAcknowledged();
        a.kill();
        orders.awaitLeaderOtherThan(a);
        awaitUploaded();
        assertThat(watch.objectsHolding("first"))
                .hasSize(1)
                .doesNotContainAnyElementsOf(watch.objectsHolding("second"));
    }

    @Test
    void anEmptiedNodeCopiesLittleOfWhatIsInTheBucket() {
        List<String> texts = orders.fill(6000);
        awaitUploaded();
        cluster.delayBucket(ofMillis(1), ofMillis(5));
        cluster.runFor(ofSeconds(2));
        c.wipeDisk();
        cluster.healAndSettle();
        assertThat(c.broker().status().counters().copiedBytes()).isLessThan(state().retainedBytes() / 100);
        assertThat(orders.consumeAll()).isEqualTo(texts);
    }

    @Test
    void anEmptiedNodeCopiesEverythingWhileTheBucketIsDown() {
        List<String> texts = orders.fill(200);
        awaitUploaded();
        bucket.inject(Fault.UNAVAILABLE, 1);
        c.wipeDisk();
        c.start();
        cluster.runFor(ofSeconds(3));
        await(
                () -> c.statusOf(orders).role() == BrokerStatus.Role.FOLLOWER
                        && orders.inSync().size() == 3,
                ofSeconds(10));
        assertThat(c.statusOf(orders).retainedBytes()).isEqualTo(state().retainedBytes());
        assertThat(orders.consumeAll()).isEqualTo(texts);
    }

    @Test
    void aShortRestartEvictsNothing() {
        orders.fill(400);
        awaitUploaded();
        cluster.runFor(ofSeconds(2));
        c.kill();
        orders.awaitInSync(a, b);
        orders.fill(100);
        awaitUploaded();
        cluster.healAndSettle();
        cluster.runFor(ofSeconds(3));
        assertThat(state().localStart(orders.id())).isZero();
    }
}
