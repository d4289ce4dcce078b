package quire.controller.admin;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;
import quire.controller.commit.PendingCommit;
import quire.model.metadata.Acl;
import quire.model.metadata.AdminCommand;
import quire.model.metadata.AdminResult;
import quire.model.metadata.AdminResult.Code;
import quire.model.metadata.CatalogRoom;
import quire.model.metadata.CatalogWeight;
import quire.model.metadata.Change;
import quire.model.metadata.Login;
import quire.model.metadata.Quota;
import quire.model.metadata.SelfServiceRules;
import quire.model.metadata.Tenant;
import quire.model.metadata.TenantAcls;
import quire.model.metadata.TenantCommand;
import quire.model.metadata.TenantId;
import quire.model.metadata.Tenants;
import quire.model.metadata.Topic;

/** Decides the changes to tenants for one commit. */
final class TenantEditor {

    /** They go in one commit, which this keeps within {@code Quorum.MAX_COMMAND_BYTES}. */
    private static final int MAX_TOPICS_DELETED = 100_000;

    private final Tenants committed;
    private final CatalogEditor topics;
    private final PendingCommit pending;
    private final CatalogRoom heap;
    private final Map<String, Tenant> edited = new HashMap<>();
    private final Map<String, TenantAcls> editedAcls = new HashMap<>();

    TenantEditor(Tenants committed, CatalogEditor topics, PendingCommit pending, CatalogRoom heap) {
        this.committed = committed;
        this.topics = topics;
        this.pending = pending;
        this.heap = heap;
    }

    AdminResult execute(TenantCommand command) {
        return switch (command) {
            case TenantCommand.Create(Tenant tenant, long salt, boolean onlyIfUnused) ->
                create(tenant, salt, onlyIfUnused);
            case TenantCommand.Delete(String name, boolean withTopics) -> delete(name, withTopics);
            case TenantCommand.PutLogin(Login login, boolean isNew) -> putLogin(login, isNew);
            case TenantCommand.Revoke(String login) -> edit(Login.tenantOf(login), tenant -> tenant.without(login));
            case TenantCommand.SelfService own -> serve(own);
            case TenantCommand.SetQuotas(String name, var limits) -> editOrAdopt(name, row -> withLimits(row, limits));
            case TenantCommand.SetSuspended(String name, boolean suspended) ->
                Tenant.isLegalName(name) ? editOrAdopt(name, row -> row.withSuspension(suspended)) : notFound(name);
        };
    }

    /**
     * A node may not have heard of a tenant's deletion, and a request may outlast it. Without this, the topic would belong
     * to no tenant and be under no quota, or would be the next one's.
     */
    AdminResult createTopic(AdminCommand.CreateTopic command, long nextProducerId) {
        return unlessDeleted(command.name(), command.tenantId(), () -> topics.create(command, nextProducerId));
    }

    /** @param subject the topic or group that the tenant with this id asks about */
    AdminResult unlessDeleted(String subject, long tenantId, Supplier<AdminResult> command) {
        String name = Topic.tenantOf(subject);
        return tenantId == TenantId.NONE || tenantId == idOf(name).value()
                ? command.get()
                : AdminResult.refused(Code.NOT_FOUND, "tenant " + name + " has been deleted");
    }

    /**
     * A new password must not make an owner of a restricted login, even if a leak or a loss of metadata has had it revoked.
     * Only the tenant's own name always returns as an owner, so that an operator can always add one.
     */
    private AdminResult putLogin(Login login, boolean isNew) {
        String name = login.name();
        if (!(current(login.tenant()) instanceof Tenant tenant)) {
            return notFound(login.tenant());
        }
        Login present = tenant.login(name);
        boolean wasRestricted = present != null && present.restricted();
        if (present == null && !name.equals(tenant.name())) {
            wasRestricted = tenant.formerRestricted().contains(name) || hasAclFor(name, tenant);
            if (!wasRestricted && !isNew && tenant.mayHaveForgottenRoles() && hasAclFor(Acl.ANY, tenant)) {
                return AdminResult.refused(
                        Code.INVALID,
                        "%s may be a revoked restricted login, which must not return as an owner; have the tenant add it, or rotate %s, or if the name was never used, say --new"
                                .formatted(name, tenant.name()));
            }
        }
        return put(tenant.with(
                new Login(name, login.verifier(), login.shortNames(), login.restricted() || wasRestricted)));
    }

    private boolean hasAclFor(String login, Tenant tenant) {
        return aclsOf(tenant.name()).acls().stream().anyMatch(acl -> acl.login().equals(login));
    }

    private TenantAcls aclsOf(String name) {
        long id = idOf(name).value();
        return editedAcls.get(name) instanceof TenantAcls row && row.tenantId() == id ? row : committed.acls(name, id);
    }

    private AdminResult serve(TenantCommand.SelfService command) {
        String name = command.asker().tenant();
        TenantAcls acls = aclsOf(name);
        SelfServiceRules.Decision decision = SelfServiceRules.decide(command, current(name), acls.acls());
        if (decision.change() instanceof Change.PutTenant(Tenant tenant)) {
            return put(tenant);
        }
        if (decision.change() instanceof Change.PutAcls put && !put.row().acls().equals(acls.acls())) {
            if (!heap.tryTake(CatalogWeight.of(put.row()) - CatalogWeight.of(acls))) {
                return CatalogRoom.FULL;
            }
            editedAcls.put(name, put.row());
            pending.add(put);
        }
        return decision.result();
    }

    private AdminResult create(Tenant tenant, long salt, boolean onlyIfUnused) {
        Tenant existing = current(tenant.name());
        List<Topic> owned = existing == null && onlyIfUnused ? topics.topicsOf(tenant.name()) : List.of();
        if (!owned.isEmpty() && Tenant.isLegalName(tenant.name())) {
            return AdminResult.refused(
                    Code.INVALID,
                    "a tenant %s could read the topics that have this name already, such as %s (%d in all); choose another name, or say --adopt-topics"
                            .formatted(tenant.name(), owned.getFirst().name(), owned.size()));
        }
        if (existing == null) {
            Tenant created = tenant.withId(idOf(tenant.name()).afterCreation(salt));
            return put(created.rememberingFromNow());
        }
        // Verifiers are salted, so only a retry brings the same ones.
        return existing.rememberingFromNow().equals(tenant.withId(existing.id()).rememberingFromNow())
                ? AdminResult.OK
                : AdminResult.refused(Code.ALREADY_EXISTS, "tenant " + tenant.name() + " already exists");
    }

    private AdminResult delete(String name, boolean withTopics) {
        if (!Tenant.isLegalName(name)) {
            return notFound(name);
        }
        List<Topic> owned = topics.topicsOf(name);
        if (!owned.isEmpty() && !withTopics) {
            return AdminResult.refused(
                    Code.INVALID,
                    "tenant " + name + " still has " + owned.size() + " topics; delete them first, or with it");
        }
        if (owned.size() > MAX_TOPICS_DELETED) {
            return AdminResult.refused(
                    Code.INVALID,
                    "at most %d topics can be deleted with a tenant, but %s has %d; delete some first"
                            .formatted(MAX_TOPICS_DELETED, name, owned.size()));
        }
        owned.forEach(topic -> topics.delete(topic.number()));
        if (current(name) != null || !owned.isEmpty() || topics.hasForgottenTopicsOf(name)) {
            edited.put(name, row(name).afterDeletion());
            pending.add(new Change.RemoveTenant(name));
        }
        return AdminResult.OK;
    }

    /** A tenant that so far exists only in its topics' names gets a row. */
    private AdminResult editOrAdopt(String name, UnaryOperator<Tenant> change) {
        Tenant tenant = current(name);
        if (tenant == null
                && !name.equals(Tenant.DEFAULTS)
                && topics.topicsOf(name).isEmpty()) {
            return notFound(name);
        }
        return put(change.apply(row(name).revived()));
    }

    private static Tenant withLimits(Tenant row, Map<Quota, Long> limits) {
        Map<Quota, Long> quotas = new HashMap<>(row.quotas());
        quotas.putAll(limits);
        quotas.values().removeIf(limit -> limit < 0);
        return row.withQuotas(quotas);
    }

    private AdminResult edit(String name, UnaryOperator<Tenant> change) {
        Tenant tenant = current(name);
        return tenant == null ? notFound(name) : put(change.apply(tenant));
    }

    private AdminResult put(Tenant tenant) {
        String name = tenant.name();
        if (!Tenant.isLegalName(name) && !name.equals(Tenant.DEFAULTS)) {
            return AdminResult.refused(
                    Code.INVALID,
                    "a tenant's name is up to 64 letters, digits, _ and -, starts with a letter or digit, and isn't "
                            + Tenant.OPERATOR);
        }
        if (tenant.logins().size() > Tenant.MAX_LOGINS
                || !tenant.logins().stream()
                        .allMatch(login -> Login.isLegalName(login.name())
                                && login.tenant().equals(name))) {
            return AdminResult.refused(
                    Code.INVALID,
                    "%s can have %d logins, named %s or %s.LABEL".formatted(name, Tenant.MAX_LOGINS, name, name));
        }
        Tenant row = current(name) instanceof Tenant before ? tenant.rememberingRolesIn(before) : tenant;
        if (addsLogin(row) && !heap.tryTake(CatalogWeight.of(row) - CatalogWeight.of(current(name)))) {
            return CatalogRoom.FULL;
        }
        edited.put(name, row);
        pending.add(new Change.PutTenant(row));
        return AdminResult.OK;
    }

    /** A new password, a quota or a suspension is never refused for its weight, since it may be what stops a tenant. */
    private boolean addsLogin(Tenant row) {
        return row.logins().size()
                > (current(row.name()) instanceof Tenant before
                        ? before.logins().size()
                        : 0);
    }

    private @Nullable Tenant current(String name) {
        Tenant tenant = edited.getOrDefault(name, committed.named(name));
        return tenant == null || tenant.deleted() ? null : tenant;
    }

    private TenantId idOf(String name) {
        return row(name).id();
    }

    private Tenant row(String name) {
        Tenant tenant = edited.getOrDefault(name, committed.row(name));
        return tenant == null ? Tenant.unlisted(name) : tenant;
    }

    private static AdminResult notFound(String name) {
        return AdminResult.refused(Code.NOT_FOUND, "there is no tenant " + name);
    }
}
