package quire.http.report;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonProperty;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import quire.http.ApiException;
import quire.model.metadata.Catalog;
import quire.model.metadata.Login;
import quire.model.metadata.Quota;
import quire.model.metadata.Tenant;
import quire.model.metadata.Topic;
import quire.security.Verifier;

/**
 * A tenant, as {@code /api/tenant} and {@code /api/tenants} show it.
 *
 * @param fullNameLogins those of the logins that say {@code acme.orders}, and not {@code orders}
 * @param restrictedLogins those that may do only what the tenant's ACLs allow; the others are owners
 * @param quotas those in force, by key; an unlimited one is left out
 */
public record TenantReport(
        String name,
        List<String> logins,
        List<String> fullNameLogins,
        List<String> restrictedLogins,
        int topics,
        long partitions,
        SortedMap<String, Long> quotas,
        boolean suspended) {
    /**
     * What {@code POST /api/tenants} takes a list of.
     *
     * @param verifier for the login of that name, if there is to be one
     * @param password in place of a verifier, for callers that don't make one themselves
     * @param names null for the login's own style if it exists, and otherwise for its tenant's
     */
    public record Wanted(
            String name,
            @Nullable String verifier,

            @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable
            String password,

            @Nullable Names names) {
        public static Wanted withVerifier(String name, Verifier verifier, @Nullable Names names) {
            return new Wanted(name, verifier.encode(), null, names);
        }

        public boolean hasLogin() {
            return verifier != null || password != null;
        }

        @Override
        public String toString() {
            return "Wanted[" + name + "]";
        }
    }

    /** Whether a login says {@code orders} or {@code acme.orders}. */
    public enum Names {
        @JsonProperty("short")
        SHORT,
        @JsonProperty("full")
        FULL
    }

    public static boolean exists(String name, Catalog catalog) {
        return catalog.tenants().named(name) != null
                || !catalog.topicsOf(name).isEmpty()
                || name.equals(Tenant.DEFAULTS);
    }

    public static void requireExisting(String name, Catalog catalog) {
        if (!exists(name, catalog)) {
            throw new ApiException(ApiException.NOT_FOUND, "there is no tenant " + name);
        }
    }

    public static TenantReport of(String name, Catalog catalog) {
        requireExisting(name, catalog);
        Tenant row = catalog.tenants().named(name);
        List<Topic> topics = catalog.topicsOf(name);
        var quotas = new TreeMap<String, Long>();
        for (Quota quota : Quota.values()) {
            boolean builtIn = name.equals(Tenant.DEFAULTS)
                    && (row == null || !row.quotas().containsKey(quota));
            quotas.put(
                    quota.key(), builtIn ? quota.builtIn() : catalog.tenants().limit(name, quota));
        }
        quotas.values().removeIf(limit -> limit == Quota.UNLIMITED);
        List<Login> logins = row == null ? List.of() : row.logins();
        return new TenantReport(
                name,
                logins.stream().map(Login::name).sorted().toList(),
                logins.stream()
                        .filter(login -> !login.shortNames())
                        .map(Login::name)
                        .sorted()
                        .toList(),
                logins.stream()
                        .filter(Login::restricted)
                        .map(Login::name)
                        .sorted()
                        .toList(),
                topics.size(),
                topics.stream().mapToLong(Topic::partitionCount).sum(),
                quotas,
                catalog.tenants().isSuspended(name));
    }
}
