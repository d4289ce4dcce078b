package quire.kafka.acl;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.net.InetAddress;
import java.util.EnumSet;
import java.util.Set;
import java.util.regex.Pattern;
import org.apache.kafka.common.acl.AccessControlEntry;
import org.apache.kafka.common.acl.AclBinding;
import org.apache.kafka.common.acl.AclOperation;
import org.apache.kafka.common.acl.AclPermissionType;
import org.apache.kafka.common.internals.Topic;
import org.apache.kafka.common.message.CreateAclsRequestData;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.resource.PatternType;
import org.apache.kafka.common.resource.Resource;
import org.apache.kafka.common.resource.ResourcePattern;
import org.apache.kafka.common.resource.ResourceType;
import org.apache.kafka.common.security.auth.KafkaPrincipal;
import org.apache.kafka.server.authorizer.internals.CidrUtils;
import quire.kafka.names.Namespace;
import quire.model.metadata.Acl;
import quire.model.metadata.Login;

/**
 * Turns ACLs as one login words them into ACLs as they are stored, and back. One that could never match is refused, since a
 * denial that silently does nothing is a hole.
 *
 * @param leftOut what this login says before a name, and isn't stored
 */
public record AclBindings(String tenant, Namespace leftOut) {
    private static final String USER = KafkaPrincipal.USER_TYPE + ":";
    private static final int MAX_NAME_BYTES = 255;
    private static final int MAX_HOST_CHARS = 49;
    private static final Pattern TOPIC_CHARACTERS = Pattern.compile(Topic.LEGAL_CHARS + "*");
    private static final Set<ResourceType> TYPES =
            EnumSet.of(ResourceType.TOPIC, ResourceType.GROUP, ResourceType.TRANSACTIONAL_ID, ResourceType.CLUSTER);

    public static AclBindings of(Login login) {
        return new AclBindings(
                login.tenant(), login.shortNames() ? Namespace.FULL : Namespace.shortNamesOf(login.tenant()));
    }

    public AclBinding bindingOf(Acl acl) {
        ResourceType type = ResourceType.fromCode((byte) acl.resourceType());
        String name =
                type == ResourceType.CLUSTER || AclIndex.isWildcard(acl) ? acl.name() : leftOut.toFull(acl.name());
        return new AclBinding(
                new ResourcePattern(type, name, acl.isPrefix() ? PatternType.PREFIXED : PatternType.LITERAL),
                new AccessControlEntry(
                        USER + acl.login(),
                        acl.host(),
                        AclOperation.fromCode((byte) acl.operation()),
                        acl.allows() ? AclPermissionType.ALLOW : AclPermissionType.DENY));
    }

    /** @throws org.apache.kafka.common.errors.InvalidRequestException with words for the client */
    public Acl aclOf(CreateAclsRequestData.AclCreation asked) {
        ResourceType type = ResourceType.fromCode(asked.resourceType());
        PatternType pattern = PatternType.fromCode(asked.resourcePatternType());
        AclOperation operation = AclOperation.fromCode(asked.operation());
        AclPermissionType permission = AclPermissionType.fromCode(asked.permissionType());
        require(TYPES.contains(type), "An ACL is about a topic, a group, a transactional id or the cluster.");
        require(pattern.isSpecific(), "An ACL's pattern is literal or prefixed.");
        require(!operation.isUnknown() && operation != AclOperation.ANY, "An ACL names one operation, or All.");
        require(
                permission == AclPermissionType.ALLOW || permission == AclPermissionType.DENY,
                "An ACL allows or denies.");
        require(isHost(asked.host()), "An ACL's host is an IP address, a range such as 10.0.0.0/8, or *.");
        boolean isPrefix = pattern == PatternType.PREFIXED;
        String name = storedName(type, asked.resourceName(), isPrefix);
        // A grant that matches nothing soon shows itself, and Kafka takes it.
        require(
                type != ResourceType.TOPIC
                        || permission == AclPermissionType.ALLOW
                        || (!isPrefix && name.equals(Acl.ANY))
                        || TOPIC_CHARACTERS.matcher(name).matches(),
                "A topic's name has only letters, digits, '.', '_' and '-'. A * stands only alone, so use a prefixed ACL without one.");
        return new Acl(
                type.code(),
                name,
                isPrefix,
                loginOf(asked.principal()),
                asked.host(),
                operation.code(),
                permission == AclPermissionType.ALLOW);
    }

    private String storedName(ResourceType type, String name, boolean isPrefix) {
        if (type == ResourceType.CLUSTER) {
            require(name.equals(Resource.CLUSTER_NAME), "The cluster's name is " + Resource.CLUSTER_NAME + ".");
            return name;
        }
        require(!name.isEmpty(), "An ACL's resource needs a name.");
        if (!isPrefix && name.equals(Acl.ANY)) {
            return name;
        }
        require(leftOut.contains(name), "With this login, your names begin with " + leftOut.prefix());
        String stored = leftOut.toShort(name);
        require(isPrefix || !stored.equals(Acl.ANY), "A * stands only alone. Use a prefixed ACL.");
        require(
                stored.getBytes(UTF_8).length <= MAX_NAME_BYTES,
                "An ACL's name can have " + MAX_NAME_BYTES + " bytes.");
        return stored;
    }

    private String loginOf(String principal) {
        String login = principal.startsWith(USER) ? principal.substring(USER.length()) : "";
        require(
                login.equals(Acl.ANY)
                        || (Login.isLegalName(login) && Login.tenantOf(login).equals(tenant)),
                "An ACL's principal is User:* or User:LOGIN. " + Login.namingRule(tenant));
        return login;
    }

    private static boolean isHost(String host) {
        if (host.equals(Acl.ANY) || host.length() > MAX_HOST_CHARS || host.contains("%")) {
            return host.equals(Acl.ANY);
        }
        try {
            if (host.contains("/")) {
                // Kafka's class would ask the name service about anything else with a colon, and on an event loop.
                var _ = InetAddress.ofLiteral(host.substring(0, host.indexOf('/')));
                CidrUtils.validate(host);
                return true;
            }
            // Java would also take 10.1 for 10.0.0.1.
            return InetAddress.ofLiteral(host).getHostAddress().equals(host) || host.contains(":");
        } catch (IllegalArgumentException _) {
            return false;
        }
    }

    private static void require(boolean holds, String rule) {
        if (!holds) {
            throw Errors.INVALID_REQUEST.exception(rule);
        }
    }
}
