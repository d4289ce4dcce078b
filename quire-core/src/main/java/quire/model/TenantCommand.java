package quire.model;

import java.util.Map;

/** The {@link AdminCommand}s about tenants. */
public sealed interface TenantCommand extends AdminCommand {
    int FIRST_TAG = 32;

    /** @param salt random; becomes the tenant's id */
    record Create(Tenant tenant, long salt) implements TenantCommand {}

    /**
     * The tenant's groups go with it.
     *
     * @param withTopics without it, a tenant that has topics is kept, so that no later namesake inherits them
     */
    record Delete(String tenant, boolean withTopics) implements TenantCommand {}

    /** Adds a login, or replaces the one of that name. */
    record PutLogin(Login login) implements TenantCommand {}

    record Revoke(String login) implements TenantCommand {}

    /** @param limits a negative one returns that quota to its default */
    record SetQuotas(String tenant, Map<Quota, Long> limits) implements TenantCommand {}

    record SetSuspended(String tenant, boolean suspended) implements TenantCommand {}

    static void write(TenantCommand command, ByteWriter out) {
        switch (command) {
            case Create c -> c.tenant().write(out.int8(FIRST_TAG).int64(c.salt()));
            case Delete c -> out.int8(FIRST_TAG + 1).string(c.tenant()).bool(c.withTopics());
            case PutLogin c -> c.login().write(out.int8(FIRST_TAG + 2));
            case SetSuspended c -> out.int8(FIRST_TAG + 5).string(c.tenant()).bool(c.suspended());
            case Revoke c -> out.int8(FIRST_TAG + 3).string(c.login());
            case SetQuotas c -> Quota.write(c.limits(), out.int8(FIRST_TAG + 4).string(c.tenant()));
        }
    }

    static TenantCommand read(int tag, ByteReader in) {
        return switch (tag - FIRST_TAG) {
            case 0 -> {
                long salt = in.int64();
                yield new Create(Tenant.read(in), salt);
            }
            case 1 -> new Delete(in.string(), in.bool());
            case 2 -> new PutLogin(Login.read(in));
            case 3 -> new Revoke(in.string());
            case 4 -> new SetQuotas(in.string(), Quota.read(in));
            case 5 -> new SetSuspended(in.string(), in.bool());
            default -> throw new MalformedException("unknown kind of admin command " + tag);
        };
    }
}
