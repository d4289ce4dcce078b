package quire.controller.recovery;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import quire.model.metadata.Catalog;
import quire.model.metadata.CatalogImage;
import quire.model.metadata.Change;
import quire.model.metadata.ClusterState;
import quire.model.metadata.ForgottenTopics;
import quire.model.metadata.GroupSettings;
import quire.model.metadata.MetadataPosition;
import quire.model.metadata.Quota;
import quire.model.metadata.SqsSettings;
import quire.model.metadata.Tenant;
import quire.model.metadata.TenantAcls;
import quire.model.metadata.Topic;

/**
 * What is taken from the catalogs of nodes that knew lost metadata, until it is committed: whatever is the safer choice, and whose the
 * forgotten topics were. Nothing else is, since a node's copy may be older than the controllers' in places, or from another fork.
 */
final class SaferRows {
    private static final Logger LOG = LoggerFactory.getLogger(SaferRows.class);

    private record Sighting(Tenant row, MetadataPosition at) {}

    private final Catalog catalog;
    private final Map<Long, Topic> topics = new TreeMap<>();
    private final Map<String, Tenant> tenants = new TreeMap<>();
    private final Map<String, TenantAcls> acls = new TreeMap<>();
    private final Map<String, GroupSettings> groups = new TreeMap<>();
    private final Map<String, Sighting> latestOwners = new HashMap<>();
    private final Map<Long, ForgottenTopics.Owner> owners = new TreeMap<>();

    SaferRows(ClusterState state) {
        this.catalog = state.catalog();
    }

    /** @param mayNameOwners whether the rows may say who had a name that is vacant now */
    void takeFrom(CatalogImage.Rows rows, MetadataPosition upTo, boolean mayNameOwners) {
        rows.topics().forEach(this::takeFrom);
        if (mayNameOwners) {
            rows.tenants().stream().filter(this::isVacant).forEach(row -> keepLatestOwner(row, upTo));
        }
        // The default cap first, since the others are compared with it.
        rows.tenants().stream()
                .filter(row -> row.name().equals(Tenant.DEFAULTS))
                .forEach(this::takeFrom);
        rows.tenants().forEach(this::takeFrom);
        narrowAcls(rows);
        keepQueuesSafe(rows);
        noteOwners(rows);
    }

    void forgetLatestOwners() {
        latestOwners.clear();
    }

    /** Another tenant of the same name has no say. Its logins aren't ours, so all of ours have been revoked anyway. */
    private void narrowAcls(CatalogImage.Rows rows) {
        Map<String, TenantAcls> witnessed = new HashMap<>();
        rows.acls().forEach(row -> witnessed.put(row.tenant(), row));
        for (Tenant theirs : rows.tenants()) {
            String name = theirs.name();
            long id = theirs.id().value();
            if (catalog.tenants().named(name) instanceof Tenant tenant
                    && tenant.id().value() == id) {
                TenantAcls ours = acls.getOrDefault(
                        name,
                        new TenantAcls(
                                name, id, catalog.tenants().acls(name, id).acls()));
                TenantAcls safer = ours.narrowedBy(
                        witnessed.getOrDefault(name, TenantAcls.NONE).acls());
                if (!safer.equals(ours)) {
                    LOG.warn("Tenant {} keeps the narrower ACLs that it had in the lost metadata", name);
                    acls.put(name, safer);
                }
            }
        }
    }

    private boolean isVacant(Tenant theirs) {
        String name = theirs.name();
        return !name.equals(Tenant.DEFAULTS)
                && catalog.tenants().named(name) == null
                && catalog.topicsOf(name).isEmpty();
    }

    /** The name may have changed hands in the lost history, and its owner must not be billed for an earlier one. */
    private void keepLatestOwner(Tenant theirs, MetadataPosition upTo) {
        String name = theirs.name();
        Tenant latest = latestOwners
                .merge(
                        name,
                        new Sighting(theirs, upTo),
                        (held, other) -> other.at().isAfter(held.at()) ? other : held)
                .row();
        // On a fork, our deletion may be the later event. It takes a tenant that was created after it to show
        // otherwise.
        boolean isDue = tenants.get(name) instanceof Tenant taken
                ? !taken.id().equals(latest.id())
                : !(catalog.tenants().row(name) instanceof Tenant ours)
                        || (theirs.deleted() ? theirs.formerId() : theirs.id())
                                .owns(ours.id().value());
        if (isDue) {
            tenants.put(name, latest.bare());
            takeFrom(latest);
        }
    }

    private void keepQueuesSafe(CatalogImage.Rows rows) {
        Set<String> namesakes = namesakesIn(rows);
        for (GroupSettings theirs : rows.groups()) {
            GroupSettings ours =
                    groups.getOrDefault(theirs.group(), catalog.groups().of(theirs.group()));
            GroupSettings safer = ours.saferWith(theirs);
            if (!namesakes.contains(Topic.tenantOf(theirs.group())) && !safer.equals(ours)) {
                groups.put(theirs.group(), safer);
            }
        }
    }

    private Set<String> namesakesIn(CatalogImage.Rows rows) {
        return rows.tenants().stream()
                .filter(this::isNamesake)
                .map(Tenant::name)
                .collect(Collectors.toSet());
    }

    private void noteOwners(CatalogImage.Rows rows) {
        Set<String> namesakes = namesakesIn(rows);
        for (Topic topic : rows.topics()) {
            if (!namesakes.contains(topic.tenant())) {
                topic.numbers()
                        .filter(number -> number >= catalog.nextTopicNumber() || catalog.isForgotten(number))
                        .forEach(number ->
                                owners.put(number, new ForgottenTopics.Owner(number, topic.number(), topic.tenant())));
            }
        }
    }

    /** Whether an earlier tenant of its name comes back. The operator will delete that again, and mean nothing of this one's. */
    private boolean isNamesake(Tenant theirs) {
        String name = theirs.name();
        return !theirs.id().owns(catalog.tenants().idOf(name).value())
                && (catalog.tenants().named(name) != null
                        || !catalog.topicsOf(name).isEmpty());
    }

    private void takeFrom(Topic theirs) {
        if (!(catalog.topic(theirs.id()) instanceof Topic committed)) {
            return;
        }
        Topic ours = topics.getOrDefault(committed.number(), committed);
        Map<String, String> settings = new HashMap<>(ours.settings());
        if (keepsMore(theirs.retentionMillis(), ours.retentionMillis())) {
            settings.put(Topic.RETENTION_MS, Long.toString(theirs.retentionMillis()));
        }
        if (keepsMore(theirs.retentionBytes(), ours.retentionBytes())) {
            settings.put(Topic.RETENTION_BYTES, Long.toString(theirs.retentionBytes()));
        }
        long retentionMillis = ours.withSettings(settings).retentionMillis();
        settings.putAll(ours.cleanup().changesToKeepAllOf(theirs.cleanup(), retentionMillis));
        settings.putAll(SqsSettings.changesToBeAsSafe(ours.settings(), theirs.settings()));
        Topic safer = ours.withSettings(settings);
        if (!settings.equals(ours.settings())) {
            LOG.warn("Topic {} also keeps what it kept in the lost metadata, so its settings are {}", ours, settings);
            topics.put(ours.number(), safer);
        }
        if (theirs.writers().outranks(ours.writers())) {
            topics.put(ours.number(), safer.withWriters(theirs.writers()));
        }
    }

    private static boolean keepsMore(long limit, long than) {
        return than >= 0 && (limit < 0 || limit > than);
    }

    private void takeFrom(Tenant theirs) {
        String name = theirs.name();
        Tenant ours = tenants.getOrDefault(name, catalog.tenants().named(name));
        if (ours == null ? !tookTheNameAsWeKnowIt(theirs) : ours.deleted()) {
            return;
        }
        if (ours != null && latestOwners.containsKey(name) && !ours.id().equals(theirs.id())) {
            return;
        }
        // A forgotten tenant keeps its id, which its bill and its groups' offsets are stamped with.
        Tenant safer = ours != null ? ours : theirs.bare();
        for (var login : safer.logins()) {
            if (!theirs.logins().contains(login)) {
                LOG.warn("Login {} stays revoked, since the lost metadata had revoked or changed it", login);
                safer = safer.without(login.name());
            }
        }
        if (!theirs.deleted()) {
            safer = withLongerCap(safer, theirs).withSuspension(safer.suspended() || theirs.suspended());
        }
        safer = safer.rememberingRolesIn(ours == null ? safer : ours).rememberingRolesIn(theirs);
        if (!safer.equals(ours)) {
            tenants.put(name, safer);
        }
    }

    private boolean tookTheNameAsWeKnowIt(Tenant theirs) {
        return !theirs.deleted()
                && !theirs.name().equals(Tenant.DEFAULTS)
                && theirs.id().owns(catalog.tenants().idOf(theirs.name()).value());
    }

    private Tenant withLongerCap(Tenant ours, Tenant theirs) {
        Tenant defaults =
                tenants.getOrDefault(Tenant.DEFAULTS, catalog.tenants().named(Tenant.DEFAULTS));
        long fallback = defaults == null || ours.name().equals(Tenant.DEFAULTS)
                ? Quota.UNLIMITED
                : capOf(defaults, Quota.UNLIMITED);
        if (capOf(theirs, fallback) <= capOf(ours, fallback)) {
            return ours;
        }
        Map<Quota, Long> quotas = new HashMap<>(ours.quotas());
        quotas.compute(Quota.RETENTION_MS, (cap, _) -> theirs.quotas().get(cap));
        return ours.withQuotas(quotas);
    }

    private static long capOf(Tenant tenant, long fallback) {
        return tenant.quotas().getOrDefault(Quota.RETENTION_MS, fallback);
    }

    /** Also lets go of the rows that have been committed. */
    List<Change> left() {
        tenants.values().removeIf(row -> row.equals(catalog.tenants().row(row.name())));
        topics.values()
                .removeIf(row -> !(catalog.topic(row.number()) instanceof Topic committed)
                        || (committed.settings().equals(row.settings())
                                && !row.writers().outranks(committed.writers())));
        acls.values()
                .removeIf(row -> row.acls()
                        .equals(catalog.tenants()
                                .acls(row.tenant(), row.tenantId())
                                .acls()));
        owners.values().removeIf(catalog.forgotten()::knows);
        groups.values().removeIf(row -> row.equals(catalog.groups().of(row.group())));
        List<Change> changes = new ArrayList<>();
        tenants.values().forEach(row -> changes.add(new Change.PutTenant(row)));
        acls.values().forEach(row -> changes.add(new Change.PutAcls(row)));
        topics.values().forEach(row -> changes.add(new Change.PutTopic(row)));
        groups.values().forEach(row -> changes.add(new Change.PutGroupSettings(row)));
        owners.values().forEach(row -> changes.add(new Change.PutForgotten(row)));
        return changes;
    }
}
