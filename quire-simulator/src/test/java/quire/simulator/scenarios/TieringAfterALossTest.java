package quire.simulator.scenarios;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import quire.feature.tiering.SimulatedBucket.Fault;
import quire.feature.tiering.object.Extent;
import quire.feature.tiering.state.Tiers;
import quire.model.metadata.AdminCommand;

class TieringAfterALossTest extends TieringStory {
    TieringAfterALossTest() {
        super(ofSeconds(20));
    }

    /** C is out of sync, and the other two lose their disks. */
    private void goOnFromC() {
        a.wipeDisk();
        b.wipeDisk();
        cluster.heal();
        cluster.runFor(ofSeconds(6));
        assertThat(cluster.administer(new AdminCommand.AcceptLoss(journal)).isOk())
                .isTrue();
        cluster.runFor(ofSeconds(3));
        cluster.healAndSettle();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void nothingIsDeletedUntilAnOperatorResumesIt(boolean isAWholeEpochLost) {
        orders.produce("kept").awaitAcknowledged();
        cluster.runFor(ofSeconds(3));
        c.kill();
        orders.awaitInSync(a, b);
        if (isAWholeEpochLost) {
            int epoch = orders.row().epoch();
            a.restart();
            cluster.runUntil(() -> orders.row().epoch() > epoch && orders.isServed(), ofSeconds(30));
        }
        orders.produce("lost with the disks").awaitAcknowledged();
        awaitUploaded();
        goOnFromC();

        cluster.runFor(PASS.multipliedBy(3));
        assertThat(orders.consumeAll()).containsExactly("kept");
        assertThat(watch.objectsHolding("lost with the disks")).hasSize(1);
        assertThat(warnings()).anyMatch(warning -> warning.contains("quire tier resume-deletion"));

        assertThat(cluster.administer(new AdminCommand.ResumeDeletions()).isOk())
                .isTrue();
        cluster.runFor(ofSeconds(5));
        assertThat(watch.objectsHolding("lost with the disks")).isEmpty();
        assertThat(warnings()).isEmpty();
    }

    @Test
    @ExpectedToFail(
            value = "Nothing tells a deleted object from one that may come back",
            withExceptions = AssertionError.class)
    void consumersGetPastEvictedMessagesThatTheLostEntriesHadDeleted() {
        List<String> texts = orders.fill(200);
        loseADeletion(100, false);

        await(() -> state().startOffset(orders.id()) > 0 && tiers().rebuiltPosition() > 0, ofSeconds(60));

        assertServes(texts.subList(100, 200));
    }

    @ParameterizedTest
    @CsvSource({"100, false", "100, true", "200, true"})
    void deletingRecordsUpToTheEndOfTheMissingObjectsEndsTheWait(int deleted, boolean areRunsGoneToo) {
        List<String> texts = orders.fill(200);
        int end = loseADeletion(deleted, areRunsGoneToo);
        cluster.runFor(ofSeconds(60));

        cluster.await(orders.trimVia(orders.leader(), end));
        cluster.runFor(ofSeconds(60));

        assertServes(texts.subList(end, 200));
    }

    /** @return the offset after the last whose object is gone */
    private int loseADeletion(int deleted, boolean areRunsGoneToo) {
        awaitEvicted();
        cluster.runFor(ofSeconds(3));
        c.kill();
        orders.awaitInSync(a, b);
        List<String> runs =
                tiers().map().runs().stream().map(run -> run.object().key()).toList();
        bucket.protect(key -> !areRunsGoneToo && runs.contains(key));
        List<Extent> listed = extents();
        String firstObject = objects().getFirst();
        cluster.await(orders.trimVia(orders.leader(), deleted));
        await(() -> !bucket.objects().containsKey(firstObject), PASS.multipliedBy(4));
        orders.forfeitPromises();

        goOnFromC();
        return (int) listed.stream()
                .filter(extent ->
                        !bucket.objects().containsKey(extent.place().object().key()))
                .mapToLong(extent -> extent.span().endOffset())
                .max()
                .orElseThrow();
    }

    private void assertServes(List<String> kept) {
        orders.produce("after the loss").awaitAcknowledged();
        assertThat(orders.consumeAll())
                .endsWith(Stream.concat(kept.stream(), Stream.of("after the loss"))
                        .toArray(String[]::new));
        cluster.runFor(ofSeconds(10));
        assertThat(warnings()).noneMatch(warning -> warning.contains("map") || warning.contains("damaged"));
    }

    @Test
    void anObjectThatIsAbsentAfterALossTrimsNothing() {
        List<String> texts = orders.fill(200);
        awaitEvicted();
        cluster.runFor(ofSeconds(3));
        c.kill();
        orders.awaitInSync(a, b);
        String key = objects().get(objects().size() / 2);
        watch.spoil(key, false);
        goOnFromC();
        cluster.runFor(ofSeconds(120));
        assertThat(state().startOffset(orders.id())).isZero();

        bucket.objects().put(key, bucket.hidden().remove(key));
        cluster.runFor(ofSeconds(30));

        assertThat(orders.consumeAll()).isEqualTo(texts);
    }

    @ParameterizedTest
    @EnumSource(names = {"FLIPPED_BIT", "KEY_UNLISTED"})
    void aBadSpellOfTheBucketAfterALossGivesNothingUp(Fault fault) {
        List<String> texts = orders.fill(200);
        awaitEvicted();
        cluster.runFor(ofSeconds(3));
        c.kill();
        orders.awaitInSync(a, b);
        goOnFromC();
        bucket.inject(fault, 1);
        watch.spoil(tiers().map().runs().getFirst().object().key(), false);
        cluster.runFor(ofSeconds(120));

        bucket.heal();
        cluster.runFor(ofSeconds(30));

        assertThat(orders.consumeAll()).isEqualTo(texts);
    }

    @Test
    void whatAFullDiskEvictedAheadOfItsLogIsFoundInTheBucket() {
        bucket.inject(Fault.UNAVAILABLE, 1);
        List<String> texts = orders.fill(20);
        cluster.runFor(ofSeconds(1));
        c.fillDisk(1);
        while (orders.inSync().contains(c)) {
            orders.produce("x".repeat(500));
            cluster.runFor(ofMillis(100));
        }
        bucket.heal();
        for (int i = 0; i < 300 && c.statusOf(orders).retainedBytes() > 0; i++) {
            c.fillDisk(1);
            cluster.runFor(ofMillis(100));
        }
        assertThat(c.statusOf(orders).retainedBytes()).isZero();
        assertThat(watch.stateAt(c, journal).machine(Tiers.TYPE).uploadedBytes())
                .isZero();
        goOnFromC();

        cluster.runFor(ofSeconds(5));
        orders.produce("after the loss").awaitAcknowledged();
        assertThat(orders.consumeAll()).startsWith(texts.toArray(String[]::new)).endsWith("after the loss");
    }

    @Test
    void damageThatWasNeverUploadedTakesNoEarlierMessagesThatTheBucketHas() {
        List<String> texts = orders.fill(100);
        awaitUploaded();
        bucket.inject(Fault.UNAVAILABLE, 1);
        orders.fill(5);
        orders.produce("a damaged order").awaitAcknowledged();
        orders.fill(5);
        cluster.runFor(ofSeconds(2));
        c.kill();
        orders.awaitInSync(a, b);
        c.damageDisk(disk -> disk.breakSectorHolding("a damaged order"));

        goOnFromC();

        List<String> kept = orders.consumeAll();
        assertThat(kept).startsWith(texts.toArray(String[]::new)).doesNotContain("a damaged order");
        awaitEvicted();
        assertThat(orders.consumeAll()).isEqualTo(kept);
    }

    @Test
    void damageInTheOnlyCopyGivesNothingUpIfTheBucketHasThoseBatches() {
        orders.produce("a damaged order").awaitAcknowledged();
        List<String> texts = orders.fill(100);
        awaitUploaded();
        orders.fill(1);
        cluster.runFor(ofSeconds(2));
        c.kill();
        orders.awaitInSync(a, b);
        c.damageDisk(disk -> disk.breakSectorHolding("a damaged order"));
        a.wipeDisk();
        b.wipeDisk();
        cluster.heal();
        // Or the leader would evict for the empty replicas' sake.
        bucket.inject(Fault.UNAVAILABLE, 1);
        cluster.runFor(ofSeconds(6));
        cluster.administer(new AdminCommand.AcceptLoss(journal));
        cluster.runFor(ofSeconds(15));
        assertThat(orders.inSync()).hasSize(3);

        cluster.healAndSettle();
        assertThat(orders.consumeAll()).startsWith("a damaged order").containsSequence(texts);
    }
}
