package quire.kafka;

import static org.apache.kafka.common.acl.AclOperation.ALTER;
import static org.apache.kafka.common.acl.AclOperation.READ;
import static org.apache.kafka.common.acl.AclOperation.WRITE;
import static org.apache.kafka.common.resource.ResourceType.CLUSTER;
import static org.apache.kafka.common.resource.ResourceType.GROUP;
import static org.apache.kafka.common.resource.ResourceType.TOPIC;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static quire.kafka.Acls.allow;
import static quire.kafka.Acls.grant;
import static quire.kafka.SecureServer.errorsIn;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.AlterConfigOp;
import org.apache.kafka.clients.admin.ConfigEntry;
import org.apache.kafka.clients.admin.ScramCredentialInfo;
import org.apache.kafka.clients.admin.ScramMechanism;
import org.apache.kafka.clients.admin.UserScramCredentialUpsertion;
import org.apache.kafka.common.acl.AccessControlEntryFilter;
import org.apache.kafka.common.acl.AclBinding;
import org.apache.kafka.common.acl.AclBindingFilter;
import org.apache.kafka.common.acl.AclPermissionType;
import org.apache.kafka.common.config.ConfigResource;
import org.apache.kafka.common.errors.ClusterAuthorizationException;
import org.apache.kafka.common.errors.SaslAuthenticationException;
import org.apache.kafka.common.message.AlterUserScramCredentialsRequestData;
import org.apache.kafka.common.message.AlterUserScramCredentialsResponseData;
import org.apache.kafka.common.message.DeleteAclsRequestData;
import org.apache.kafka.common.message.DeleteAclsResponseData;
import org.apache.kafka.common.message.DescribeClientQuotasRequestData;
import org.apache.kafka.common.message.DescribeClusterRequestData;
import org.apache.kafka.common.message.DescribeUserScramCredentialsRequestData;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.quota.ClientQuotaAlteration;
import org.apache.kafka.common.quota.ClientQuotaEntity;
import org.apache.kafka.common.quota.ClientQuotaFilter;
import org.apache.kafka.common.requests.DeleteAclsRequest;
import org.apache.kafka.common.resource.PatternType;
import org.apache.kafka.common.resource.ResourcePatternFilter;
import org.apache.kafka.common.resource.ResourceType;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import quire.model.metadata.AdminResult;
import quire.model.metadata.Quota;
import quire.model.metadata.Tenant;
import quire.model.metadata.TenantAcls;
import quire.model.metadata.Tenants;
import quire.security.ClientLogin;
import quire.security.Scram;

/** A tenant's owners manage its logins and ACLs, and read its quotas. */
class SelfServiceTest {
    private final SecureServer node = new SecureServer();
    private final Tenants tenants = node.broker.cluster().catalog().tenants();
    private final List<AutoCloseable> clients = new ArrayList<>();
    private final RawClient full = connect("acme");
    private final RawClient brief = connect("acme.short");

    SelfServiceTest() throws IOException {}

    @AfterEach
    void stop() throws Exception {
        for (AutoCloseable client : clients) {
            client.close();
        }
        node.close();
    }

    @Test
    void aNewLoginIsRestrictedHasItsMakersStyleAndWorksWithItsOwnMechanismAndPlain() throws Exception {
        Admin admin = admin("acme.short", SecureServer.PASSWORD, "SCRAM-SHA-256");
        var info = new ScramCredentialInfo(ScramMechanism.SCRAM_SHA_512, 8192);
        admin.alterUserScramCredentials(List.of(new UserScramCredentialUpsertion("acme.shop", info, "pässword")))
                .all()
                .get();
        assertThat(set(full, "acme.old", Scram.SHA_256, "secret")).isEmpty();

        assertThat(tenants.login("acme.shop")).matches(login -> login.restricted() && login.shortNames());
        assertThat(tenants.login("acme.old")).matches(login -> login.restricted() && !login.shortNames());
        assertThat(admin.describeUserScramCredentials().all().get())
                .containsOnlyKeys("acme", "acme.short", "acme.shop", "acme.old")
                .hasEntrySatisfying(
                        "acme.shop", user -> assertThat(user.credentialInfos()).containsExactly(info));
        assertThat(admin("acme.shop", "pässword", "SCRAM-SHA-512")
                        .listTopics()
                        .names()
                        .get())
                .isEmpty();
        assertThat(logsIn("acme.shop", "pässword")).isTrue();
        assertThatThrownBy(() -> admin("acme.shop", "pässword", "SCRAM-SHA-256")
                        .listTopics()
                        .names()
                        .get())
                .hasCauseInstanceOf(SaslAuthenticationException.class);
    }

    @Test
    void aRemovalThatFindsNothingSaysSoOnlyOnceTheLeadersKnow() {
        var everything = new DeleteAclsRequestData()
                .setFilters(List.of(DeleteAclsRequest.deleteAclsFilter(AclBindingFilter.ANY)));
        node.broker.revocationsHeard = AdminResult.unheardBy(List.of(4, 5));

        assertThat(delete(full, "acme.gone", Scram.SHA_256)).containsExactly(Errors.REQUEST_TIMED_OUT);
        assertThat(full.call(everything, DeleteAclsResponseData.class).filterResults())
                .singleElement()
                .matches(result -> result.errorCode() == Errors.REQUEST_TIMED_OUT.code());

        node.broker.revocationsHeard = AdminResult.OK;

        assertThat(delete(full, "acme.gone", Scram.SHA_256)).containsExactly(Errors.RESOURCE_NOT_FOUND);
        assertThat(full.call(everything, DeleteAclsResponseData.class).filterResults())
                .singleElement()
                .matches(result -> result.errorCode() == Errors.NONE.code());
    }

    @Test
    void mechanismsThatWereSetApartAreChangedApartAndTheLoginGoesWithTheLast() {
        set(brief, "acme.shop", Scram.SHA_256, "first");
        set(brief, "acme.shop", Scram.SHA_512, "second");
        assertThat(logsIn("acme.shop", "first")).isTrue();

        assertThat(delete(brief, "acme.shop", Scram.SHA_256)).isEmpty();
        assertThat(delete(brief, "acme.shop", Scram.SHA_256)).containsExactly(Errors.RESOURCE_NOT_FOUND);
        assertThat(logsIn("acme.shop", "second")).isTrue();
        assertThat(delete(brief, "acme.shop", Scram.SHA_512)).isEmpty();
        assertThat(tenants.login("acme.shop")).isNull();
    }

    @Test
    void anOwnerThatChangesItsOwnPasswordIsAnsweredAndTheOldOneWorksInNoMechanism() {
        assertThat(set(full, "acme", Scram.SHA_512, "newer")).isEmpty();

        assertThat(tenants.login("acme")).matches(login -> !login.restricted());
        assertThat(logsIn("acme", "newer")).isTrue();
        assertThat(logsIn("acme", SecureServer.PASSWORD)).isFalse();
        assertThatThrownBy(() -> full.call(new DescribeClusterRequestData(), ApiMessage.class))
                .isInstanceOf(java.io.UncheckedIOException.class);
    }

    /** A connection whose login has gone is otherwise closed within two seconds. */
    @Test
    void anOwnerThatChangesItsOwnPasswordIsAnsweredThoughTheLeadersTakeSecondsToHear() {
        node.broker.leadersHeard = new CompletableFuture<Boolean>().completeOnTimeout(true, 4, TimeUnit.SECONDS);

        assertThat(set(full, "acme", Scram.SHA_512, "newer")).isEmpty();
        assertThat(full.isClosedByServer()).isTrue();
    }

    @Test
    void theLastOwnerStaysAndARestrictedLoginCannotChangeAnOwner() {
        node.addRestricted("acme.deputy", true);
        grant(brief, allow("acme.deputy", ALTER, CLUSTER, "kafka-cluster"));
        assertThat(set(connect("acme.deputy"), "acme", Scram.SHA_256, "mine")).containsExactly(Errors.POLICY_VIOLATION);
        assertThat(delete(full, "acme.short", Scram.SHA_256)).isEmpty();
        assertThat(delete(full, "acme.short", Scram.SHA_512)).isEmpty();
        assertThat(delete(full, "acme", Scram.SHA_512)).isEmpty();

        assertThat(delete(connect("acme"), "acme", Scram.SHA_256)).containsExactly(Errors.POLICY_VIOLATION);
        assertThat(logsIn("acme", SecureServer.PASSWORD)).isTrue();
    }

    @Test
    void loginsAreBoundedAndNamedAfterTheirTenant() {
        for (String name : List.of("shop", "mallory", "mallory.short", "operator.x", "acme.", "acme.a.b", "")) {
            assertThat(set(brief, name, Scram.SHA_256, "secret"))
                    .as(name)
                    .containsExactly(Errors.UNACCEPTABLE_CREDENTIAL);
        }
        IntStream.range(2, Tenant.MAX_LOGINS)
                .forEach(n -> assertThat(set(brief, "acme.n" + n, Scram.SHA_256, "secret"))
                        .isEmpty());

        assertThat(set(brief, "acme.more", Scram.SHA_256, "secret")).containsExactly(Errors.POLICY_VIOLATION);
        assertThat(set(brief, "acme.n2", Scram.SHA_256, "another")).isEmpty();
    }

    @Test
    void aCredentialThatIsWeakCostlyOrMalformedIsRefusedByItself() {
        var good = upsertion("acme.good", Scram.SHA_256, "secret");
        var reply = brief.call(
                new AlterUserScramCredentialsRequestData()
                        .setUpsertions(List.of(
                                good.duplicate().setName("acme.a").setIterations(4095),
                                good.duplicate().setName("acme.b").setIterations(16_385),
                                good.duplicate().setName("acme.c").setSalt(new byte[0]),
                                good.duplicate().setName("acme.d").setSaltedPassword(new byte[0]),
                                good.duplicate().setName("acme.e").setMechanism((byte) 9),
                                good.duplicate().setName("acme.f"),
                                good.duplicate().setName("acme.f"),
                                good)),
                AlterUserScramCredentialsResponseData.class);

        assertThat(reply.results())
                .map(result -> Errors.forCode(result.errorCode()))
                .containsExactly(
                        Errors.UNACCEPTABLE_CREDENTIAL,
                        Errors.UNACCEPTABLE_CREDENTIAL,
                        Errors.UNACCEPTABLE_CREDENTIAL,
                        Errors.UNACCEPTABLE_CREDENTIAL,
                        Errors.UNSUPPORTED_SASL_MECHANISM,
                        Errors.DUPLICATE_RESOURCE,
                        Errors.NONE);
    }

    @Test
    void eachStyleOfLoginSeesTheSameAclsInItsOwnNames() {
        grant(brief, allow("acme.app", READ, TOPIC, "sales"), allow("*", READ, GROUP, "*"));
        grant(full, allow("acme.app", WRITE, TOPIC, "acme.sa..."), allow("acme.app", READ, TOPIC, "acme.sales"));

        assertThat(Acls.list(full, AclBindingFilter.ANY))
                .containsExactlyInAnyOrder(
                        allow("acme.app", READ, TOPIC, "acme.sales"),
                        allow("*", READ, GROUP, "*"),
                        allow("acme.app", WRITE, TOPIC, "acme.sa..."));
        var aboutSales = new AclBindingFilter(
                new ResourcePatternFilter(TOPIC, "sales", PatternType.MATCH), AccessControlEntryFilter.ANY);
        assertThat(Acls.delete(brief, aboutSales))
                .containsExactlyInAnyOrder(
                        allow("acme.app", READ, TOPIC, "sales"), allow("acme.app", WRITE, TOPIC, "sa..."));
        assertThat(Acls.list(brief, AclBindingFilter.ANY)).containsExactly(allow("*", READ, GROUP, "*"));
    }

    @Test
    void anAclThatCouldNeverMatchIsRefusedByItself() {
        AclBinding good = allow("acme.app", READ, TOPIC, "acme.sales");
        List<AclBinding> bad = List.of(
                allow("app", READ, TOPIC, "acme.sales"),
                allow("mallory.app", READ, TOPIC, "acme.sales"),
                allow("acme.app", READ, TOPIC, "sales"),
                allow("acme.app", READ, TOPIC, "acme.*"),
                allow("acme.app", READ, TOPIC, "acme." + "x".repeat(256)),
                allow("acme.app", READ, CLUSTER, "quire"),
                allow("acme.app", READ, ResourceType.DELEGATION_TOKEN, "acme.x"),
                Acls.with(good, "shop.example", AclPermissionType.DENY),
                Acls.with(good, "10.1", AclPermissionType.DENY),
                Acls.with(good, "shop.example/8", AclPermissionType.DENY),
                Acls.with(good, "x:y.invalid/32", AclPermissionType.DENY),
                Acls.with(good, "10.0.0.0/33", AclPermissionType.DENY));

        var results = Acls.create(
                        full, Stream.concat(bad.stream(), Stream.of(good)).toList())
                .results();

        assertThat(results.subList(0, bad.size()))
                .allMatch(result -> result.errorCode() == Errors.INVALID_REQUEST.code());
        assertThat(Acls.list(full, AclBindingFilter.ANY)).containsExactly(good);
    }

    @Test
    void aTenantHasAtMost256Acls() {
        List<AclBinding> most = IntStream.range(0, TenantAcls.MAX_ACLS)
                .mapToObj(n -> allow("*", READ, TOPIC, "t" + n))
                .toList();
        assertThat(errorsIn(Acls.create(brief, most))).isEmpty();

        assertThat(errorsIn(Acls.create(brief, most.subList(0, 1)))).isEmpty();
        assertThat(errorsIn(Acls.create(brief, List.of(allow("*", READ, TOPIC, "more")))))
                .containsExactly(Errors.POLICY_VIOLATION);
        assertThat(Acls.list(brief, AclBindingFilter.ANY)).hasSize(TenantAcls.MAX_ACLS);
    }

    @Test
    void aTenantGetsTheSameAnswersWhetherOrNotAnotherHasTheSameLoginsAndAcls() {
        List<String> first = transcript("acme", brief);
        set(brief, "acme.app", Scram.SHA_256, "secret");
        grant(brief, allow("*", READ, TOPIC, "sales"));
        TenantAcls left = tenants.aclRow("acme");

        assertThat(transcript("mallory", connect("mallory.short"))).isEqualTo(first);
        assertThat(tenants.aclRows()).containsExactly(left);
        assertThat(logsIn("acme.app", "secret")).isTrue();
    }

    private static List<String> transcript(String tenant, RawClient owner) {
        return Stream.of(
                        owner.call(new DescribeUserScramCredentialsRequestData(), ApiMessage.class),
                        Acls.list(owner, AclBindingFilter.ANY),
                        set(owner, tenant + ".app", Scram.SHA_256, "other"),
                        Acls.create(owner, List.of(allow("*", READ, TOPIC, "sales"))),
                        owner.call(new DescribeClientQuotasRequestData(), ApiMessage.class),
                        Acls.delete(owner, AclBindingFilter.ANY),
                        delete(owner, tenant + ".app", Scram.SHA_256))
                .map(reply -> reply.toString().replace(tenant, "TENANT"))
                .toList();
    }

    @Test
    void aTenantReadsItsQuotasAndTheBrokersSettingsAndChangesNeither() throws Exception {
        node.setQuotas("acme", Map.of(Quota.BYTES_IN, 30_000_000L));
        Admin admin = admin("acme.short", SecureServer.PASSWORD, "SCRAM-SHA-256");
        var me = new ClientQuotaEntity(Map.of(ClientQuotaEntity.USER, "acme"));
        var broker = new ConfigResource(ConfigResource.Type.BROKER, "1");

        assertThat(admin.describeClientQuotas(ClientQuotaFilter.all())
                        .entities()
                        .get())
                .containsOnlyKeys(me)
                .hasEntrySatisfying(
                        me,
                        quotas -> assertThat(quotas)
                                .containsEntry("producer_byte_rate", 3e7)
                                .containsEntry("quire.partitions", 4000.0));
        assertThat(admin.describeConfigs(List.of(broker)).all().get())
                .hasEntrySatisfying(
                        broker,
                        config -> assertThat(config.get("message.max.bytes")).isNotNull());
        var raise = new ClientQuotaAlteration(me, List.of(new ClientQuotaAlteration.Op("producer_byte_rate", 1e9)));
        assertThatThrownBy(() -> admin.alterClientQuotas(List.of(raise)).all().get())
                .hasMessageContaining("operators set quotas");
        var change = new AlterConfigOp(new ConfigEntry("message.max.bytes", "1"), AlterConfigOp.OpType.SET);
        assertThatThrownBy(() -> admin.incrementalAlterConfigs(Map.of(broker, List.of(change)))
                        .all()
                        .get())
                .hasCauseInstanceOf(ClusterAuthorizationException.class);
    }

    private RawClient connect(String login) {
        RawClient client = node.connectAs(login);
        clients.add(client);
        return client;
    }

    private Admin admin(String login, String password, String mechanism) {
        Map<String, Object> settings = node.clientSettings(login);
        settings.putAll(new ClientLogin(login, password, null).forJava());
        settings.put("sasl.mechanism", mechanism);
        Admin admin = Admin.create(settings);
        clients.add(admin);
        return admin;
    }

    private boolean logsIn(String login, String password) {
        try (RawClient client = node.connect()) {
            return SecureServer.logIn(client, login, password) == Errors.NONE;
        }
    }

    private static AlterUserScramCredentialsRequestData.ScramCredentialUpsertion upsertion(
            String login, Scram scram, String password) {
        byte[] salt = {1, 2, 3};
        return new AlterUserScramCredentialsRequestData.ScramCredentialUpsertion()
                .setName(login)
                .setMechanism(codeOf(scram))
                .setIterations(4096)
                .setSalt(salt)
                .setSaltedPassword(scram.saltedPassword(password, salt, 4096));
    }

    private static Set<Errors> set(RawClient client, String login, Scram scram, String password) {
        return errorsIn(client.call(
                new AlterUserScramCredentialsRequestData().setUpsertions(List.of(upsertion(login, scram, password))),
                ApiMessage.class));
    }

    private static Set<Errors> delete(RawClient client, String login, Scram scram) {
        var deletion = new AlterUserScramCredentialsRequestData.ScramCredentialDeletion()
                .setName(login)
                .setMechanism(codeOf(scram));
        return errorsIn(client.call(
                new AlterUserScramCredentialsRequestData().setDeletions(List.of(deletion)), ApiMessage.class));
    }

    private static byte codeOf(Scram scram) {
        return ScramMechanism.fromMechanismName(scram.mechanism()).type();
    }
}
