package quire.simulator;

import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.Map;
import java.util.OptionalLong;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import quire.feature.tiering.bucket.PrefixOwner;
import quire.spi.BucketSettings;

/** Which prefixes `quire tier take-over` may touch. */
class TakeOverTest {
    private final SimulatedCluster first = SimulatedCluster.withNodes(3)
            .bucket(new BucketSettings(500, 300, 16 << 10, 2 << 10, 1 << 20, 12_000))
            .start();

    TakeOverTest() {
        first.createPartition("shop.orders");
        first.runFor(ofSeconds(20));
    }

    /** Each cluster has a simulation of its own, so the question and its answer are carried across. */
    private static void carryProbes(SimulatedCluster asker, String prefix, SimulatedCluster other, String prefixThere) {
        Map<String, byte[]> there = other.bucket().objects();
        asker.bucket().beforeChanging(key -> {
            if (key.startsWith(prefix + "nodes/")) {
                String probe = prefixThere + key.substring(prefix.length());
                there.put(probe, new byte[1]);
                other.runFor(ofSeconds(2));
                asker.bucket().objects().computeIfAbsent(key + "-alive", _ -> there.get(probe + "-alive"));
            }
        });
    }

    private static SimulatedCluster restore(SimulatedCluster old) {
        SimulatedCluster restored = Remains.of(old)
                .restore(-old.blueprint.clusterId, OptionalLong.empty(), UnaryOperator.identity())
                .cluster();
        restored.runFor(ofSeconds(3));
        return restored;
    }

    @Test
    void anEarlierPrefixThatHasBeenDeletedAndUsedAgainIsLeftAlone() {
        String prefix = Remains.of(first).prefix();
        SimulatedCluster second = restore(first);
        Remains.takeOver(second);
        second.bucket().objects().keySet().removeIf(key -> key.startsWith(prefix));
        second.await(PrefixOwner.claim(second.bucket().under(prefix), 77));
        SimulatedCluster third = restore(second);

        Remains.takeOver(third);

        assertThat(third.bucket().objects().keySet())
                .filteredOn(key -> key.startsWith(prefix))
                .containsExactly(prefix + "owner/" + PrefixOwner.nameOf(77));
    }

    @Test
    void aPrefixThatAnotherRestoredClusterStillReadsIsNotTakenOver() {
        String prefix = Remains.of(first).prefix();
        Remains remains = Remains.of(first);
        SimulatedCluster trial = restore(first);
        Remains otherId = new Remains(
                remains.objects(), remains.clusterId() + 1, prefix, remains.wallMillis(), remains.settings());

        SimulatedCluster production = remains.restore(
                        otherId.successor(-2), OptionalLong.empty(), false, UnaryOperator.identity())
                .cluster();
        carryProbes(trial, prefix, production, prefix);

        assertThatThrownBy(() -> Remains.takeOver(trial)).hasMessageContaining("is still running");
    }

    @Test
    void aClusterWhoseNodesCannotBeAskedIsTakenOverOnlyOnTheOperatorsWord() {
        first.bucket().objects().keySet().removeIf(key -> key.startsWith("nodes/"));
        SimulatedCluster restored = restore(first);

        assertThatThrownBy(() -> Remains.takeOver(restored)).hasMessageContaining("--stopped");
        Remains.takeOver(restored, true);

        assertThat(restored.bucket().objects().keySet()).anyMatch(key -> key.contains("heir/"));
    }

    @Test
    void aFinalisedClusterThatIsLostRightAfterItsFirstBackupNeedsNoWordOfTheOperators() {
        SimulatedCluster young = SimulatedCluster.withNodes(3)
                .bucket(Remains.of(first).settings())
                .start();
        young.bucket().objects().keySet().removeIf(key -> key.endsWith("/finalised"));
        young.bucket().refuse(key -> key.endsWith("/finalised"));
        young.createPartition("shop.orders");
        young.runFor(ofSeconds(5));
        young.bucket().refuse(_ -> false);
        young.runUntil(() -> Remains.of(young).hasBackups(), ofSeconds(5));
        SimulatedCluster restored = restore(young);

        Remains.takeOver(restored);

        assertThat(restored.bucket().objects().keySet()).anyMatch(key -> key.contains("heir/"));
    }

    @Test
    void theMarksOfNodesThatCouldHaveGoneBackToTheLastReleaseDoNotReplaceTheOperatorsWord() {
        SimulatedCluster upgrading = SimulatedCluster.withNodes(3)
                .bucket(Remains.of(first).settings())
                .start();
        upgrading.createPartition("shop.orders");
        upgrading.runFor(ofSeconds(20));
        upgrading.bucket().objects().keySet().removeIf(key -> key.endsWith("/finalised"));
        assertThat(upgrading.bucket().objects().keySet()).anyMatch(key -> key.contains("/node-"));
        SimulatedCluster restored = restore(upgrading);

        assertThatThrownBy(() -> Remains.takeOver(restored)).hasMessageContaining("--stopped");
    }

    @Test
    void aRestoreIsRefusedIfAnotherClusterHasTakenOverThePrefixOfItsOlderMessages() {
        SimulatedCluster second = restore(first);
        second.await(PrefixOwner.inherit(second.bucket().under(Remains.of(first).prefix()), 77));

        assertThatThrownBy(() -> restore(second)).hasMessageContaining("may be missing");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void theWaitForAnAnswerGoesByTheOldClustersPeriod(boolean isOfAnEarlierRelease) {
        SimulatedCluster slow = SimulatedCluster.withNodes(3)
                .bucket(new BucketSettings(500, 20_000, 16 << 10, 2 << 10, 1 << 20, 1_200_000))
                .start();
        slow.createPartition("shop.orders");
        slow.runFor(ofSeconds(180));
        Remains remains = Remains.of(slow);
        remains.objects().keySet().removeIf(key -> isOfAnEarlierRelease && key.contains("/period-"));
        SimulatedCluster trial = new Remains(
                        remains.objects(),
                        remains.clusterId(),
                        remains.prefix(),
                        remains.wallMillis(),
                        Remains.of(first).settings())
                .restore(-1, OptionalLong.empty(), UnaryOperator.identity())
                .cluster();
        trial.runFor(ofSeconds(3));
        // Its nodes have only just looked.
        trial.bucket().beforeChanging(key -> {
            if (key.contains("/probe-")) {
                trial.world.after(
                        20 * World.SECOND, () -> trial.bucket().objects().put(key + "-alive", new byte[1]));
            }
        });

        assertThatThrownBy(() -> Remains.takeOver(trial)).hasMessageContaining("is still running");
    }

    @Test
    void anotherRestoredClusterThatLooksLessOftenSaysSoUnderTheOldPrefix() {
        Remains remains = Remains.of(first);
        SimulatedCluster slow = new Remains(
                        remains.objects(),
                        remains.clusterId(),
                        remains.prefix(),
                        remains.wallMillis(),
                        new BucketSettings(500, 20_000, 16 << 10, 2 << 10, 1 << 20, 1_200_000))
                .restore(-1, OptionalLong.empty(), UnaryOperator.identity())
                .cluster();
        slow.runFor(ofSeconds(3));

        assertThat(slow.bucket().objects().keySet())
                .anyMatch(key -> key.startsWith(remains.prefix()) && key.endsWith("/period-20000"));
    }

    @Test
    void anIdleClusterThatStillRunsIsNotTakenOver() {
        String prefix = Remains.of(first).prefix();
        SimulatedCluster trial = restore(first);
        carryProbes(trial, prefix, first, "");

        assertThatThrownBy(() -> Remains.takeOver(trial)).hasMessageContaining("is still running");
        assertThat(trial.bucket().objects().keySet()).noneMatch(key -> key.contains("heir/") || key.contains("probe"));
    }
}
