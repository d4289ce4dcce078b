package quire.feature.tiering.write;

import static java.time.Duration.ofDays;
import static java.time.Duration.ofHours;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.TreeMap;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import quire.feature.tiering.object.Ancestry;
import quire.feature.tiering.object.Extent;
import quire.feature.tiering.object.ObjectName;
import quire.feature.tiering.object.ObjectWriter;
import quire.model.entry.CommittedBatch;
import quire.model.metadata.JournalKind;

/** The leader has gone back to a copy of its folder. The history that it has left wrote to the same offsets, in a later epoch. */
class AbandonedExtentsTest {
    private final LoneLeader leader = new LoneLeader(64 << 10, JournalKind.HOT);
    private final LoneLeader other = new LoneLeader(64 << 10, JournalKind.HOT);
    private final long piece = leader.createTopic(1, ofDays(7)).partitionId(0);

    AbandonedExtentsTest() {
        other.createTopic(1, ofDays(7));
    }

    /** As release 0.4.0 stores objects, with nothing that shows where the histories parted. */
    private void goBackAfterTheOtherHistoryHasMerged(int shared, int abandoned) {
        for (int i = 0; i < shared; i++) {
            leader.write(piece, 500);
            other.write(piece, 500);
        }
        for (int i = 0; i < abandoned; i++) {
            other.write(piece, 300);
        }
        leader.runFor(ofHours(2));
        var merged = new ObjectWriter(new ObjectName(1, 0, 2, 99, 0), 1 << 10);
        for (CommittedBatch batch : other.batchesOf(piece)) {
            merged.add(leader.extentsOf(piece).getFirst().piece(), batch);
        }
        var _ = merged.finish().store(leader.service.bucket);
    }

    private void loseTheMapAnd(Extent... extents) {
        leader.tiers()
                .map()
                .runs()
                .forEach(run -> leader.bucket.objects().remove(run.object().key()));
        for (Extent extent : extents) {
            leader.bucket.objects().remove(extent.place().object().key());
        }
        leader.runFor(ofHours(7));
        assertThat(leader.tiers().rebuiltPosition()).isPositive();
    }

    private void writeAndEvict(int count) {
        for (int i = 0; i < count; i++) {
            leader.write(piece, 100);
        }
        leader.runFor(ofHours(2));
    }

    @ParameterizedTest
    @CsvSource({"0, true", "2, true", "4, true", "2, false", "4, false"})
    void aNewMapTakesOnlyTheSharedMessagesFromTheOtherHistory(int evictedSince, boolean isFirstObjectGone) {
        goBackAfterTheOtherHistoryHasMerged(5, 4);
        writeAndEvict(evictedSince);

        loseTheMapAnd(leader.extentsOf(piece).stream()
                .limit(isFirstObjectGone ? 1 : 0)
                .toArray(Extent[]::new));
        writeAndEvict(6);

        leader.assertAllIsInTheBucket(piece);
    }

    @Test
    @ExpectedToFail(
            value = "Objects of 0.4.0 don't show where the two histories parted",
            withExceptions = AssertionError.class)
    void anOlderReleasesObjectDoesNotStandInForOneThatTheBucketHasLostSince() {
        goBackAfterTheOtherHistoryHasMerged(5, 4);
        writeAndEvict(2);

        loseTheMapAnd(leader.extentsOf(piece).getLast());

        assertThat(leader.extentsOf(piece)).noneMatch(extent -> extent.span().endOffset() > 5);
    }

    /** Both go on in epoch 2, with messages of the same size. The other stores its own as it goes, and also merges all into one object. */
    private void partAfterFiveMessages() {
        for (int i = 0; i < 5; i++) {
            leader.write(piece, 100);
            other.write(piece, 100);
        }
        leader.runFor(ofHours(2));
        other.runFor(ofHours(2));
        leader.beginEpoch(20);
        leader.runFor(ofHours(1));
        other.beginEpoch(99);
        for (int i = 0; i < 4; i++) {
            other.write(piece, 100);
            other.runFor(ofHours(i % 2));
        }
        other.bucket.objects().forEach((key, bytes) -> {
            if (ObjectName.parse(key).filter(name -> name.epochId() == 99).isPresent()) {
                leader.bucket.objects().put(key, bytes);
            }
        });
        var merged = new ObjectWriter(new ObjectName(1, 0, 2, 99, 1000), 1 << 10)
                .descendingFrom(new Ancestry(other.state.latestEpochIds(Ancestry.MAX_EPOCHS)));
        other.batchesOf(piece)
                .forEach(batch -> merged.add(leader.extentsOf(piece).getFirst().piece(), batch));
        var _ = merged.finish().store(leader.service.bucket);
    }

    @Test
    void theOtherHistoryDoesNotStandInForAnObjectThatTheBucketHasLostSince() {
        partAfterFiveMessages();
        long bystander = leader.createTopic(1, ofDays(7)).partitionId(0);
        leader.write(bystander, 100);
        leader.runFor(ofHours(2));
        writeAndEvict(2);

        loseTheMapAnd(leader.extentsOf(piece).getLast());

        assertThat(leader.extentsOf(piece)).noneMatch(extent -> extent.span().endOffset() > 5);
    }

    @Test
    void afterASecondReturnTheFirstAbandonedHistoryGivesNothingThatOnlyTheSecondShares() {
        partAfterFiveMessages();
        writeAndEvict(2);
        var second = new TreeMap<>(leader.state.latestEpochIds(Ancestry.MAX_EPOCHS));
        second.put(3, 77L);
        var merged = new ObjectWriter(new ObjectName(1, 0, 3, 77, 0), 1 << 10).descendingFrom(new Ancestry(second));
        leader.batchesOf(piece)
                .forEach(batch -> merged.add(leader.extentsOf(piece).getFirst().piece(), batch));
        var _ = merged.finish().store(leader.service.bucket);
        leader.beginEpoch(30);

        loseTheMapAnd(leader.extentsOf(piece).toArray(Extent[]::new));

        leader.assertAllIsInTheBucket(piece);
    }

    @ParameterizedTest
    @CsvSource({"0, false", "2, false", "2, true", "4, true"})
    void onlyItsSharedMessagesAreTakenEvenAfterALaterLoss(int evictedSince, boolean isLossAccepted) {
        partAfterFiveMessages();
        writeAndEvict(evictedSince);
        if (isLossAccepted) {
            leader.acceptLoss(30);
        }

        loseTheMapAnd(leader.extentsOf(piece).getFirst());

        leader.assertAllIsInTheBucket(piece);
        assertThat(leader.extentsOf(piece))
                .noneMatch(extent -> extent.place().object().epochId() == 99);
    }
}
