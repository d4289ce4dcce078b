package quire.feature.queues;

import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.SequencedMap;
import java.util.Set;
import quire.model.metadata.ClusterState;

/**
 * For each tenant, a version of the metadata since which its logins, its rights and its SQS queues' attributes haven't changed. A
 * revocation is confirmed once the leaders have it, so they take no request that was checked by an older one.
 */
final class CheckedVersions {
    private static final int MAX_REMEMBERED = 4096;

    private final ClusterState cluster;

    /** Oldest first. */
    private final SequencedMap<String, Long> byTenant = new LinkedHashMap<>();

    private final Set<String> justChanged = new LinkedHashSet<>();

    /** Of the last change to any tenant. */
    private long latestVersion = Long.MAX_VALUE;

    /** For the tenants that aren't remembered. */
    private long earlierVersion;

    private long tenantsRevision;
    private int era;

    CheckedVersions(ClusterState cluster) {
        this.cluster = cluster;
    }

    void tenantChanged(String tenant) {
        justChanged.add(tenant);
    }

    void onMetadata() {
        long version = cluster.version();
        long revision = cluster.catalog().tenants().version();
        // At the start, and when metadata has been lost. Nobody is told of the rows that went with it.
        if (version < latestVersion || era != cluster.lineage().era().number()) {
            era = cluster.lineage().era().number();
            byTenant.clear();
            earlierVersion = version;
        } else if (revision == tenantsRevision && justChanged.isEmpty()) {
            return;
        }
        tenantsRevision = revision;
        latestVersion = version;
        justChanged.forEach(tenant -> byTenant.putLast(tenant, version));
        justChanged.clear();
        while (byTenant.size() > MAX_REMEMBERED) {
            earlierVersion = byTenant.pollFirstEntry().getValue();
        }
    }

    long of(String tenant) {
        onMetadata();
        return byTenant.getOrDefault(tenant, earlierVersion);
    }
}
