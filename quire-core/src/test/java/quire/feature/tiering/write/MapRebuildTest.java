package quire.feature.tiering.write;

import static java.time.Duration.ofHours;
import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import quire.model.entry.Payload;
import quire.model.metadata.JournalKind;
import quire.model.metadata.Topic;

class MapRebuildTest {
    private final LoneLeader leader = new LoneLeader(64 << 10, JournalKind.HOT);

    @Test
    void manyDirectoriesAreReadAtOnce() {
        long piece = leader.createTopic(1, Duration.ofDays(7)).partitionId(0);
        for (int object = 0; object < 50; object++) {
            leader.write(piece, 100);
            leader.runFor(LoneLeader.UPLOAD.plusMinutes(1));
        }
        leader.runFor(ofHours(2));
        leader.tiers()
                .map()
                .runs()
                .forEach(run -> leader.bucket.objects().remove(run.object().key()));
        leader.forgetPeaks();

        leader.runFor(ofHours(7));

        leader.assertAllIsInTheBucket(piece);
        assertThat(leader.mostCallsAtOnce).isEqualTo(32);
    }

    @Test
    void aPartitionWhoseObjectIsGoneKeepsNoOtherFromANewMapAndIsMendedIfTheObjectReturns() {

        Topic topic = leader.createTopic(2, Duration.ofDays(7));
        long unlucky = topic.partitionId(0);
        long other = topic.partitionId(1);
        leader.write(unlucky, 100);
        leader.runFor(ofHours(1));
        leader.write(unlucky, 100);
        leader.write(other, 100);
        leader.runFor(ofHours(2));
        String key = leader.extentsOf(unlucky).getFirst().place().object().key();
        byte[] gone = leader.bucket.objects().remove(key);
        leader.tiers()
                .map()
                .runs()
                .forEach(run -> leader.bucket.objects().remove(run.object().key()));

        leader.runFor(ofHours(7));

        leader.assertAllIsInTheBucket(other);
        assertThat(leader.extentsOf(unlucky))
                .singleElement()
                .matches(extent -> extent.span().baseOffset() == 1);

        leader.bucket.objects().put(key, gone);
        leader.runFor(ofHours(13));

        leader.assertAllIsInTheBucket(unlucky);
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 3})
    void aRejectedRewriteDoesNotDisplaceItsOriginals(int originals) {
        Topic topic = leader.createTopic(2, Duration.ofDays(7));
        long bulk = evictBesideBulk(topic, originals);
        List<String> garbled = garbleTheNextObjectAndLoseTheMap(() -> {});

        leader.commit(new Payload.DeletePartitions(List.of(bulk)));
        leader.runFor(ofHours(48));

        assertThat(garbled).hasSize(1);
        leader.assertAllIsInTheBucket(topic.partitionId(0));
        leader.assertAllIsInTheBucket(topic.partitionId(1));
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 3})
    void originalsThatTheRebuildsListingLeftOutMendTheRejectedRewriteAndAreThenSweptUp(int count) {
        Topic topic = leader.createTopic(2, Duration.ofDays(7));
        Set<String> originals = takeARejectedRewriteUnread(topic, count);

        leader.runFor(ofHours(48));

        leader.assertAllIsInTheBucket(topic.partitionId(0));
        leader.assertAllIsInTheBucket(topic.partitionId(1));
        assertThat(leader.bucket.objects().keySet()).doesNotContainAnyElementsOf(originals);
    }

    @Test
    void anOriginalWhoseDirectoryCouldNotBeReadForAMomentIsNotDisplaced() {
        Topic topic = leader.createTopic(2, Duration.ofDays(7));
        long bulk = evictBesideBulk(topic, 1);
        String original = leader.extentsOf(topic.partitionId(0))
                .getFirst()
                .place()
                .object()
                .key();
        garbleTheNextObjectAndLoseTheMap(() -> leader.bucket.cutReads(original, 3));
        leader.commit(new Payload.DeletePartitions(List.of(bulk)));
        for (int minute = 0; minute < 24 * 60 && leader.tiers().rebuiltPosition() == 0; minute++) {
            leader.runFor(Duration.ofMinutes(1));
        }

        assertThat(leader.tiers().rebuiltPosition()).isPositive();
        leader.assertAllIsInTheBucket(topic.partitionId(0));
    }

    @Test
    void anOrphanThatTheBucketRefusesToShowStays() {
        Topic topic = leader.createTopic(2, Duration.ofDays(7));
        Set<String> originals = takeARejectedRewriteUnread(topic, 1);

        leader.bucket.deny(originals::contains);
        leader.runFor(ofHours(48));
        leader.bucket.deny(_ -> false);
        leader.runFor(ofHours(24));

        leader.assertAllIsInTheBucket(topic.partitionId(0));
    }

    /** Gives the keys of the originals, which the bucket didn't list while the map was made anew. */
    private Set<String> takeARejectedRewriteUnread(Topic topic, int count) {
        long bulk = evictBesideBulk(topic, count);
        Set<String> originals = leader.extentsOf(topic.partitionId(0)).stream()
                .map(extent -> extent.place().object().key())
                .collect(Collectors.toSet());
        List<String> garbled = garbleTheNextObjectAndLoseTheMap(() -> leader.bucket.unlist(originals::contains));
        leader.commit(new Payload.DeletePartitions(List.of(bulk)));
        for (int minute = 0; minute < 24 * 60 && leader.tiers().rebuiltPosition() == 0; minute++) {
            leader.runFor(Duration.ofMinutes(1));
        }
        leader.bucket.unlist(_ -> false);
        assertThat(leader.extentsOf(topic.partitionId(0)))
                .extracting(extent -> extent.place().object().key())
                .isEqualTo(garbled);
        return originals;
    }

    /** Gives the partition that fills most of each object. */
    private long evictBesideBulk(Topic topic, int objects) {
        long bulk = leader.createTopic(1, Duration.ofDays(7)).partitionId(0);
        for (int object = 0; object < objects; object++) {
            leader.write(topic.partitionId(0), 1000);
            leader.write(topic.partitionId(1), 100);
            leader.write(bulk, 20_000);
            leader.runFor(LoneLeader.UPLOAD.plusMinutes(1));
        }
        leader.runFor(ofHours(2));
        assertThat(leader.state.localBytes()).isZero();
        return bulk;
    }

    /** Gives its key, once there is one. The wrong bit is in its first batch. */
    private List<String> garbleTheNextObjectAndLoseTheMap(Runnable alsoThen) {
        Set<String> earlier = Set.copyOf(leader.bucket.objects().keySet());
        List<String> garbled = new ArrayList<>();
        leader.beforeEachCall = () -> {
            leader.bucket.objects().forEach((key, bytes) -> {
                if (garbled.isEmpty() && !earlier.contains(key) && bytes.length > 1000) {
                    garbled.add(key);
                    bytes[500] ^= 1;
                }
            });
            if (!garbled.isEmpty()) {
                leader.beforeEachCall = () -> {};
                alsoThen.run();
                leader.tiers()
                        .map()
                        .runs()
                        .forEach(run ->
                                leader.bucket.objects().remove(run.object().key()));
            }
        };
        return garbled;
    }
}
