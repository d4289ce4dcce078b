package quire.model.metadata;

import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The heap that each row of the catalog needs, on a node that is also a controller. That has the rows twice, and encoded in its
 * image and in a snapshot. The weights are up to twice what that takes, since requests, groups and producers need heap too. Every
 * node holds every row, so all together may weigh as much as the smallest heap.
 */
public final class CatalogWeight {
    private static final int TOPIC = 1536;

    /** A topic's own weight covers a name of this length. */
    private static final int USUAL_NAME_BYTES = 32;

    private static final int PARTITION = 24;
    private static final int ROUTE = 384;
    private static final int ROW = 512;

    /** A setting, a quota, a login or an ACL. */
    private static final int ITEM = 96;

    private static final int TEXT_BYTE = 6;

    private CatalogWeight() {}

    public static long of(Catalog catalog) {
        return catalog.topicsWeight()
                + catalog.tenants().weight()
                + catalog.groups().weight()
                + (long) ROUTE * catalog.routes().size();
    }

    public static long of(@Nullable Topic topic) {
        return topic == null ? 0 : ofTopic(topic.name(), topic.partitionCount(), topic.settings());
    }

    public static long ofTopic(String name, int partitions, Map<String, String> settings) {
        return TOPIC
                + Math.max(0, of(name) - TEXT_BYTE * USUAL_NAME_BYTES)
                + ofPartitions(partitions - 1)
                + of(settings);
    }

    public static long ofPartitions(int count) {
        return (long) PARTITION * count;
    }

    public static long of(GroupSettings row) {
        return row.values().isEmpty() ? 0 : ROW + of(row.group()) + of(row.values());
    }

    public static long of(@Nullable Tenant tenant) {
        if (tenant == null) {
            return 0;
        }
        long weight = ROW + of(tenant.name()) + (long) ITEM * tenant.quotas().size();
        for (Login login : tenant.logins()) {
            weight += ITEM + of(login.name()) + of(login.verifier());
        }
        for (String name : tenant.formerRestricted()) {
            weight += ITEM + of(name);
        }
        return weight;
    }

    public static long of(@Nullable TenantAcls row) {
        return row == null || row.acls().isEmpty()
                ? 0
                : ROW
                        + row.acls().stream()
                                .mapToLong(acl -> 4L * ITEM + of(acl.name()) + of(acl.login()) + of(acl.host()))
                                .sum();
    }

    public static long of(Map<String, String> settings) {
        long weight = 0;
        for (Map.Entry<String, String> setting : settings.entrySet()) {
            weight += ITEM + of(setting.getKey()) + of(setting.getValue());
        }
        return weight;
    }

    /** One character outside ASCII doubles its string, and takes up to three bytes when it is encoded. */
    private static long of(String text) {
        for (int at = 0; at < text.length(); at++) {
            if (text.charAt(at) > Byte.MAX_VALUE) {
                return 3L * TEXT_BYTE * text.length();
            }
        }
        return (long) TEXT_BYTE * text.length();
    }
}
