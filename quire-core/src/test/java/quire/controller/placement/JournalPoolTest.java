package quire.controller.placement;

import static org.assertj.core.api.Assertions.assertThat;
import static quire.model.metadata.JournalKind.GROUPS;
import static quire.model.metadata.JournalKind.HOT;
import static quire.model.metadata.JournalKind.QUIET;

import java.util.IntSummaryStatistics;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import quire.model.metadata.JournalRow;

class JournalPoolTest {
    @ParameterizedTest
    @CsvSource({"3, 0, 2", "4, 0, 3", "5, 0, 4", "7, 2, 4", "12, 3, 4", "30, 3, 4", "30, 5, 4", "31, 0, 4"})
    void everyNodeLeadsAndHoldsTheSameWithFewFollowers(int nodes, int racks, int width) {
        PoolModel model = PoolModel.inUse(nodes, racks, 4);
        model.run(60);

        assertAllAre(model.led(QUIET), 10);
        assertAllAre(model.led(HOT), 5);
        assertAllAre(model.held(model.journals(HOT)), 15);
        assertAllAre(model.held(model.tenantsJournals()), 45);
        assertAllAre(model.widths(model.journals()), width);
        assertThat(PoolModel.replicaSets(model.journals())).isLessThanOrEqualTo(nodes);
        assertThat(model.copied).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(ints = {2, 8})
    void theWidthIsAsSet(int width) {
        PoolModel model = PoolModel.inUse(30, 3, width);

        assertAllAre(model.widths(model.tenantsJournals()), width);
        assertAllAre(model.held(model.tenantsJournals()), 45);
    }

    @ParameterizedTest
    @ValueSource(ints = {4, 5, 8, 31})
    void racksComeFirstEvenWhenTheyAreUnequal(int nodes) {
        PoolModel model = PoolModel.inUse(nodes, 3, 4);

        assertThat(model.journals()).allMatch(row -> model.racksOf(row) == 3);
    }

    @Test
    void nodesThatStartOneByOneGetTheirJournalsTogether() {
        var model = new PoolModel(PoolLayout.of(0, 4), _ -> "");
        addOneByOne(model, 6, 60);
        assertThat(model.journals()).isEmpty();
        model.use();

        addOneByOne(model, 24, 1);
        model.run(10);

        assertAllAre(model.led(QUIET), 10);
        assertAllAre(model.held(model.tenantsJournals()), 45);
        assertAllAre(model.widths(model.tenantsJournals()), 4);
    }

    @Test
    void anEndlessTrickleOfNodesIsNotWaitedOut() {
        PoolModel model = PoolModel.inUse(3, 0, 4);

        addOneByOne(model, 20, 2);

        assertThat(model.leads(3)).isGreaterThanOrEqualTo(15);
    }

    @ParameterizedTest
    @CsvSource({"0, 0", "3, 0", "0, 20"})
    void growthCopiesOnlyGroupJournals(int racks, int secondsApart) {
        PoolModel model = PoolModel.inUse(3, racks, 4);

        addOneByOne(model, 27, secondsApart);
        model.run(300);

        assertAllAre(model.led(QUIET), 10);
        assertAllAre(model.led(HOT), 5);
        assertAllAre(model.held(model.journals(GROUPS)), 3);
        assertThat(model.led(GROUPS).getMax()).isLessThanOrEqualTo(racks == 0 && secondsApart == 0 ? 1 : 2);
        assertThat(model.copied).allMatch(row -> row.kind() == GROUPS);
        assertThat(model.journals()).allMatch(row -> racks == 0 || model.racksOf(row) == 3);
    }

    @ParameterizedTest
    @CsvSource({"3, 5", "27, 1"})
    void nodesThatJoinOneAtATimeEndUpWithAShareOfTheirRacksReplicas(int added, int groupJournalsEach) {
        PoolModel model = PoolModel.inUse(3, 3, 4);

        addOneByOne(model, added, 20);
        model.run(300);
        model.runUntilStill();

        var held = model.held(model.tenantsJournals());
        assertThat(held.getMax()).isLessThan(2 * held.getMin());
        assertAllAre(model.led(QUIET), 10);
        assertAllAre(model.led(HOT), 5);
        assertAllAre(model.held(model.journals(GROUPS)), 3 * groupJournalsEach);
        assertThat(model.led(GROUPS).getMax()).isLessThanOrEqualTo(groupJournalsEach + 1);
        assertThat(model.journals()).allMatch(row -> model.racksOf(row) == 3);
    }

    @Test
    void fullDisksGiveAddedNodesJustEnoughToHaveRoom() {
        PoolModel model = PoolModel.inUse(3, 3, 4);
        model.fill(41);
        model.addNodes(3);

        model.run(1000);

        assertThat(IntStream.range(0, 6).mapToLong(model::stored)).containsExactly(40L, 40L, 40L, 5L, 5L, 5L);
        assertThat(model.journals()).allMatch(row -> model.racksOf(row) == 3);
    }

    @Test
    void aDiskThatIsFullOfSomethingElseIsNoReasonToCopy() {
        PoolModel model = PoolModel.inUse(6, 0, 4);
        model.fill(Long.MAX_VALUE);
        model.cramp(2);

        model.run(300);

        assertThat(model.copied).isEmpty();
    }

    @Test
    void aNodeThatJoinsWhileAnotherIsAwayGetsJournalsOfItsOwn() {
        PoolModel model = PoolModel.inUse(6, 0, 4);
        model.kill(2);

        model.addNodes(1);
        model.run(10);

        assertThat(model.journals(QUIET)).hasSize(70);
        assertThat(model.tenantsJournals()).noneMatch(JournalRow::isMoving);
    }

    @Test
    void eachOfAHundredNodesCoordinatesGroups() {
        assertAllAre(PoolModel.inUse(100, 0, 4).led(GROUPS), 1);
    }

    @Test
    void aSmallClusterThatAskedForMoreGroupJournalsSpreadsThemAsItGrows() {
        var model = new PoolModel(PoolLayout.of(0, 4, 45), _ -> "");
        model.addNodes(3);
        model.use();
        model.addNodes(42);
        model.run(60);
        model.runUntilStill();

        assertAllAre(model.held(model.journals(GROUPS)), 3);
        assertThat(model.led(GROUPS).getMax()).isLessThanOrEqualTo(2);
    }

    @Test
    void aLostNodeIsRebuiltOnManyOthersAndItsQuietJournalsFirst() {
        PoolModel model = PoolModel.inUse(6, 3, 4);
        model.kill(2);
        model.run(PoolModel.GRACE_SECONDS + 1);
        model.runUntilStill();
        assertThat(model.copied.stream().map(row -> List.of(GROUPS, QUIET, HOT).indexOf(row.kind())))
                .hasSize(60)
                .last()
                .isEqualTo(2);
        assertThat(model.copied.subList(0, 40)).noneMatch(row -> row.kind() == HOT);

        PoolModel large = PoolModel.inUse(30, 0, 4);
        large.kill(7);
        large.run(PoolModel.GRACE_SECONDS + 1);
        large.runUntilStill();
        assertThat(large.journals()).noneMatch(row -> row.replicas().contains(7));
        assertThat(large.held(large.tenantsJournals()).getMax()).isLessThanOrEqualTo(50);
        assertThat(large.widths(large.journals()).getMax()).isLessThanOrEqualTo(6);
    }

    @Test
    void aClusterThatShrinksKeepsItsJournalsAndANodeThatReturnsTakesItsShareOfThem() {
        PoolModel model = PoolModel.inUse(12, 0, 4);
        IntStream.range(6, 12).forEach(model::decommission);
        model.runUntilStill();
        assertThat(model.held(model.tenantsJournals()).getSum()).isEqualTo(12 * 45);
        assertThat(model.held(model.tenantsJournals()).getMax()).isLessThanOrEqualTo(96);

        model.addNodes(3);
        model.run(1500);

        assertThat(model.tenantsJournals()).hasSize(12 * 15);
        assertThat(model.held(model.tenantsJournals()).getMin()).isGreaterThanOrEqualTo(57);
    }

    @ParameterizedTest
    @CsvSource({"1, 1, 0, 0", "2, 1, 0, 1", "6, 4, 1, 1", "300, 180, 90, 30"})
    void anOperatorsNumberIsExactAndNewNodesCopyTheirShare(int journals, int quiet, int hot, int groups) {
        var model = new PoolModel(PoolLayout.of(journals, 4), _ -> "");
        model.addNodes(3);
        model.use();

        model.addNodes(3);
        model.run(2000);

        assertThat(model.journals(QUIET)).hasSize(quiet);
        assertThat(model.journals(HOT)).hasSize(hot);
        assertThat(model.journals(GROUPS)).hasSize(groups);
        assertThat(model.held(model.journals(QUIET)).getMax()).isEqualTo(Math.ceilDiv(quiet, 2));
    }

    private static void addOneByOne(PoolModel model, int nodes, int secondsApart) {
        for (int added = 0; added < nodes; added++) {
            model.addNodes(1);
            model.run(secondsApart);
        }
    }

    private static void assertAllAre(IntSummaryStatistics counts, int expected) {
        assertThat(List.of(counts.getMin(), counts.getMax())).containsOnly(expected);
    }
}
