package quire.controller.admin;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import quire.controller.commit.PendingCommit;
import quire.controller.placement.JournalPool;
import quire.controller.placement.PoolLayout;
import quire.model.metadata.Address;
import quire.model.metadata.AdminCommand;
import quire.model.metadata.CatalogRoom;
import quire.model.metadata.Change;
import quire.model.metadata.ChangeSet;
import quire.model.metadata.ClusterState;
import quire.model.metadata.JournalKind;
import quire.model.metadata.JournalRow;
import quire.model.metadata.Member;
import quire.model.metadata.NodeInfo;
import quire.model.metadata.Topic;

class BornTogetherTest {
    private static final int NODES = 6;

    private final ClusterState state = new ClusterState();
    private JournalPool pool = new JournalPool(PoolLayout.of(0, 4));

    BornTogetherTest() {
        apply(IntStream.rangeClosed(1, NODES)
                .<Change>mapToObj(id -> new Change.PutNode(new NodeInfo(
                        new Member(id, 1, 1),
                        new Address("host", id),
                        "",
                        NodeInfo.Liveness.LIVE,
                        NodeInfo.Duty.NORMAL)))
                .toList());
    }

    @Test
    void eachSmallTenantHasOneQuietJournalAndLeadersComeOutEven() {
        for (int round = 0; round < 25; round++) {
            int first = round * NODES;
            commit(editor -> IntStream.range(first, first + NODES).forEach(i -> create(editor, "t" + i + ".q", 5)));

            assertThat(partitionsByLeader()).hasSize(NODES).containsOnly(5L * (round + 1));
        }
        assertThat(state.catalog().topics())
                .allSatisfy(
                        topic -> assertThat(journalsOf(topic.name()).stream().distinct())
                                .singleElement()
                                .matches(row -> row.kind() == JournalKind.QUIET));
    }

    @Test
    void aTenantsTopicsJoinEachOtherInOneCommitOrSeveral() {
        commit(editor -> {
            create(editor, "acme.a", 8);
            create(editor, "other.a", 1);
            create(editor, "acme.b", 3);
        });
        commit(editor -> create(editor, "acme.wide", 20));
        commit(editor -> create(editor, "acme.c", 1));

        JournalRow home = journalsOf("acme.a").getFirst();
        assertThat(List.of("acme.a", "acme.b", "acme.c"))
                .allSatisfy(name -> assertThat(journalsOf(name)).containsOnly(home));
        assertThat(journalsOf("other.a")).doesNotContain(home);
    }

    @Test
    void noTenantFillsAJournal() {
        commit(editor -> IntStream.range(0, 1000).forEach(i -> create(editor, "acme.q" + i, 2)));
        IntStream.range(1000, 1200).forEach(i -> commit(editor -> create(editor, "acme.q" + i, 1)));

        assertThat(state.topology().journals()).allMatch(row -> state.catalog().partitionsIn(row.id()) <= 64);
    }

    @Test
    void topicsThatNameNoTenantAreSpread() {
        commit(editor -> IntStream.range(0, NODES).forEach(i -> create(editor, "q" + i, 2)));

        assertThat(partitionsByLeader()).hasSize(NODES);
    }

    @Test
    void aLargeTopicStartsInEqualGroupsOnDifferentLeaders() {
        commit(editor -> create(editor, "acme.wide", 33));

        assertThat(partitionsByLeader()).containsExactlyInAnyOrder(6L, 6L, 6L, 5L, 5L, 5L);
        assertThat(journalsOf("acme.wide").stream().distinct()).hasSize(6);
    }

    /** Its clients may pin it, and then nothing evens it out later. */
    @ParameterizedTest
    @CsvSource({"9, 3, 3", "12, 4, 3", "18, 6, 3", "48, 6, 8", "60, 6, 10", "600, 6, 100"})
    void aLargeTopicGivesItsLeadersEqualShares(int partitions, int leaders, long each) {
        commit(editor -> create(editor, "acme.wide", partitions));

        assertThat(partitionsByLeader()).hasSize(leaders).containsOnly(each);
    }

    @Test
    void aTopicGrowsInItsJournalUntilItHasEight() {
        commit(editor -> create(editor, "acme.a", 3));
        long number = topic("acme.a").number();

        commit(editor -> editor.grow(new AdminCommand.GrowTopic(number, 8)));
        assertThat(partitionsByLeader()).containsExactly(8L);
        commit(editor -> editor.grow(new AdminCommand.GrowTopic(number, 9)));
        commit(editor -> editor.grow(new AdminCommand.GrowTopic(number, 12)));
        assertThat(partitionsByLeader()).containsExactlyInAnyOrder(8L, 4L);
    }

    @Test
    void groupShardsHaveJournalsOfTheirOwn() {
        commit(editor -> create(editor, Topic.GROUPS, 61));
        commit(editor -> create(editor, "acme.wide", 2000));

        assertThat(journalsOf(Topic.GROUPS).stream().distinct())
                .hasSize(PoolLayout.GROUP_JOURNALS)
                .allMatch(row -> row.kind() == JournalKind.GROUPS);
        assertThat(journalsOf("acme.wide")).allMatch(row -> row.kind() == JournalKind.QUIET);
    }

    @Test
    void inAClusterOfOneJournalAllShareIt() {
        pool = new JournalPool(PoolLayout.of(1, 4));

        commit(editor -> create(editor, Topic.GROUPS, 61));
        commit(editor -> create(editor, "acme.wide", 20));

        assertThat(state.topology().journals()).hasSize(1);
        assertThat(state.catalog().partitionsIn(0)).isEqualTo(81);
    }

    @Test
    void noTopicIsBornInAJournalWithoutALeader() {
        commit(editor -> create(editor, "acme.a", 1));
        apply(state.topology().journals().stream()
                .filter(row -> row.id() != 7)
                .<Change>map(row -> new Change.PutJournal(row.withLeader(JournalRow.NOBODY)))
                .toList());

        commit(editor -> create(editor, "acme.b", 1));

        assertThat(journalsOf("acme.b")).allMatch(row -> row.id() == 7);
    }

    private static void create(CatalogEditor editor, String name, int partitions) {
        assertThat(editor.create(new AdminCommand.CreateTopic(name, partitions, Map.of(), 1), 0)
                        .isOk())
                .isTrue();
    }

    private void commit(Consumer<CatalogEditor> edits) {
        var pending = new PendingCommit(state.topology());
        edits.accept(new CatalogEditor(
                state.catalog(), pending, new CatalogRoom(state.catalog(), pending.topology()), pool, _ -> {}));
        apply(pending.changes());
    }

    private void apply(List<Change> changes) {
        state.apply(new ChangeSet(state.version() + 1, changes), ClusterState.Observer.NONE);
    }

    private Topic topic(String name) {
        return Objects.requireNonNull(state.catalog().topic(name));
    }

    private List<JournalRow> journalsOf(String name) {
        Topic topic = topic(name);
        return IntStream.range(0, topic.partitionCount())
                .mapToObj(index -> state.topology().journal(topic.birthJournal(index)))
                .toList();
    }

    private Collection<Long> partitionsByLeader() {
        return state.catalog().topics().stream()
                .flatMap(topic -> journalsOf(topic.name()).stream())
                .collect(Collectors.groupingBy(JournalRow::leader, Collectors.counting()))
                .values();
    }
}
