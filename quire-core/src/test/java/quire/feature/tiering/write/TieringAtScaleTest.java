package quire.feature.tiering.write;

import static java.time.Duration.ofDays;
import static java.time.Duration.ofHours;
import static java.time.Duration.ofMinutes;
import static java.time.Duration.ofSeconds;
import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayDeque;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import quire.feature.tiering.object.Extent;
import quire.feature.tiering.object.ObjectName;
import quire.model.entry.BatchBytes;
import quire.model.entry.Payload;
import quire.model.metadata.Change;
import quire.model.metadata.JournalKind;
import quire.model.metadata.Topic;

class TieringAtScaleTest {
    private static final int OBJECT_BYTES = 64 << 20;

    /** 150,000 partitions against 1,000, in thirty journals, with the same traffic. */
    @Test
    void putsFollowBytesAndTimeAndNotPartitions() {
        long few = putsWith(33);
        long many = putsWith(5000);
        assertThat((double) many / few).isLessThanOrEqualTo(1.1);
    }

    private static long putsWith(int partitions) {
        var leader = new LoneLeader(OBJECT_BYTES, JournalKind.QUIET);
        Topic topic = leader.createTopic(partitions, ofDays(7));
        for (int message = 0; message < 120_000; message++) {
            leader.write(topic.partitionId(message % partitions), 10);
            if (message % 1000 == 0) {
                leader.runFor(ofMinutes(1));
            }
        }
        leader.runFor(ofHours(5));
        assertThat(leader.state.localBytes()).isZero();
        for (int index = 0; index < partitions; index += 100) {
            leader.assertAllIsInTheBucket(topic.partitionId(index));
            assertThat(leader.extentsOf(topic.partitionId(index))).hasSize(1);
        }
        return leader.bucket.puts();
    }

    /** A node leads five such journals, and holds fifteen. */
    @Test
    void aHotJournalsWeekTakesLittleStateAndASmallMapAndExpiresWithoutBeingRead() {
        var leader = new LoneLeader(OBJECT_BYTES, JournalKind.HOT);
        Topic topic = leader.createTopic(3, ofDays(7));
        int mostStateBytes = 0;
        int mostRuns = 0;
        List<Extent> halfway = List.of();
        for (int object = 1; object <= 86_400; object++) {
            List<Extent> extents = leader.pretendToTier(topic, OBJECT_BYTES / 3);
            halfway = object == 43_200 ? extents : halfway;
            // A week's objects in under six hours, so that no pass comes to look for them.
            if (object % 2000 == 0) {
                leader.runFor(LoneLeader.UPLOAD.plusSeconds(10));
                mostStateBytes = Math.max(mostStateBytes, leader.state.encode().length);
                mostRuns = Math.max(mostRuns, leader.tiers().map().runs().size());
            }
        }
        leader.runFor(ofMinutes(20));
        assertThat(mostStateBytes).isLessThan(2000);
        assertThat(mostRuns).isLessThanOrEqualTo(6);
        assertThat(leader.bucketBytes()).isLessThan(12L << 20);

        leader.commit(new Payload.Trims(halfway.stream()
                .map(each -> new Payload.Trim(
                        each.piece().pieceId(),
                        each.span().endOffset(),
                        each.span().bytesAfter(),
                        0,
                        1))
                .toList()));
        leader.runFor(ofMinutes(30));
        assertThat(leader.tiers().storedBytes()).isEqualTo(leader.tiers().liveBytes());
        assertThat(leader.tiers().retirements().deletedEnd())
                .isGreaterThan(43_200)
                .isEqualTo(leader.tiers().retirements().end());
        assertThat(leader.extentsOf(topic.partitionId(2))).hasSize(43_200).isSortedAccordingTo(Extent.ORDER);
    }

    @Test
    void aJournalThatCannotCommitDoesNotKeepTheNodesOtherJournalsFromTheirPasses() {
        var leader = new LoneLeader(OBJECT_BYTES, JournalKind.HOT);
        // A sample would find the pretended object missing, and bring on a pass before the one that is wanted.
        var _ = leader.service.samples.run(CompletableFuture<Boolean>::new);
        Topic topic = leader.createTopic(1, ofDays(7));
        leader.pretendToTier(topic, 100_000);
        leader.runFor(ofMinutes(20));
        leader.commit(new Payload.DeletePartitions(List.of(topic.partitionId(0))));
        leader.commits = false;
        long puts = leader.bucket.puts();
        leader.runFor(ofMinutes(1));
        assertThat(leader.bucket.puts()).as("its pass has written a run").isEqualTo(puts + 1);

        var other = leader.service.passes.run(() -> completedFuture(true));
        leader.runFor(ofSeconds(1));
        assertThat(other).isCompleted();
    }

    @Test
    void aMapThatOutgrowsOneRunGoesOnInAnother() {
        var leader = new LoneLeader(OBJECT_BYTES, JournalKind.HOT);
        Topic topic = leader.createTopic(100, ofDays(7));
        int objects = RunUploads.FULL_ROWS / 90;
        for (int i = 0; i < objects; i++) {
            leader.pretendToTier(topic, 100_000);
        }
        leader.runFor(ofMinutes(1));
        assertThat(leader.tiers().map().runs()).hasSize(2);
        for (int index = 0; index < 100; index++) {
            assertThat(leader.extentsOf(topic.partitionId(index)))
                    .hasSize(objects)
                    .isSortedAccordingTo(Extent.ORDER);
        }
    }

    @ParameterizedTest
    @CsvSource({"7, 7, 2.1", "365, 21, 3.1"})
    void aSparseBacklogHasFewExtentsAndEachByteIsUploadedFewTimes(int keptDays, int days, double mostUploads) {
        var leader = new LoneLeader(OBJECT_BYTES, JournalKind.QUIET);
        Topic topic = leader.createTopic(2, ofDays(keptDays));
        Map<ObjectName, Long> everNamed = new HashMap<>();
        int mostExtents = 0;
        for (int upload = 0; upload < days * 288; upload++) {
            leader.write(topic.partitionId(0), 10);
            leader.write(topic.partitionId(1), 10);
            leader.runFor(LoneLeader.UPLOAD);
            if (upload % 6 == 0) {
                List<Extent> extents = leader.extentsOf(topic.partitionId(0));
                extents.forEach(extent ->
                        everNamed.put(extent.place().object(), extent.span().sizeBytes()));
                extents.removeIf(extent -> extent.span().endOffset() > leader.state.localStart(topic.partitionId(0)));
                mostExtents = Math.max(mostExtents, extents.size());
            }
        }
        double uploads =
                2.0 * everNamed.values().stream().mapToLong(Long::longValue).sum() / leader.state.retainedBytes();
        assertThat(mostExtents).isLessThanOrEqualTo(100 + days / 7);
        assertThat(uploads).isLessThan(mostUploads);
    }

    /** Backups hold a retired object for up to thirteen hours. A second topic that expires sooner has the objects rewritten. */
    @ParameterizedTest
    @CsvSource({"HOT, 7, 1.15", "QUIET, 7, 1.3", "QUIET, 2, 1.35"})
    void withBackupsTheBucketHoldsLittleMoreThanIsLive(JournalKind kind, int secondKeptDays, double mostRatio) {
        // As at the target, five minutes fill most of an object, and a quiet journal's extents are smaller than a
        // block.
        var leader = new LoneLeader(4 << 10, kind);
        int partitions = 20;
        List<Topic> topics = List.of(
                leader.createTopic(partitions, ofDays(7)), leader.createTopic(partitions, ofDays(secondKeptDays)));
        var positions = new ArrayDeque<>(Collections.nCopies(13 * 12, 0L));
        leader.service.keepRetiredFrom(_ -> positions.getFirst());
        leader.service.keepExpiredFrom(_ -> positions.getLast());
        double most = 0;
        for (int upload = 1; upload <= 9 * 288; upload++) {
            for (Topic topic : topics) {
                long start = Math.max(0, upload - topic.retentionMillis() / LoneLeader.UPLOAD.toMillis());
                List<Long> ids = IntStream.range(0, partitions)
                        .mapToObj(topic::partitionId)
                        .toList();
                ids.forEach(id -> leader.write(id, 0));
                leader.commit(new Payload.Trims(ids.stream()
                        .map(id -> new Payload.Trim(id, start, start * BatchBytes.HEADER_BYTES, 0, 1))
                        .toList()));
            }
            leader.runFor(LoneLeader.UPLOAD);
            positions.remove();
            positions.add(leader.state.position());
            most = upload < 7 * 288
                    ? 0
                    : Math.max(most, (double) leader.batchBytesInTheBucket() / leader.state.retainedBytes());
        }
        assertThat(most).isBetween(1.0, mostRatio);
    }

    /** An hour for 70% of the bytes, a day for 25% and a week for 5%. */
    @Test
    void withMixedRetentionsTheBucketHoldsLittleMoreThanHasNotExpired() {
        var leader = new LoneLeader(64 << 10, JournalKind.HOT);
        Map<Topic, Integer> batchesPerUpload = new LinkedHashMap<>();
        batchesPerUpload.put(leader.createTopic(1, ofHours(1)), 14);
        batchesPerUpload.put(leader.createTopic(1, ofDays(1)), 5);
        batchesPerUpload.put(leader.createTopic(1, ofDays(7)), 1);
        var positions = new ArrayDeque<>(Collections.nCopies(13 * 12, 0L));
        leader.service.keepRetiredFrom(_ -> positions.getFirst());
        leader.service.keepExpiredFrom(_ -> positions.getLast());
        double most = 0;
        for (int upload = 1; upload <= 8 * 288; upload++) {
            for (var each : batchesPerUpload.entrySet()) {
                long id = each.getKey().partitionId(0);
                long expiredUploads = upload - 1 - each.getKey().retentionMillis() / LoneLeader.UPLOAD.toMillis();
                long start = Math.max(0, expiredUploads) * each.getValue();
                IntStream.range(0, each.getValue()).forEach(_ -> leader.write(id, 0));
                leader.commit(
                        new Payload.Trims(List.of(new Payload.Trim(id, start, start * BatchBytes.HEADER_BYTES, 0, 1))));
            }
            leader.runFor(LoneLeader.UPLOAD);
            positions.remove();
            positions.add(leader.state.position());
            if (upload > 288 && upload % 7 == 0) {
                most = Math.max(most, (double) leader.batchBytesInTheBucket() / leader.state.retainedBytes());
            }
        }
        assertThat(most).isBetween(1.0, 1.2);
    }

    @Test
    void erasingATopicThatIsInEveryObjectTakesSeveralStepsAndUnderSevenHours() {
        var leader = new LoneLeader(8 << 10, JournalKind.HOT);
        Topic staying = leader.createTopic(1, ofDays(7));
        Topic leaving = leader.createTopic(1, ofDays(7));
        for (int object = 0; object < 3 * RewritePlan.MAX_OBJECTS; object++) {
            leader.write(leaving.partitionId(0), 10);
            leader.write(staying.partitionId(0), 8 << 10);
            leader.runFor(ofSeconds(10));
        }
        List<String> shared = leader.extentsOf(leaving.partitionId(0)).stream()
                .map(extent -> extent.place().object().key())
                .toList();
        assertThat(shared).hasSize(3 * RewritePlan.MAX_OBJECTS);

        leader.change(new Change.RemoveTopic(leaving.number()));
        leader.commit(new Payload.DeletePartitions(List.of(leaving.partitionId(0))));
        leader.runFor(ofHours(7));
        assertThat(leader.bucket.objects().keySet()).doesNotContainAnyElementsOf(shared);
        assertThat(leader.tiers().storedBytes()).isEqualTo(leader.state.retainedBytes());
        leader.assertAllIsInTheBucket(staying.partitionId(0));
    }
}
