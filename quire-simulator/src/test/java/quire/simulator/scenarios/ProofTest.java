package quire.simulator.scenarios;

import static java.time.Duration.ofSeconds;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import quire.feature.tiering.SimulatedBucket.Fault;
import quire.feature.tiering.object.Extent;
import quire.feature.tiering.state.TierEntry;
import quire.model.metadata.AdminCommand;
import quire.model.metadata.Build;
import quire.simulator.SimulatedCluster;
import quire.simulator.SimulatedNode;

class ProofTest extends TieringStory {
    ProofTest() {
        super(ofSeconds(6));
    }

    /** Gives its key, once there is one. */
    private List<String> strikeTheNextUpload(Consumer<List<Extent>> blow) {
        List<String> struck = new ArrayList<>();
        watch.listen((_, entry) -> {
            if (entry instanceof TierEntry.Tiered tiered && struck.isEmpty()) {
                struck.add(Extent.objectOf(tiered.extents()).key());
                blow.accept(tiered.extents());
            }
        });
        return struck;
    }

    @Test
    void anUploadWithOneWrongBitIsUploadedAgainLongBeforeItsEviction() {
        List<String> damaged = strikeTheNextUpload(watch::flipBitOf);
        List<String> texts = orders.fill(100);
        awaitUploaded();
        assertThat(state().localStart(orders.id())).isZero();
        assertThat(objects()).doesNotContainAnyElementsOf(damaged);

        awaitEvicted();
        assertThat(orders.consumeAll()).isEqualTo(texts);
        assertThat(warnings()).isEmpty();
    }

    @Test
    void anUploadThatCannotBeReadBackIsNotEvictedByThisLeaderOrTheNext() {
        List<String> damaged = strikeTheNextUpload(directory -> {
            watch.flipBitOf(directory);
            bucket.refuse(_ -> true);
        });
        List<String> texts = orders.fill(100);
        cluster.runFor(ofSeconds(20));
        a.restart();
        cluster.runFor(ofSeconds(20));
        assertThat(objects()).containsAll(damaged);
        assertThat(state().localStart(orders.id())).isZero();

        bucket.refuse(_ -> false);
        awaitEvicted();
        assertThat(orders.consumeAll()).isEqualTo(texts);
    }

    @Test
    void uploadsThatTheBucketForgetsAreMadeAgain() {
        bucket.inject(Fault.PUT_FORGOTTEN, 1);
        List<String> texts = orders.fill(100);
        cluster.runFor(ofSeconds(20));
        assertThat(tiers().proofs().unproven()).isNotEmpty();
        assertThat(state().localStart(orders.id())).isZero();

        bucket.heal();
        awaitEvicted();
        assertThat(orders.consumeAll()).isEqualTo(texts);
    }

    @Test
    void theNextLeaderEvictsProvenObjectsForARebuildWithoutReadingThemAgain() {
        var story = new TieringStory(ofSeconds(600)) {};
        story.orders.fill(400);
        story.awaitUploaded();
        long evictable = story.state().localBytes();
        long before = story.bucket.bytesAskedFor();
        story.orders.replicas().forEach(SimulatedNode::restart);
        story.cluster.healAndSettle();
        story.cluster.runFor(UPLOAD);
        story.orders.followers().getFirst().wipeDisk();
        story.cluster.healAndSettle();
        story.awaitEvicted();
        assertThat(story.bucket.bytesAskedFor() - before).isLessThan(evictable / 5);
    }

    @Test
    void beforeTheUpgradeIsFinalisedAnUploadThatCannotBeReadBackDoesNotCount() {
        var old = new TieringStory(SimulatedCluster.withNodes(6).unfinalisedAt(2), ofSeconds(60)) {};
        old.bucket.inject(Fault.PUT_FORGOTTEN, 1);
        old.orders.produce("paid").awaitAcknowledged();
        old.cluster.runFor(ofSeconds(10));
        assertThat(old.tiers().liveBytes()).isZero();

        old.bucket.heal();
        old.awaitUploaded();
        assertThat(old.watch.objectsHolding("paid")).hasSize(1);
    }

    @Test
    void anObjectFromBeforeTheMarkIsReadWholeBeforeItsEviction() {
        var old = new TieringStory(SimulatedCluster.withNodes(6).unfinalisedAt(2), ofSeconds(60)) {};
        List<String> texts = new ArrayList<>(old.orders.fill(100));
        old.awaitUploaded();
        String damaged = old.objects().getFirst();
        requireNonNull(old.bucket.objects().get(damaged))[200] ^= 1;
        old.cluster.giveNewNodes(Build.THIS);
        for (SimulatedNode node : old.cluster.nodes()) {
            node.install(Build.THIS);
            node.restart();
            old.cluster.healAndSettle();
        }
        assertThat(old.cluster.administer(new AdminCommand.FinaliseUpgrade()).isOk())
                .isTrue();
        texts.addAll(old.orders.fill(100));
        old.awaitUploaded();
        assertThat(old.tiers().proofs().covers(old.extents().getLast().place().object()))
                .isTrue();
        assertThat(old.state().localStart(old.orders.id())).isZero();

        old.await(() -> old.state().localBytes() == 0, ofSeconds(90));

        assertThat(old.objects()).doesNotContain(damaged);
        assertThat(old.orders.consumeAll()).isEqualTo(texts);
    }
}
