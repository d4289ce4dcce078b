package quire.model.metadata;

import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import quire.model.codec.ByteReader;
import quire.model.codec.ByteWriter;
import quire.model.codec.Since;

/**
 * A tenant's row in the catalog. Topics don't need one: it is there for logins and quotas.
 *
 * @param hasHadLogin stays true when the last login is revoked
 * @param quotas only those that were set explicitly
 * @param suspended whether its logins and all writes to its topics are refused
 * @param deleted the row is kept only for its id, so that the next tenant of this name adopts nothing of the last
 * @param formerId the id that the last tenant had, until the name is given to another, so that its last bill has nothing of those before it
 * @param formerRestricted the names of the latest restricted logins that it has lost, so that none returns as an owner
 * @param remembersFromItsStart false if it may have lost restricted logins before their names were kept
 */
public record Tenant(
        String name,
        TenantId id,
        List<Login> logins,
        boolean hasHadLogin,
        Map<Quota, Long> quotas,
        boolean suspended,
        boolean deleted,
        TenantId formerId,
        @Since(2) List<String> formerRestricted,
        @Since(2) boolean remembersFromItsStart) {
    /** Names the row that holds the quotas of tenants that have none of their own. */
    public static final String DEFAULTS = "*";

    /** Operators log in under this name, so no tenant may have it. */
    public static final String OPERATOR = "operator";

    public static final int MAX_LOGINS = 16;

    private static final int MAX_FORMER_LOGINS = 32;

    public Tenant {
        logins = List.copyOf(logins);
        hasHadLogin |= !logins.isEmpty();
        quotas = Map.copyOf(quotas);
        formerRestricted = List.copyOf(formerRestricted);
    }

    public Tenant(
            String name,
            TenantId id,
            List<Login> logins,
            boolean hasHadLogin,
            Map<Quota, Long> quotas,
            boolean suspended,
            boolean deleted) {
        this(name, id, logins, hasHadLogin, quotas, suspended, deleted, TenantId.FIRST, List.of(), false);
    }

    /** As it is asked for. The controller gives it its id. */
    public Tenant(String name, List<Login> logins, Map<Quota, Long> quotas) {
        this(name, TenantId.FIRST, logins, false, quotas, false, false);
    }

    /** Stands for a name that has no row. */
    public static Tenant unlisted(String name) {
        return new Tenant(name, List.of(), Map.of());
    }

    /** What is left of it. A name can be deleted again, since a client that lingers can make new topics under it. */
    public Tenant afterDeletion() {
        return new Tenant(
                name,
                id.afterDeletion(),
                List.of(),
                false,
                Map.of(),
                false,
                true,
                hasLastBill() ? formerId : id,
                List.of(),
                false);
    }

    /** A row for whoever uses the name after its deletion. It takes a login or a quota to make that another tenant. */
    public Tenant revived() {
        // In a live row, FIRST means that there is no last bill. This id owns the same stamp.
        TenantId former = deleted && formerId.equals(TenantId.FIRST) ? new TenantId(0, TenantId.NONE) : formerId;
        return new Tenant(
                name,
                id,
                logins,
                hasHadLogin,
                quotas,
                suspended,
                false,
                former,
                formerRestricted,
                remembersFromItsStart);
    }

    /** Only what says whose its bills and offsets are. */
    public Tenant bare() {
        return new Tenant(name, id, List.of(), false, Map.of(), false, deleted, formerId, List.of(), false);
    }

    private boolean hasLastBill() {
        return deleted || !formerId.equals(TenantId.FIRST);
    }

    /** Each deletion raises the id by one. */
    boolean billsFor(long stamp) {
        return id.owns(stamp)
                || (hasLastBill() && (formerId.owns(stamp) || (formerId.value() < stamp && stamp < id.value())));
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
        return withLogins(
                logins.stream().filter(login -> !login.name().equals(loginName)).toList());
    }

    public Tenant with(Login login) {
        return withLogins(Stream.concat(without(login.name()).logins.stream(), Stream.of(login))
                .toList());
    }

    private Tenant withLogins(List<Login> newLogins) {
        return new Tenant(
                name,
                id,
                newLogins,
                hasHadLogin,
                quotas,
                suspended,
                deleted,
                TenantId.FIRST,
                formerRestricted,
                remembersFromItsStart);
    }

    /** Remembers the restricted logins that another row of this tenant has or had, and this one lacks. */
    public Tenant rememberingRolesIn(Tenant other) {
        Stream<String> lost =
                other.logins.stream().filter(Login::restricted).map(Login::name).filter(each -> login(each) == null);
        List<String> names = Stream.of(formerRestricted.stream(), other.formerRestricted.stream(), lost)
                .flatMap(some -> some)
                .distinct()
                .toList();
        List<String> latest = names.subList(Math.max(0, names.size() - MAX_FORMER_LOGINS), names.size());
        return new Tenant(
                name, id, logins, hasHadLogin, quotas, suspended, deleted, formerId, latest, remembersFromItsStart);
    }

    /** For a tenant that is being created. */
    public Tenant rememberingFromNow() {
        return new Tenant(name, id, logins, hasHadLogin, quotas, suspended, deleted, formerId, formerRestricted, true);
    }

    public boolean mayHaveForgottenRoles() {
        return !remembersFromItsStart || formerRestricted.size() >= MAX_FORMER_LOGINS;
    }

    public Tenant withQuotas(Map<Quota, Long> newQuotas) {
        return new Tenant(
                name,
                id,
                logins,
                hasHadLogin,
                newQuotas,
                suspended,
                deleted,
                TenantId.FIRST,
                formerRestricted,
                remembersFromItsStart);
    }

    public Tenant withSuspension(boolean isSuspended) {
        return new Tenant(
                name,
                id,
                logins,
                hasHadLogin,
                quotas,
                isSuspended,
                deleted,
                formerId,
                formerRestricted,
                remembersFromItsStart);
    }

    public Tenant withId(TenantId newId) {
        return new Tenant(
                name,
                newId,
                logins,
                hasHadLogin,
                quotas,
                suspended,
                deleted,
                formerId,
                formerRestricted,
                remembersFromItsStart);
    }

    public void write(ByteWriter out) {
        out.string(name)
                .struct(id, TenantId::write)
                .structs(logins, Login::write)
                .bool(hasHadLogin)
                .structs(new TreeMap<>(quotas).entrySet(), Quota::write)
                .bool(suspended)
                .bool(deleted);
        // Many rows have none, and a missing field reads as just that.
        boolean hasRoles = remembersFromItsStart || !formerRestricted.isEmpty();
        if (!formerId.equals(TenantId.FIRST) || hasRoles) {
            out.struct(formerId, TenantId::write);
        }
        if (hasRoles) {
            out.list(formerRestricted, (login, o) -> o.string(login)).bool(remembersFromItsStart);
        }
    }

    public static Tenant read(ByteReader in) {
        return new Tenant(
                in.string(),
                in.struct(TenantId::read),
                in.structs(Login::read),
                in.bool(),
                Quota.readKnown(in),
                in.bool(),
                in.bool(),
                in.struct(TenantId::read),
                in.list(ByteReader::string),
                in.bool());
    }
}
