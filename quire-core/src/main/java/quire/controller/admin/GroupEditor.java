package quire.controller.admin;

import java.util.HashMap;
import java.util.Map;
import quire.controller.commit.PendingCommit;
import quire.model.metadata.AdminCommand;
import quire.model.metadata.AdminResult;
import quire.model.metadata.Catalog;
import quire.model.metadata.CatalogRoom;
import quire.model.metadata.CatalogWeight;
import quire.model.metadata.Change;
import quire.model.metadata.GroupSettings;
import quire.model.metadata.Quota;
import quire.model.metadata.Topic;

/** Decides the changes to groups' settings for one commit. */
final class GroupEditor {
    private final Catalog committed;
    private final PendingCommit pending;
    private final CatalogRoom heap;
    private final Map<String, GroupSettings> edited = new HashMap<>();
    private final Map<String, Integer> rowsByTenant = new HashMap<>();

    GroupEditor(Catalog committed, PendingCommit pending, CatalogRoom heap) {
        this.committed = committed;
        this.pending = pending;
        this.heap = heap;
    }

    AdminResult configure(AdminCommand.ConfigureGroup command) {
        String tenant = Topic.tenantOf(command.group());
        GroupSettings before =
                edited.getOrDefault(command.group(), committed.groups().of(command.group()));
        GroupSettings after = before.changedBy(command);
        int added = Boolean.compare(before.values().isEmpty(), after.values().isEmpty());
        int rows = rowsByTenant.getOrDefault(
                        tenant, committed.groups().ofTenant(tenant).size())
                + added;
        // Every node holds every row, as it does those of partitions.
        long limit = Math.min(
                committed.tenants().limit(tenant, Quota.GROUPS),
                committed.tenants().limit(tenant, Quota.PARTITIONS));
        if (added > 0 && rows > limit) {
            return AdminResult.refused(
                    AdminResult.Code.OVER_QUOTA,
                    "at most %d of tenant %s's groups may have settings, which is the lower of its quotas of groups and partitions"
                            .formatted(limit, tenant));
        }
        if (!heap.tryTake(CatalogWeight.of(after) - CatalogWeight.of(before))) {
            return CatalogRoom.FULL;
        }
        if (!after.equals(before)) {
            edited.put(command.group(), after);
            rowsByTenant.put(tenant, rows);
            pending.add(new Change.PutGroupSettings(after));
        }
        return AdminResult.OK;
    }
}
