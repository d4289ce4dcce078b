package quire.kafka;

import static org.assertj.core.api.Assertions.assertThat;
import static quire.kafka.SecureServer.errorsIn;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.EnumSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.message.ApiVersionsRequestData;
import org.apache.kafka.common.message.ApiVersionsResponseData;
import org.apache.kafka.common.message.ConsumerGroupHeartbeatRequestData;
import org.apache.kafka.common.message.ConsumerGroupHeartbeatResponseData;
import org.apache.kafka.common.message.DescribeLogDirsRequestData;
import org.apache.kafka.common.message.DescribeTopicPartitionsRequestData;
import org.apache.kafka.common.message.FetchRequestData;
import org.apache.kafka.common.message.FetchResponseData;
import org.apache.kafka.common.message.ListConfigResourcesRequestData;
import org.apache.kafka.common.message.ListGroupsRequestData;
import org.apache.kafka.common.message.MetadataRequestData;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import quire.kafka.Trespasses.Target;
import quire.kafka.cluster.TopicIds;
import quire.model.metadata.Change;
import quire.model.metadata.Tenant;
import quire.model.metadata.TenantAcls;
import quire.model.metadata.Tenants;
import quire.model.metadata.Topic;

/** Mallory has a login of her own, and goes after acme's topic and group. */
class IsolationTest {
    private static final Set<Errors> REFUSALS = EnumSet.of(
            Errors.TOPIC_AUTHORIZATION_FAILED,
            Errors.GROUP_AUTHORIZATION_FAILED,
            Errors.CLUSTER_AUTHORIZATION_FAILED,
            Errors.TRANSACTIONAL_ID_AUTHORIZATION_FAILED,
            Errors.UNKNOWN_TOPIC_ID,
            Errors.ILLEGAL_SASL_STATE);

    /** These name nothing, so there is nothing to refuse; their answers must only leave acme out. */
    private static final Set<ApiKeys> HARMLESS = EnumSet.of(
            ApiKeys.API_VERSIONS,
            ApiKeys.INIT_PRODUCER_ID,
            ApiKeys.DESCRIBE_CLUSTER,
            ApiKeys.LIST_TRANSACTIONS,
            ApiKeys.LIST_GROUPS,
            ApiKeys.LIST_CONFIG_RESOURCES);

    /** These are about her own tenant whatever they name, so his logins and ACLs are simply not there. */
    private static final Set<ApiKeys> ABOUT_HER_OWN = EnumSet.of(
            ApiKeys.CREATE_ACLS,
            ApiKeys.DESCRIBE_ACLS,
            ApiKeys.DELETE_ACLS,
            ApiKeys.DESCRIBE_USER_SCRAM_CREDENTIALS,
            ApiKeys.ALTER_USER_SCRAM_CREDENTIALS,
            ApiKeys.DESCRIBE_CLIENT_QUOTAS);

    private final SecureServer node = new SecureServer();
    private final Topic orders = node.broker.createTopic("acme.orders", 1);
    private final Topic loot = node.broker.createTopic("mallory.loot", 1);
    private final RawClient acme = node.connectAs("acme");
    private final RawClient mallory = node.connectAs("mallory");
    private final Target real = Target.of(orders, "acme.billing").withLogin("acme.short");
    private final Target imagined = new Target("acme.nosuch", new Uuid(7, 999), "acme.nogroup");

    IsolationTest() throws IOException {
        assertThat(Requests.write(acme, "acme.orders", 0, Requests.batch("secret")))
                .isEqualTo(Errors.NONE);
        assertThat(SecureServer.commit(acme, real.group(), orders)).isEmpty();
        assertThat(SecureServer.commit(mallory, "mallory.own", loot)).isEmpty();
    }

    @AfterEach
    void stop() {
        acme.close();
        mallory.close();
        node.close();
    }

    @Test
    void everyVersionOfEveryAdvertisedApiRefusesHerAlikeWhetherOrNotTheTargetExists() {
        assertThat(errorsIn(acme.call(Trespasses.request(ApiKeys.CREATE_ACLS, real, 3), ApiMessage.class)))
                .isEmpty();
        Tenants tenants = node.broker.cluster().catalog().tenants();
        Tenant hisRow = tenants.named("acme");
        TenantAcls hisAcls = tenants.aclRow("acme");
        mallory.send(new ApiVersionsRequestData(), 3);
        for (var api : mallory.receive(ApiVersionsResponseData.class).apiKeys()) {
            ApiKeys key = ApiKeys.forId(api.apiKey());
            for (int version = Math.max(api.minVersion(), key.oldestVersion());
                    version <= api.maxVersion();
                    version++) {
                if (HARMLESS.contains(key)) {
                    ApiMessage answer = ask(key, real, version);
                    assertThat(answer.toString()).doesNotContain("acme");
                } else if (ABOUT_HER_OWN.contains(key)) {
                    assertThat(masked(ask(key, real, version), real))
                            .isEqualTo(masked(ask(key, imagined, version), imagined));
                } else {
                    assertRefusedAlike(key, version, real, imagined);
                }
            }
        }

        assertThat(node.broker.cluster().catalog().topicsOf("acme")).containsExactly(orders);
        assertThat(tenants.named("acme")).isEqualTo(hisRow);
        assertThat(tenants.aclRows()).containsExactly(hisAcls);
        assertThat(Requests.values(acme.call(Requests.fetch(orders, 0), FetchResponseData.class)))
                .containsExactly("secret");
        assertThat(acme.call(Trespasses.request(ApiKeys.OFFSET_FETCH, real, 10), ApiMessage.class)
                        .toString())
                .contains("committedOffset=1");
    }

    @Test
    void herOwnGroupIsNoWayToHisTopic() {
        for (ApiKeys key : List.of(
                ApiKeys.JOIN_GROUP,
                ApiKeys.SYNC_GROUP,
                ApiKeys.CONSUMER_GROUP_HEARTBEAT,
                ApiKeys.OFFSET_COMMIT,
                ApiKeys.OFFSET_FETCH,
                ApiKeys.SHARE_GROUP_HEARTBEAT,
                ApiKeys.SHARE_FETCH,
                ApiKeys.DESCRIBE_SHARE_GROUP_OFFSETS,
                ApiKeys.ALTER_SHARE_GROUP_OFFSETS,
                ApiKeys.DELETE_SHARE_GROUP_OFFSETS,
                ApiKeys.TXN_OFFSET_COMMIT,
                ApiKeys.OFFSET_DELETE)) {
            for (int version = key.oldestVersion(); version <= key.latestVersion(false); version++) {
                assertRefusedAlike(
                        key,
                        version,
                        new Target(real.topic(), real.id(), "mallory.own"),
                        new Target(imagined.topic(), imagined.id(), "mallory.own"));
            }
        }
    }

    @Test
    void herTransactionsReachNeitherHisIdsNorHisTopicsNorHisGroups() {
        for (ApiKeys key : List.of(ApiKeys.FIND_COORDINATOR, ApiKeys.INIT_PRODUCER_ID)) {
            assertThat(errorsInTransaction(key, "acme.payments", 4))
                    .containsExactly(Errors.TRANSACTIONAL_ID_AUTHORIZATION_FAILED);
        }
        assertThat(errorsInTransaction(ApiKeys.ADD_PARTITIONS_TO_TXN, "mallory.own", 3))
                .containsExactly(Errors.TOPIC_AUTHORIZATION_FAILED);
        for (ApiKeys key : List.of(ApiKeys.ADD_OFFSETS_TO_TXN, ApiKeys.TXN_OFFSET_COMMIT)) {
            assertThat(errorsInTransaction(key, "mallory.own", 3)).containsExactly(Errors.GROUP_AUTHORIZATION_FAILED);
        }
    }

    private Collection<Errors> errorsInTransaction(ApiKeys key, String transactionalId, int version) {
        mallory.send(Trespasses.aboutTransaction(key, transactionalId, real), version);
        return errorsIn(mallory.receive(ApiMessage.class));
    }

    /** Shows that the refusals above come of who asks, and not of how. */
    @Test
    void theSameRequestsForHerOwnTopicAndGroupAreNotRefused() {
        mallory.send(new ApiVersionsRequestData(), 3);
        for (var api : mallory.receive(ApiVersionsResponseData.class).apiKeys()) {
            ApiKeys key = ApiKeys.forId(api.apiKey());
            if (!Set.of(
                            ApiKeys.SASL_HANDSHAKE,
                            ApiKeys.SASL_AUTHENTICATE,
                            ApiKeys.DESCRIBE_QUORUM,
                            ApiKeys.UPDATE_FEATURES,
                            ApiKeys.ALTER_CLIENT_QUOTAS)
                    .contains(key)) {
                Target own = Target.of(node.broker.createTopic("mallory." + key, 1), "mallory." + key);
                assertThat(errorsIn(ask(key, own, api.maxVersion())))
                        .as(key.name)
                        .doesNotContainAnyElementsOf(REFUSALS);
            }
        }
    }

    @Test
    void listingsShowHerOnlyHerOwnAndAnOperatorEverything() {
        try (RawClient operator = node.connectAs("operator")) {
            for (ApiMessage all : List.of(
                    new MetadataRequestData().setTopics(null),
                    new DescribeLogDirsRequestData().setTopics(null),
                    new DescribeTopicPartitionsRequestData(),
                    new ListConfigResourcesRequestData(),
                    new ListGroupsRequestData())) {
                TestServer.await(
                        "every shard has loaded",
                        () -> errorsIn(operator.call(all, ApiMessage.class)).isEmpty());
                assertThat(mallory.call(all, ApiMessage.class).toString())
                        .contains("mallory.")
                        .doesNotContain("acme", "__consumer");
                assertThat(operator.call(all, ApiMessage.class).toString()).contains("mallory.", "acme.");
            }
        }
    }

    @Test
    void aPatternMatchesOnlyHerOwnTopics() {
        var heartbeat = new ConsumerGroupHeartbeatRequestData()
                .setGroupId("mallory.own")
                .setMemberId("m")
                .setRebalanceTimeoutMs(10_000)
                .setTopicPartitions(List.of())
                .setSubscribedTopicRegex(".*");
        var assigned = new ArrayList<Uuid>();
        TestServer.await("the pattern is resolved", () -> {
            var reply = mallory.call(heartbeat, ConsumerGroupHeartbeatResponseData.class);
            heartbeat.setMemberEpoch(reply.memberEpoch());
            if (reply.assignment() != null) {
                reply.assignment().topicPartitions().forEach(topic -> assigned.add(topic.topicId()));
            }
            return !assigned.isEmpty();
        });
        assertThat(assigned).containsExactly(TopicIds.of(loot));
    }

    @Test
    void sheCannotInventAProducerId() {
        node.broker.change(new Change.ReserveProducerIds(1000));

        assertThat(Requests.write(mallory, "mallory.loot", 0, from(999))).isEqualTo(Errors.NONE);
        assertThat(Requests.write(mallory, "mallory.loot", 0, from(Long.MAX_VALUE)))
                .isEqualTo(Errors.NOT_ENOUGH_REPLICAS);
    }

    private static MemoryRecords from(long producerId) {
        return MemoryRecords.withIdempotentRecords(Compression.NONE, producerId, (short) 0, 0, Requests.records("x"));
    }

    @Test
    void hisFetchSessionDoesNotExistForHer() {
        int session = acme.call(Requests.fetch(orders, 0).setSessionEpoch(0), FetchResponseData.class)
                .sessionId();
        var next = new FetchRequestData().setSessionId(session).setSessionEpoch(1);

        assertThat(errorsIn(mallory.call(next, ApiMessage.class))).containsExactly(Errors.FETCH_SESSION_ID_NOT_FOUND);
        assertThat(errorsIn(acme.call(next, ApiMessage.class))).isEmpty();
    }

    @Test
    void theDefaultTenantDoesNotOwnTheGroupsTopicThoughItsNameHasNoDot() {
        node.setQuotas("default", Map.of());
        Topic internal = Objects.requireNonNull(node.broker.cluster().catalog().topic(Topic.GROUPS));
        try (RawClient client = node.connectAs("default")) {
            for (int version : List.of(12, 17)) {
                client.send(Trespasses.request(ApiKeys.FETCH, Target.of(internal, ""), version), version);
                assertThat(errorsIn(client.receive(ApiMessage.class)))
                        .isNotEmpty()
                        .isSubsetOf(REFUSALS);
            }
        }
    }

    private void assertRefusedAlike(ApiKeys key, int version, Target existing, Target missing) {
        ApiMessage answer = ask(key, existing, version);
        // The first versions of DescribeLogDirs have nowhere to put the error, and just list nothing.
        if (key != ApiKeys.DESCRIBE_LOG_DIRS || version >= 3) {
            assertThat(errorsIn(answer))
                    .as("%s version %d", key, version)
                    .isNotEmpty()
                    .isSubsetOf(REFUSALS);
        }
        assertThat(masked(answer, existing)).isEqualTo(masked(ask(key, missing, version), missing));
    }

    private ApiMessage ask(ApiKeys key, Target target, int version) {
        boolean closes = key == ApiKeys.SASL_HANDSHAKE || key == ApiKeys.SASL_AUTHENTICATE;
        try (RawClient fresh = closes ? node.connectAs("mallory") : null) {
            RawClient client = fresh == null ? mallory : fresh;
            client.send(Trespasses.request(key, target, version), version);
            return client.receive(ApiMessage.class);
        }
    }

    private static String masked(ApiMessage answer, Target target) {
        return answer.toString()
                // A quick run uses up her share of the audit log, whatever she asks about.
                .replaceAll("throttleTimeMs=\\d+", "throttleTimeMs")
                .replace(target.topic(), "TOPIC")
                .replace(target.group(), "GROUP")
                .replace(target.login(), "LOGIN")
                .replace(target.id().toString(), "ID");
    }
}
