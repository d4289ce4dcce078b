package quire.broker.metadata;

import java.util.function.Consumer;
import java.util.function.Supplier;
import quire.broker.scheduling.MaintenanceQueue;
import quire.model.Catalog;
import quire.model.CatalogImage;
import quire.model.Ticks;
import quire.storage.Store;

/**
 * Keeps an image of the catalog on the node's disk, so that its next start needn't pull every topic and tenant. Only a
 * change of those leads to a write, so neither an idle cluster nor a failover causes one.
 */
public final class CatalogCache {
    private static final int QUIET_TICKS = 2 * Ticks.PER_SECOND;
    /** A write costs as much as the catalog is large, so a stream of changes must not cause a stream of writes. */
    private static final int ROWS_PER_TICK_OF_REST = 200;

    private static final int MAX_UNSAVED_TICKS = 300 * Ticks.PER_SECOND;

    private final Catalog catalog;
    private final Supplier<Store.Space> space;
    private final MaintenanceQueue maintenance;
    private final Consumer<byte[]> save;
    private long savedRevision;
    private long seenRevision;
    private int quietTicks;
    private int unsavedTicks;
    private int restTicks;

    public CatalogCache(
            Catalog catalog, Supplier<Store.Space> space, MaintenanceQueue maintenance, Consumer<byte[]> save) {
        this.catalog = catalog;
        this.space = space;
        this.maintenance = maintenance;
        this.save = save;
    }

    /** The disk already holds the catalog as it is now. */
    void markSaved() {
        savedRevision = catalog.revision();
        unsavedTicks = 0;
    }

    public void tick() {
        restTicks = Math.max(0, restTicks - 1);
        if (catalog.revision() == savedRevision || space.get() != Store.Space.ENOUGH) {
            return;
        }
        quietTicks = catalog.revision() == seenRevision ? quietTicks + 1 : 0;
        seenRevision = catalog.revision();
        if ((quietTicks >= QUIET_TICKS && restTicks == 0) || ++unsavedTicks >= MAX_UNSAVED_TICKS) {
            markSaved();
            restTicks = (catalog.topics().size()
                            + catalog.tenants().rows().size()
                            + catalog.routes().size())
                    / ROWS_PER_TICK_OF_REST;
            // Rows that change meanwhile lead to another write.
            maintenance.offer(this, () -> save.accept(CatalogImage.of(catalog).encode()));
        }
    }
}
