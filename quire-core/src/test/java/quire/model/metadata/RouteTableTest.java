package quire.model.metadata;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

class RouteTableTest {
    private final Topic wide = new Topic("acme.wide", 1, 1, 0, new int[8000], Map.of());
    private final Topic small = new Topic("acme.small", 2, 1, 0, new int[2], Map.of());
    private final ClusterState state = new ClusterState();

    RouteTableTest() {
        commit(List.of(new Change.PutTopic(wide), new Change.PutTopic(small)));
    }

    @Test
    void journalsCountThePartitionsThatAreInThemNow() {
        moveAll(wide, 1, 7);
        moveAll(wide, 2, 8);
        moveAll(small, 1, 8);

        assertThat(countsIn(state, 0, 7, 8)).containsExactly(0, 0, 8002);
        assertThat(state.catalog().routesInto(7)).isEmpty();
        assertThat(state.catalog().routeOf(wide, 7999)).isEqualTo(route(wide, 7999, 2, 8));

        commit(List.of(new Change.RemoveTopic(wide.number())));

        assertThat(countsIn(state, 0, 7, 8)).containsExactly(0, 0, 2);
        assertThat(state.routing().routes().all())
                .hasSameElementsAs(state.catalog().routesInto(8))
                .hasSize(2);
    }

    @Test
    void aCopyThatJumpsAheadHearsOfEachMoveAndLosesDeletedTopicsRoutes() {
        moveAll(wide, 1, 7);
        ClusterState behind = new ClusterState();
        behind.advanceTo(state.snapshot(), ClusterState.Observer.NONE);
        moveAll(small, 1, 7);
        moveAll(small, 2, 8);
        commit(List.of(new Change.RemoveTopic(wide.number())));
        List<Route> heard = new ArrayList<>();

        behind.advanceTo(state.snapshot(), new ClusterState.Observer() {
            @Override
            public void topicChanged(@Nullable Topic before, @Nullable Topic after) {}

            @Override
            public void routeChanged(Route route) {
                heard.add(route);
            }
        });

        assertThat(heard).containsExactlyInAnyOrder(route(small, 0, 2, 8), route(small, 1, 2, 8));
        assertThat(behind.routing().routes().all()).hasSameElementsAs(heard);
        assertThat(countsIn(behind, 0, 7, 8)).containsExactly(0, 0, 2);
    }

    @Test
    void aRestartAfterAMovePullsOnlyThatRoutesShelf() {
        CatalogImage saved = CatalogImage.of(state.catalog());
        moveAll(small, 1, 7);

        var difference = CatalogImage.of(state.catalog()).beyond(saved.digests());
        ClusterState restarted = new ClusterState();
        restarted.startFrom(
                state.outline(), Catalog.of(saved.rowsWith(difference).orElseThrow()), ClusterState.Observer.NONE);

        assertThat(difference.shelves())
                .filteredOn(shelf -> shelf.length > 0)
                .singleElement()
                .matches(shelf -> shelf.length < 132);
        assertThat(countsIn(restarted, 0, 7)).containsExactly(8000, 2);
    }

    @Test
    void theImageAfterAMoveHasOnlyOneShelfEncodedAgainAndIsWhatAnyOtherCopyWouldMake() {
        var images = new CatalogImage.Maker(state.catalog());
        List<byte[]> before = images.image().digests();
        moveAll(small, 1, 7);

        CatalogImage after = images.image();

        assertThat(IntStream.range(0, before.size())
                        .filter(shelf -> before.get(shelf) != after.digests().get(shelf)))
                .hasSize(1);
        ClusterState other = new ClusterState();
        other.advanceTo(state.snapshot(), ClusterState.Observer.NONE);
        assertThat(after.encode()).isEqualTo(CatalogImage.of(other.catalog()).encode());

        commit(List.of(new Change.RemoveTopic(small.number())));
        assertThat(images.image().encode())
                .isEqualTo(CatalogImage.of(state.catalog()).encode());
    }

    private static List<Integer> countsIn(ClusterState copy, int... journals) {
        return IntStream.of(journals).mapToObj(copy.catalog()::partitionsIn).toList();
    }

    private void moveAll(Topic topic, int piece, int journal) {
        commit(IntStream.range(0, topic.partitionCount())
                .<Change>mapToObj(index -> new Change.PutRoute(route(topic, index, piece, journal)))
                .toList());
    }

    private static Route route(Topic topic, int index, int piece, int journal) {
        return new Route(topic.partitionId(index), piece, journal, 0, piece, 0);
    }

    private void commit(List<Change> changes) {
        assertThat(state.apply(new ChangeSet(state.version() + 1, changes), ClusterState.Observer.NONE))
                .isTrue();
    }
}
