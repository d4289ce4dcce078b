package quire.model.metadata;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class CatalogImageTest {
    private final ClusterState state = new ClusterState();
    private final Catalog catalog = state.catalog();
    private final Random random = new Random(1);

    CatalogImageTest() {
        IntStream.range(0, 500).forEach(_ -> commit(someChange()));
    }

    @Test
    void aNewTopicHasOnlyItsShelfEncodedAgain() {
        var images = new CatalogImage.Maker(catalog);
        List<byte[]> before = images.image().digests();

        commit(newTopic("acme"));

        List<byte[]> after = images.image().digests();
        assertThat(IntStream.range(0, before.size()).filter(shelf -> before.get(shelf) != after.get(shelf)))
                .hasSize(1);
    }

    @Test
    void anImageThatSharesShelvesIsAlwaysTheSameAsAFreshOne() {
        var images = new CatalogImage.Maker(catalog);
        for (int i = 0; i < 200; i++) {
            Change change = someChange();
            commit(change);

            assertThat(images.image().fingerprint())
                    .as("after %s", change)
                    .isEqualTo(CatalogImage.of(catalog).fingerprint());
        }
    }

    @Test
    void anImageOrSnapshotThatIsEncodedLateShowsNoLaterChange() {
        byte[] imageAtOnce = CatalogImage.of(catalog).encode();
        byte[] snapshotAtOnce = state.snapshot();
        CatalogImage image = CatalogImage.of(catalog);
        Supplier<byte[]> snapshot = state.prepareSnapshot();

        IntStream.range(0, 100).forEach(_ -> commit(someChange()));

        assertThat(image.encode()).isEqualTo(imageAtOnce);
        assertThat(snapshot.get()).isEqualTo(snapshotAtOnce);
    }

    @Test
    void aCopyThatStartsFromAnImageHasEveryRowAndCountAndTellsOfEveryTopic() {
        CatalogImage image = CatalogImage.of(catalog);
        Catalog loaded =
                Catalog.of(CatalogImage.EMPTY.rowsWith(image.beyond(List.of())).orElseThrow());
        var copy = new ClusterState();
        List<Topic> told = new ArrayList<>();

        copy.startFrom(state.outline(), loaded, (_, topic) -> told.add(topic));

        assertThat(CatalogImage.of(copy.catalog()).encode()).isEqualTo(image.encode());
        assertThat(copy.outline()).isEqualTo(state.outline());
        assertThat(countsOf(copy.catalog())).isEqualTo(countsOf(catalog));
        assertThat(told).containsExactlyInAnyOrderElementsOf(copy.catalog().topics());
    }

    @Test
    void aCatalogThatIsTooLargeForOneMessageComesInPartsThoughItChangesMeanwhile() {
        int limit = CatalogImage.of(catalog).beyond(List.of()).bytes() / 4;
        CatalogImage gathered = CatalogImage.EMPTY;

        for (int part = 0; part < 8; part++) {
            commit(someChange());
            var some = CatalogImage.of(catalog).beyond(gathered.digests(), limit);
            assertThat(some.shelves().stream().mapToInt(shelf -> shelf.length).sum())
                    .isLessThanOrEqualTo(limit);
            gathered = gathered.with(some);
        }

        assertThat(gathered.encode()).isEqualTo(CatalogImage.of(catalog).encode());
    }

    private static List<Object> countsOf(Catalog copy) {
        return List.of(
                copy.partitionCount(),
                copy.partitionsIn(1),
                copy.partitionsWithHome(2),
                copy.pinsLeaderOf(1),
                copy.firstProducerIdAfterRebirths(),
                copy.topicsOf("tenant3").size());
    }

    private Change someChange() {
        String tenant = "tenant" + random.nextInt(20);
        var acl = new Acl(2, "topic" + random.nextInt(9), false, tenant, Acl.ANY, 3, true);
        Map<String, String> values = random.nextBoolean() ? Map.of() : Map.of("key", "value" + random.nextInt(9));
        return switch (random.nextInt(8)) {
            case 0 -> new Change.PutTenant(Tenant.unlisted(tenant).withSuspension(random.nextBoolean()));
            case 1 -> new Change.RemoveTenant(tenant);
            case 2 -> new Change.PutAcls(new TenantAcls(tenant, 1, random.nextBoolean() ? List.of() : List.of(acl)));
            case 3, 4 -> new Change.PutGroupSettings(new GroupSettings(tenant + ".group" + random.nextInt(3), values));
            case 5 -> new Change.RemoveTopic(random.nextLong(catalog.nextTopicNumber()));
            default -> newTopic(tenant);
        };
    }

    private Change newTopic(String tenant) {
        long number = catalog.nextTopicNumber();
        int[] journals = random.ints(3, 0, 4).toArray();
        return new Change.PutTopic(new Topic(tenant + ".topic" + number, number, 1, number, journals, Map.of())
                .withWriters(TopicWriters.FRAGILE));
    }

    private void commit(Change change) {
        state.apply(new ChangeSet(state.version() + 1, List.of(change)), ClusterState.Observer.NONE);
    }
}
