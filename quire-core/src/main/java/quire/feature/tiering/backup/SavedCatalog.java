package quire.feature.tiering.backup;

import java.util.List;
import quire.model.codec.ByteReader;
import quire.model.codec.ByteWriter;
import quire.model.codec.Since;
import quire.model.metadata.Catalog;
import quire.model.metadata.CatalogImage;
import quire.model.metadata.ClusterState;
import quire.model.metadata.JournalRow;
import quire.model.metadata.Lineage;
import quire.model.metadata.Login;
import quire.model.metadata.Restoration;
import quire.model.metadata.Tenant;

/**
 * The metadata's backup.
 *
 * @param journals for their kinds, their epochs, and how far they are known to have committed
 * @param rows without routes
 * @param doubtMillis it has all that was committed so long before the wall time in its name
 * @param skips the latest of the topic numbers that controllers have left out. Any other that it lacks was a topic's
 */
public record SavedCatalog(
        List<JournalRow> journals,
        long nextTopicNumber,
        long nextProducerId,
        long offsetFloor,
        Restoration restoration,
        CatalogImage.Rows rows,
        @Since(2) long doubtMillis,
        @Since(2) List<Lineage.Skip> skips) {
    private static final int SKIPS_KEPT = 64;

    /** For the engine thread. It copies only references, and the rows are immutable. */
    static SavedCatalog of(ClusterState cluster, boolean keepsLogins, long doubtMillis) {
        Catalog catalog = cluster.catalog();
        List<Tenant> tenants = catalog.tenants().rows().stream()
                .map(tenant -> keepsLogins ? tenant : withoutLogins(tenant))
                .toList();
        var rows = new CatalogImage.Rows(
                List.copyOf(catalog.topics()),
                tenants,
                List.of(),
                List.copyOf(catalog.tenants().aclRows()),
                List.copyOf(catalog.groups().rows()));
        return new SavedCatalog(
                cluster.topology().journals(),
                catalog.nextTopicNumber(),
                cluster.nextProducerId(),
                cluster.acceptedLosses().offsetFloor(),
                cluster.restoration(),
                rows,
                // Never 0, which would pass for the first version.
                Math.max(1, doubtMillis),
                cluster.lineage().everSkipped().reversed().stream()
                        .limit(SKIPS_KEPT)
                        .toList());
    }

    /** See {@link Manifest#isOfFirstVersion}. Releases up to 0.4.0 may have written just the same. */
    boolean mayBeOfFirstVersion() {
        return doubtMillis == 0 && skips.isEmpty();
    }

    private static Tenant withoutLogins(Tenant tenant) {
        Tenant left = tenant;
        for (Login login : tenant.logins()) {
            left = left.without(login.name());
        }
        return left;
    }

    void write(ByteWriter out) {
        out.structs(journals, JournalRow::write)
                .int64(nextTopicNumber)
                .int64(nextProducerId)
                .int64(offsetFloor)
                .struct(restoration, Restoration::write)
                .struct(rows, CatalogImage.Rows::write)
                .int64(doubtMillis)
                .structs(skips, Lineage.Skip::write);
    }

    public static SavedCatalog read(ByteReader in) {
        return new SavedCatalog(
                in.structs(JournalRow::read),
                in.int64(),
                in.int64(),
                in.int64(),
                in.struct(Restoration::read),
                in.struct(CatalogImage.Rows::read),
                in.int64(),
                in.structs(Lineage.Skip::read));
    }
}
