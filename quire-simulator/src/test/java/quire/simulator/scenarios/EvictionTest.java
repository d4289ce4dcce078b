package quire.simulator.scenarios;

import static java.time.Duration.ofSeconds;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import quire.broker.BrokerStatus;
import quire.feature.tiering.SimulatedBucket.Fault;
import quire.feature.tiering.object.Extent;
import quire.model.Outcome;
import quire.model.metadata.Quota;
import quire.model.metadata.TenantCommand;
import quire.simulator.SimulatedNode;

class EvictionTest extends TieringStory {
    EvictionTest() {
        super(ofSeconds(6));
    }

    @Test
    void messagesLeaveEveryDiskAfterTheLocalTimeAndAreStillRetained() {
        orders.produce("the first order").awaitAcknowledged();
        List<String> texts = orders.fill(200);
        long retained = state().retainedBytes();
        cluster.runFor(ofSeconds(5));
        assertThat(state().localBytes()).isEqualTo(retained);

        cluster.runFor(ofSeconds(20));
        for (SimulatedNode node : orders.replicas()) {
            assertThat(node.filesHolding("the first order")).isEmpty();
            assertThat(node.statusOf(orders).retainedBytes()).isZero();
            assertThat(node.statusOf(orders).damage()).isEqualTo(BrokerStatus.Damage.NONE);
        }
        orders.replicas().forEach(SimulatedNode::losePower);
        cluster.healAndSettle();
        assertThat(state().retainedBytes()).isEqualTo(retained);
        assertThat(orders.consumeAll()).hasSize(201).endsWith(texts.toArray(String[]::new));
    }

    @Test
    void evictedMessagesCountTowardsATenantsLimitOnStoredBytes() {
        orders.fill(200);
        awaitEvicted();
        cluster.administer(new TenantCommand.SetQuotas("shop", Map.of(Quota.STORED_BYTES, 50_000L)));
        cluster.runFor(ofSeconds(1));
        assertThat(orders.produce("one more").awaitOutcome()).isEqualTo(Outcome.OVER_QUOTA);
    }

    @Test
    void nothingIsEvictedWhileTheBucketIsDown() {
        List<String> texts = orders.fill(100);
        awaitUploaded();
        bucket.inject(Fault.UNAVAILABLE, 1);
        cluster.runFor(ofSeconds(60));
        assertThat(state().localStart(orders.id())).isZero();
        assertThat(orders.consumeAll()).isEqualTo(texts);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void anObjectThatTheBucketHasLostOrCutShortIsUploadedAgainBeforeItsEviction(boolean isCutShort) {
        List<String> texts = orders.fill(100);
        awaitUploaded();
        String lost = objects().get(1);
        watch.spoil(lost, isCutShort);
        awaitEvicted();
        assertThat(objects()).doesNotContain(lost);
        assertThat(orders.consumeAll()).isEqualTo(texts);
        assertThat(warnings()).isEmpty();
    }

    @Test
    void anObjectWithOneDamagedByteIsUploadedAgainBeforeItsEviction() {
        List<String> texts = orders.fill(100);
        awaitUploaded();
        String damaged = objects().getFirst();
        requireNonNull(bucket.objects().get(damaged))[200] ^= 1;

        awaitEvicted();

        assertThat(objects()).doesNotContain(damaged);
        assertThat(orders.consumeAll()).isEqualTo(texts);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aGroupFindsWhereItsLastEpochEndedWithoutTheBucket(boolean wasItsLastMessageEvicted) {
        orders.fill(20);
        awaitEvicted();
        int read = 20 + orders.fill(wasItsLastMessageEvicted ? 0 : 5).size();
        int epoch = orders.route().clientEpoch(orders.row().epoch());
        bucket.inject(Fault.UNAVAILABLE, 1);
        restartAll();
        orders.fill(5);

        assertThat(cluster.await(orders.epochEndVia(orders.leader(), epoch)).offset())
                .isEqualTo(read);
    }

    private void restartAll() {
        orders.replicas().forEach(SimulatedNode::restart);
        cluster.runFor(ofSeconds(10));
    }

    @Test
    void nothingIsEvictedUntilEveryReplicaHasTheBucket() {
        c.isGivenTheBucket = false;
        c.restart();
        bucket.objects().keySet().removeIf(key -> key.contains("/node-" + c.id() + "-"));
        orders.fill(100);
        cluster.runFor(ofSeconds(30));
        assertThat(tiers().tieredOffset(orders.id())).isEqualTo(100);
        assertThat(state().localStart(orders.id())).isZero();

        c.isGivenTheBucket = true;
        c.restart();

        awaitEvicted();
    }

    @Test
    void aSearchForTheTimeOfALocalMessageNeedsNoBucketEvenAfterARestart() {
        orders.fill(20);
        awaitEvicted();
        long later = requireNonNull(state().partition(orders.id())).maxTimestamp() + 1;
        bucket.inject(Fault.UNAVAILABLE, 1);
        orders.fill(5);
        restartAll();

        assertThat(cluster.await(orders.findTimestampVia(orders.leader(), 0, later)))
                .hasValueSatisfying(found -> assertThat(found.baseOffset()).isEqualTo(20));
    }

    @Test
    void aGroupFindsWhereItsLastEpochEndedWithoutTheBucketEvenAfterAnotherRestart() {
        aGroupFindsWhereItsLastEpochEndedWithoutTheBucket(true);
        int firstEpoch = requireNonNull(state().partition(orders.id())).startEpoch();
        restartAll();

        assertThat(cluster.await(orders.epochEndVia(orders.leader(), firstEpoch))
                        .offset())
                .isEqualTo(20);
    }

    @Test
    void aBucketThatIsEmptiedLosesNothingThatIsStillLocal() {
        List<String> texts = orders.fill(100);
        cluster.runFor(ofSeconds(4));
        assertThat(tiers().map().runs()).isNotEmpty();
        List.copyOf(bucket.objects().keySet()).forEach(key -> watch.spoil(key, false));
        awaitEvicted();
        assertThat(orders.consumeAll()).isEqualTo(texts);
    }

    @Test
    void aLostRunOfTheMapIsMadeAnewFromTheObjects() {
        List<String> texts = orders.fill(100);
        awaitEvicted();
        watch.spoil(tiers().map().runs().getFirst().object().key(), false);
        cluster.runFor(PASS.plusSeconds(10));
        assertThat(orders.consumeAll()).isEqualTo(texts);
        assertThat(warnings()).isEmpty();
    }

    @Test
    void aReaderThatMeetsALostRunHasTheMapMendedAtOnce() {
        List<String> texts = orders.fill(100);
        awaitEvicted();
        watch.spoil(tiers().map().runs().getFirst().object().key(), false);
        var read = orders.readVia(a, 0, 1000);
        cluster.runFor(ofSeconds(3));
        assertThat(read).isCompletedExceptionally();
        assertThat(orders.consumeAll()).isEqualTo(texts);
    }

    @Test
    void aRestartFindsNoMoreOnItsDiskAfterAHundredTimesTheHistory() {
        orders.fill(100);
        cluster.runFor(ofSeconds(40));
        long files = filesBesideTheReserve();
        int stateBytes = state().encode().length;

        orders.fill(9900);
        cluster.runFor(PASS);
        assertThat(filesBesideTheReserve()).isLessThanOrEqualTo(files);
        assertThat(state().encode().length).as("a few more runs").isLessThan(stateBytes + 400);
    }

    private long filesBesideTheReserve() {
        return a.fileNames().stream()
                .filter(name -> !name.startsWith("reserve-"))
                .count();
    }

    @Test
    void noNewMapIsMadeFromAListingThatLeavesObjectsOut() {
        List<String> texts = orders.fill(100);
        awaitEvicted();
        watch.spoil(tiers().map().runs().getFirst().object().key(), false);
        bucket.inject(Fault.KEY_UNLISTED, 1);
        cluster.runFor(PASS.plusSeconds(10));
        assertThat(warnings()).singleElement().asString().contains("no object has offset 0 of shop.orders-0");

        bucket.heal();
        cluster.runFor(ofSeconds(15));
        assertThat(orders.consumeAll()).isEqualTo(texts);
    }

    @Test
    void anObjectThatIsLostAfterItsEvictionIsReportedUntilItsMessagesAreDeleted() {
        orders.fill(100);
        awaitEvicted();
        Extent lost = extents().getFirst();
        cluster.forfeitPromises(journal);
        watch.spoil(lost.place().object().key(), false);
        cluster.runFor(PASS.plusSeconds(10));
        assertThat(warnings())
                .singleElement()
                .asString()
                .contains(lost.place().object().key());
        assertThat(state().startOffset(orders.id())).isZero();

        assertThat(cluster.await(orders.trimVia(a, lost.span().endOffset()))).isEqualTo(Outcome.OK);
        cluster.runFor(PASS.plusSeconds(10));
        assertThat(warnings()).isEmpty();
    }

    @Test
    void aSealedPieceIsEvictedAndReadFromItsOldJournalsMap() {
        List<String> texts = orders.fill(50);
        orders.moveTo(cluster.createPartitionOn(
                        "other.topic", Map.of(), cluster.nodes().subList(0, 3))
                .journal());
        awaitEvicted();
        assertThat(orders.consumeAll()).isEqualTo(texts);
    }
}
