package quire.kafka.acl;

import static org.assertj.core.api.Assertions.assertThat;

import java.net.InetAddress;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.acl.AccessControlEntry;
import org.apache.kafka.common.acl.AclBinding;
import org.apache.kafka.common.acl.AclOperation;
import org.apache.kafka.common.acl.AclPermissionType;
import org.apache.kafka.common.message.CreateAclsRequestData.AclCreation;
import org.apache.kafka.common.metrics.Metrics;
import org.apache.kafka.common.metrics.internals.PluginMetricsImpl;
import org.apache.kafka.common.network.ClientInformation;
import org.apache.kafka.common.network.ListenerName;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.requests.CreateAclsRequest;
import org.apache.kafka.common.requests.RequestContext;
import org.apache.kafka.common.requests.RequestHeader;
import org.apache.kafka.common.resource.PatternType;
import org.apache.kafka.common.resource.Resource;
import org.apache.kafka.common.resource.ResourcePattern;
import org.apache.kafka.common.resource.ResourceType;
import org.apache.kafka.common.security.auth.KafkaPrincipal;
import org.apache.kafka.common.security.auth.SecurityProtocol;
import org.apache.kafka.metadata.authorizer.StandardAcl;
import org.apache.kafka.metadata.authorizer.StandardAuthorizer;
import org.apache.kafka.server.authorizer.Action;
import org.apache.kafka.server.authorizer.AuthorizationResult;
import org.junit.jupiter.api.Test;
import quire.model.metadata.Acl;
import quire.model.metadata.Login;
import quire.model.metadata.TenantAcls;

/** Kafka's own authorizer gets the same random ACLs, with short names, and must give the same answers. */
class StandardAuthorizerAgreementTest {
    private static final int SEEDS = 150;
    private static final int QUESTIONS = 300;
    private static final List<String> LOGINS = List.of("acme.a", "acme.b", "*");
    private static final List<String> ADDRESSES = List.of("10.0.0.1", "10.0.1.1", "2001:db8:0:0:0:0:0:1");
    private static final List<String> HOSTS =
            List.of("*", "*", "*", "10.0.0.1", "2001:db8:0:0:0:0:0:1", "10.0.0.0/24", "2001:db8::/32");
    private static final List<ResourceType> TYPES = List.of(
            ResourceType.TOPIC,
            ResourceType.TOPIC,
            ResourceType.GROUP,
            ResourceType.TRANSACTIONAL_ID,
            ResourceType.CLUSTER);
    private static final List<AclOperation> ASKED = Stream.of(AclOperation.values())
            .filter(operation -> operation.code() > AclOperation.ALL.code())
            .toList();

    @Test
    void everyDecisionIsKafkas() throws Exception {
        int allowed = 0;
        for (int seed = 1; seed <= SEEDS; seed++) {
            allowed += compare(seed);
        }

        assertThat(allowed).as("both answers are common").isBetween(SEEDS * QUESTIONS / 10, SEEDS * QUESTIONS * 9 / 10);
    }

    private static int compare(int seed) throws Exception {
        Random random = new Random(seed);
        // Kafka's answer about "any topic" overlooks ranges of hosts, so it is compared only where there are none.
        boolean hasRanges = seed % 2 == 0;
        List<AclBinding> bindings = Stream.generate(() -> binding(random, hasRanges))
                .limit(1 + random.nextInt(TenantAcls.MAX_ACLS / (1 + seed % 5)))
                .distinct()
                .toList();
        var words = AclBindings.of(new Login("acme", "", true));
        var row = new TenantAcls(
                "acme",
                1,
                bindings.stream()
                        .map(CreateAclsRequest::aclCreation)
                        .map(asked -> stored(asked, words))
                        .toList());
        assertThat(row.acls().stream().map(words::bindingOf)).containsExactlyElementsOf(bindings);
        int allowed = 0;
        try (var kafka = new StandardAuthorizer();
                var metrics = new Metrics()) {
            kafka.configure(Map.of());
            kafka.withPluginMetrics(new PluginMetricsImpl(metrics, Map.of()));
            bindings.forEach(each -> kafka.addAcl(Uuid.randomUuid(), StandardAcl.fromAclBinding(each)));
            kafka.completeInitialLoad();
            for (int caller = 0; caller < 3; caller++) {
                String login = LOGINS.get(random.nextInt(2));
                InetAddress from = InetAddress.ofLiteral(pick(random, ADDRESSES));
                var rights = new LoginRights(row, login, from);
                for (int i = 0; i < QUESTIONS / 3; i++) {
                    ResourceType type = pick(random, TYPES);
                    String name = name(random, type);
                    AclOperation operation = pick(random, ASKED);
                    var action = new Action(
                            operation, new ResourcePattern(type, name, PatternType.LITERAL), 1, false, false);
                    boolean expected = kafka.authorize(context(login, from), List.of(action))
                                    .getFirst()
                            == AuthorizationResult.ALLOWED;

                    assertThat(rights.allow(operation, type, type == ResourceType.CLUSTER ? name : "acme." + name))
                            .as("seed %d: %s from %s, %s", seed, login, from, action)
                            .isEqualTo(expected);
                    allowed += expected ? 1 : 0;
                }
                if (!hasRanges) {
                    assertThat(rights.allowSomeWrite())
                            .as("seed %d: %s from %s writes to some topic", seed, login, from)
                            .isEqualTo(kafka.authorizeByResourceType(
                                            context(login, from), AclOperation.WRITE, ResourceType.TOPIC)
                                    == AuthorizationResult.ALLOWED);
                }
            }
        }
        return allowed;
    }

    /** A denial of a topic with a star is refused, but may be stored from an earlier release. So it is worded as a group's. */
    private static Acl stored(AclCreation asked, AclBindings words) {
        byte type = asked.resourceType();
        if (type != ResourceType.TOPIC.code() || !asked.resourceName().contains("*")) {
            return words.aclOf(asked);
        }
        Acl acl = words.aclOf(asked.setResourceType(ResourceType.GROUP.code()));
        return new Acl(type, acl.name(), acl.isPrefix(), acl.login(), acl.host(), acl.operation(), acl.allows());
    }

    private static AclBinding binding(Random random, boolean hasRanges) {
        ResourceType type = pick(random, TYPES);
        String name = type != ResourceType.CLUSTER && random.nextInt(20) == 0 ? "*" : name(random, type);
        return new AclBinding(
                new ResourcePattern(type, name, random.nextBoolean() ? PatternType.LITERAL : PatternType.PREFIXED),
                new AccessControlEntry(
                        "User:" + pick(random, LOGINS),
                        pick(random, hasRanges ? HOSTS : HOSTS.subList(0, HOSTS.size() - 2)),
                        random.nextInt(6) == 0 ? AclOperation.ALL : pick(random, ASKED),
                        random.nextInt(4) == 0 ? AclPermissionType.DENY : AclPermissionType.ALLOW));
    }

    /** From so few letters that many are prefixes of others. None starts with *, since Kafka's wildcards overlook such a name. */
    private static String name(Random random, ResourceType type) {
        return type == ResourceType.CLUSTER
                ? Resource.CLUSTER_NAME
                : pick(random, List.of("a", "b"))
                        + Stream.generate(() -> pick(random, List.of("a", "a", "b", "b", ".", "*")))
                                .limit(random.nextInt(4))
                                .collect(Collectors.joining());
    }

    private static RequestContext context(String login, InetAddress from) {
        return new RequestContext(
                new RequestHeader(ApiKeys.METADATA, (short) 1, "", 0),
                "",
                from,
                new KafkaPrincipal(KafkaPrincipal.USER_TYPE, login),
                new ListenerName("CLIENT"),
                SecurityProtocol.SASL_SSL,
                ClientInformation.EMPTY,
                false);
    }

    private static <T> T pick(Random random, List<T> choices) {
        return choices.get(random.nextInt(choices.size()));
    }
}
