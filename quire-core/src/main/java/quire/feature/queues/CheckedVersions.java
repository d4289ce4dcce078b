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

    CheckedVersions(ClusterState cluster) {
        this.cluster = cluster;
    }

    void tenantChanged(String tenant) {
        justChanged.add(tenant);
    }

    void onMetadata() {
        long version = cluster.version();
        long revision = cluster.catalog().tenants().version();
        // At the start, and when the controllers have been restored.
        if (version < latestVersion) {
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
        // Nobody is told when a later copy of the catalog lacks a row.
        return cluster.catalog().tenants().row(tenant) == null
                ? latestVersion
                : byTenant.getOrDefault(tenant, earlierVersion);
    }
}
