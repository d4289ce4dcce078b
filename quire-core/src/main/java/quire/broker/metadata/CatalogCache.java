package quire.broker.metadata;

import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import quire.broker.Host;
import quire.broker.scheduling.MaintenanceQueue;
import quire.model.Ticks;
import quire.model.metadata.Catalog;
import quire.model.metadata.CatalogImage;
import quire.model.metadata.ClusterState;
import quire.model.metadata.MetadataPosition;
import quire.model.metadata.Route;
import quire.model.metadata.Tenant;
import quire.model.metadata.TenantAcls;
import quire.model.metadata.Topic;
import quire.storage.Store;

/**
 * Keeps an image of the catalog on the node's disk, so that its next start needn't pull every topic and tenant. Only a
 * change of those leads to a write, so neither an idle cluster nor a failover causes one. The image may lag by minutes, so
 * what can't wait is saved beside it, as {@link CatalogAmendments}.
 */
public final class CatalogCache {
    private static final int QUIET_TICKS = 2 * Ticks.PER_SECOND;

    /** A write costs as much as the catalog is large, so a stream of changes must not cause a stream of writes. */
    private static final int ROWS_PER_TICK_OF_REST = 200;

    private static final int MAX_UNSAVED_TICKS = 300 * Ticks.PER_SECOND;
    private static final int TICKS_BETWEEN_AMENDMENTS = Ticks.ofMillis(300);

    private final ClusterState cluster;
    private final Catalog catalog;
    private final Supplier<Store.Space> space;
    private final MaintenanceQueue maintenance;
    private final Host host;

    // The engine adds to these, and the maintenance thread takes out what it has put in an image.
    private final Set<Long> amendedTopics = ConcurrentHashMap.newKeySet();
    private final Set<String> amendedTenants = ConcurrentHashMap.newKeySet();

    private volatile MetadataPosition reached = MetadataPosition.NONE;
    private volatile boolean areAmendmentsDue;
    private volatile byte[] imageFingerprint = new byte[0];

    private long savedRevision;
    private long seenRevision;
    private int quietTicks;
    private int unsavedTicks;
    private int restTicks;
    private int amendmentRestTicks;

    public CatalogCache(ClusterState cluster, Supplier<Store.Space> space, MaintenanceQueue maintenance, Host host) {
        this.cluster = cluster;
        this.catalog = cluster.catalog();
        this.space = space;
        this.maintenance = maintenance;
        this.host = host;
    }

    /** Takes note of what must be saved at once, and passes everything on. */
    ClusterState.Observer before(ClusterState.Observer next) {
        return new ClusterState.Observer() {
            @Override
            public void topicChanged(@Nullable Topic before, @Nullable Topic after) {
                if (before != null
                        && after != null
                        && (before.retentionMillis() != after.retentionMillis()
                                || before.retentionBytes() != after.retentionBytes()
                                || !before.cleanup().equals(after.cleanup()))) {
                    amendedTopics.add(after.number());
                    areAmendmentsDue = true;
                }
                next.topicChanged(before, after);
            }

            @Override
            public void tenantChanged(String tenant) {
                amendedTenants.add(tenant);
                areAmendmentsDue = true;
                next.tenantChanged(tenant);
            }

            @Override
            public void retentionCapChanged(String tenant) {
                next.retentionCapChanged(tenant);
            }

            @Override
            public void routeChanged(Route route) {
                next.routeChanged(route);
            }
        };
    }

    /** The catalog has just been filled. Nothing says which of its rows differ from the image, so if any do, it is replaced at once. */
    void onFilled(CatalogImage image, boolean isImageCurrent, CatalogAmendments earlier) {
        amendedTenants.clear();
        areAmendmentsDue = true;
        if (isImageCurrent) {
            imageFingerprint = image.fingerprint();
            savedRevision = catalog.revision();
        } else {
            earlier.rows().topics().forEach(topic -> amendedTopics.add(topic.number()));
            earlier.rows().tenants().forEach(tenant -> amendedTenants.add(tenant.name()));
            unsavedTicks = MAX_UNSAVED_TICKS;
        }
    }

    public void tick() {
        restTicks = Math.max(0, restTicks - 1);
        amendmentRestTicks = Math.max(0, amendmentRestTicks - 1);
        reached = cluster.position();
        if (areAmendmentsDue && amendmentRestTicks == 0) {
            areAmendmentsDue = false;
            amendmentRestTicks =
                    TICKS_BETWEEN_AMENDMENTS + (amendedTopics.size() + amendedTenants.size()) / ROWS_PER_TICK_OF_REST;
            maintenance.offer(CatalogAmendments.class, this::saveAmendments);
        }
        if (catalog.revision() == savedRevision || space.get() != Store.Space.ENOUGH) {
            return;
        }
        quietTicks = catalog.revision() == seenRevision ? quietTicks + 1 : 0;
        seenRevision = catalog.revision();
        if ((quietTicks >= QUIET_TICKS && restTicks == 0) || ++unsavedTicks >= MAX_UNSAVED_TICKS) {
            savedRevision = catalog.revision();
            unsavedTicks = 0;
            restTicks = (catalog.topics().size()
                            + catalog.tenants().rows().size()
                            + catalog.routes().size())
                    / ROWS_PER_TICK_OF_REST;
            // Rows that change meanwhile lead to another write.
            maintenance.offer(this, this::saveImage);
        }
    }

    private void saveImage() {
        List<Long> topics = List.copyOf(amendedTopics);
        List<String> tenants = List.copyOf(amendedTenants);
        topics.forEach(amendedTopics::remove);
        tenants.forEach(amendedTenants::remove);
        CatalogImage image = CatalogImage.of(catalog);
        if (host.saveCatalog(image.encode())) {
            imageFingerprint = image.fingerprint();
        } else {
            amendedTopics.addAll(topics);
            amendedTenants.addAll(tenants);
        }
        saveAmendments();
    }

    private void saveAmendments() {
        MetadataPosition upTo = reached;
        List<Topic> topics = amendedTopics.stream()
                .sorted()
                .map(number -> catalog.topic(number))
                .filter(Objects::nonNull)
                .toList();
        List<Tenant> tenants = amendedTenants.stream()
                .sorted()
                .map(catalog.tenants()::row)
                .filter(Objects::nonNull)
                .toList();
        List<TenantAcls> acls = tenants.stream()
                .map(tenant -> catalog.tenants().aclRow(tenant.name()))
                .filter(Objects::nonNull)
                .toList();
        var amendments =
                new CatalogAmendments(upTo, new CatalogImage.Rows(topics, tenants, List.of(), acls), imageFingerprint);
        if (!host.saveAmendments(amendments.encode(cluster.clusterId()))) {
            areAmendmentsDue = true;
        }
    }
}
