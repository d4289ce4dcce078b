package quire.kafka.acl;

import java.net.InetAddress;
import java.util.BitSet;
import java.util.function.Predicate;
import org.apache.kafka.common.acl.AclOperation;
import org.apache.kafka.common.resource.ResourceType;
import org.apache.kafka.server.authorizer.internals.CidrUtils;
import quire.model.metadata.Acl;
import quire.model.metadata.TenantAcls;

/** What one version of a tenant's ACLs lets one restricted login do from one address. A denial wins, and silence denies. */
public final class LoginRights {
    private static final AclOperation[] OPERATIONS = AclOperation.values();

    private final boolean dependOnAddress;
    private final TenantAcls row;
    private final AclIndex index;
    private final BitSet[] allowing = new BitSet[OPERATIONS.length];
    private final BitSet[] denying = new BitSet[OPERATIONS.length];

    public LoginRights(TenantAcls row, String login, InetAddress from) {
        this.row = row;
        index = AclIndex.of(row);
        String address = from.getHostAddress();
        Predicate<Acl> isForLogin =
                acl -> acl.login().equals(Acl.ANY) || acl.login().equals(login);
        dependOnAddress =
                row.acls().stream().anyMatch(isForLogin.and(acl -> !acl.host().equals(Acl.ANY)));
        BitSet own = index.select(acl -> isForLogin.test(acl) && isFrom(acl.host(), from, address));
        for (AclOperation operation : OPERATIONS) {
            allowing[operation.ordinal()] =
                    index.select(acl -> acl.allows() && (isFor(acl, operation) || implies(acl, operation)));
            denying[operation.ordinal()] = index.select(acl -> !acl.allows() && isFor(acl, operation));
            allowing[operation.ordinal()].and(own);
            denying[operation.ordinal()].and(own);
        }
    }

    @SuppressWarnings("ReferenceEquality")
    public boolean areBy(TenantAcls current) {
        return row == current;
    }

    public boolean allow(AclOperation operation, ResourceType type, String fullName) {
        BitSet about = index.about(type, fullName);
        return about.intersects(allowing[operation.ordinal()]) && !about.intersects(denying[operation.ordinal()]);
    }

    /** Whether there can be a topic that it may write to. */
    public boolean allowSomeWrite() {
        int write = AclOperation.WRITE.ordinal();
        return allowing[write].stream()
                .mapToObj(index.acls::get)
                .anyMatch(acl -> acl.resourceType() == ResourceType.TOPIC.code()
                        && !index.enclosing(acl).intersects(denying[write]));
    }

    /** An IPv6 address can be written in several ways. */
    /** Whether the same login could have other rights from another address. */
    public boolean dependOnAddress() {
        return dependOnAddress;
    }

    private static boolean isFrom(String host, InetAddress from, String address) {
        return host.equals(Acl.ANY)
                || (host.contains("/")
                        ? CidrUtils.isInRange(address, host)
                        : InetAddress.ofLiteral(host).equals(from));
    }

    private static boolean isFor(Acl acl, AclOperation operation) {
        return acl.operation() == AclOperation.ALL.code() || acl.operation() == operation.code();
    }

    private static boolean implies(Acl acl, AclOperation operation) {
        return switch (AclOperation.fromCode((byte) acl.operation())) {
            case READ, WRITE, DELETE, ALTER -> operation == AclOperation.DESCRIBE;
            case ALTER_CONFIGS -> operation == AclOperation.DESCRIBE_CONFIGS;
            default -> false;
        };
    }
}
