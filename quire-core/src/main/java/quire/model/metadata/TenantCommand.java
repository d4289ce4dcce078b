package quire.model.metadata;

import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import quire.model.codec.Since;

/** The {@link AdminCommand}s about tenants. */
public sealed interface TenantCommand extends AdminCommand {
    /**
     * @param salt random; becomes the tenant's id
     * @param onlyIfUnused whether to refuse a name that has topics, which the tenant could then read
     */
    record Create(Tenant tenant, long salt, boolean onlyIfUnused) implements TenantCommand {
        /** It adopts any topics that bear its name. */
        public Create(Tenant tenant, long salt) {
            this(tenant, salt, false);
        }

        /** For the audit log: only what the operator chose. */
        @Override
        public String toString() {
            return "Create[tenant=" + tenant.name() + ", logins=" + tenant.logins() + ", quotas="
                    + new TreeMap<>(tenant.quotas()) + "]";
        }
    }

    /**
     * The tenant's groups go with it.
     *
     * @param withTopics without it, a tenant that has topics is kept, so that no later namesake inherits them
     */
    record Delete(String tenant, boolean withTopics) implements TenantCommand {}

    /**
     * Adds a login, or replaces the one of that name. A restricted one stays restricted.
     *
     * @param isNew the operator's word that no login has had the name, for a tenant whose row can't tell
     */
    record PutLogin(Login login, @Since(2) boolean isNew) implements TenantCommand {
        public PutLogin(Login login) {
            this(login, false);
        }
    }

    record Revoke(String login) implements TenantCommand {}

    /** @param limits a negative one returns that quota to its default */
    record SetQuotas(String tenant, Map<Quota, Long> limits) implements TenantCommand {}

    record SetSuspended(String tenant, boolean suspended) implements TenantCommand {}

    /** What a tenant asks for itself. It is refused if the login that asks has been revoked or changed meanwhile. */
    sealed interface SelfService extends TenantCommand {
        Login asker();
    }

    /**
     * A login that this adds is restricted, and has the asker's style of names. One that it changes keeps its own.
     *
     * @param before the verifier that the login must have now, or empty if there must be no such login
     * @param after empty to remove the login
     */
    record SetVerifier(Login asker, String login, String before, String after) implements SelfService {
        /** Without the verifiers, as in {@link Login#toString}. */
        @Override
        public String toString() {
            return "SetVerifier[asker=" + asker + ", login=" + login + "]";
        }
    }

    /** All or nothing. Adding an ACL that is there, or removing one that isn't, changes nothing. */
    record ChangeAcls(Login asker, List<Acl> added, List<Acl> removed) implements SelfService {}
}
