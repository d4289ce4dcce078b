package quire.model;

import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A tenant's row in the catalog. Topics don't need one: it is there for logins and quotas.
 *
 * @param quotas only those that were set explicitly
 */
public record Tenant(String name, List<Login> logins, Map<Quota, Long> quotas) {
    /** Names the row that holds the quotas of tenants that have none of their own. */
    public static final String DEFAULTS = "*";

    /** Operators log in under this name, so no tenant may have it. */
    public static final String OPERATOR = "operator";

    public Tenant {
        logins = List.copyOf(logins);
        quotas = Map.copyOf(quotas);
    }

    public static boolean isLegalName(String name) {
        return Login.isLegalName(name) && name.indexOf('.') < 0 && !name.equals(OPERATOR);
    }

    public @Nullable Login login(String loginName) {
        return logins.stream()
                .filter(login -> login.name().equals(loginName))
                .findFirst()
                .orElse(null);
    }

    public Tenant without(String loginName) {
        return new Tenant(
                name,
                logins.stream().filter(login -> !login.name().equals(loginName)).toList(),
                quotas);
    }

    public Tenant with(Login login) {
        return new Tenant(
                name,
                Stream.concat(without(login.name()).logins.stream(), Stream.of(login))
                        .toList(),
                quotas);
    }

    public void write(ByteWriter out) {
        Quota.write(quotas, out.string(name).list(logins, Login::write));
    }

    public static Tenant read(ByteReader in) {
        return new Tenant(in.string(), in.list(Login::read), Quota.read(in));
    }
}
