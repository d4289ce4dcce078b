package quire.kafka;

import static org.apache.kafka.common.acl.AclOperation.ALL;
import static org.apache.kafka.common.acl.AclOperation.ALTER;
import static org.apache.kafka.common.acl.AclOperation.ALTER_CONFIGS;
import static org.apache.kafka.common.acl.AclOperation.CREATE;
import static org.apache.kafka.common.acl.AclOperation.DELETE;
import static org.apache.kafka.common.acl.AclOperation.DESCRIBE;
import static org.apache.kafka.common.acl.AclOperation.DESCRIBE_CONFIGS;
import static org.apache.kafka.common.acl.AclOperation.READ;
import static org.apache.kafka.common.acl.AclOperation.WRITE;
import static org.apache.kafka.common.resource.ResourceType.CLUSTER;
import static org.apache.kafka.common.resource.ResourceType.GROUP;
import static org.apache.kafka.common.resource.ResourceType.TOPIC;
import static org.assertj.core.api.Assertions.assertThat;
import static quire.kafka.Acls.allow;
import static quire.kafka.Acls.grant;
import static quire.kafka.SecureServer.errorsIn;

import java.io.IOException;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.acl.AclBinding;
import org.apache.kafka.common.acl.AclBindingFilter;
import org.apache.kafka.common.acl.AclOperation;
import org.apache.kafka.common.acl.AclPermissionType;
import org.apache.kafka.common.message.ConsumerGroupHeartbeatRequestData;
import org.apache.kafka.common.message.ConsumerGroupHeartbeatResponseData;
import org.apache.kafka.common.message.DescribeClusterRequestData;
import org.apache.kafka.common.message.DescribeClusterResponseData;
import org.apache.kafka.common.message.DescribeGroupsRequestData;
import org.apache.kafka.common.message.DescribeGroupsResponseData;
import org.apache.kafka.common.message.DescribeLogDirsRequestData;
import org.apache.kafka.common.message.FetchRequestData;
import org.apache.kafka.common.message.FetchResponseData;
import org.apache.kafka.common.message.ListGroupsRequestData;
import org.apache.kafka.common.message.MetadataRequestData;
import org.apache.kafka.common.message.MetadataResponseData;
import org.apache.kafka.common.message.OffsetFetchRequestData;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.resource.ResourceType;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import quire.kafka.Trespasses.Target;
import quire.kafka.cluster.TopicIds;
import quire.kafka.spec.ApiSpec;
import quire.kafka.spec.MessageField;
import quire.model.metadata.Quota;
import quire.model.metadata.Topic;

/** What {@code acme.app}, which is restricted, and {@code operator.viewer}, which is read-only, may do. */
class RestrictedLoginTest {
    private static final String APP = "acme.app";
    private static final Set<Errors> REFUSALS = EnumSet.of(
            Errors.TOPIC_AUTHORIZATION_FAILED,
            Errors.TRANSACTIONAL_ID_AUTHORIZATION_FAILED,
            Errors.GROUP_AUTHORIZATION_FAILED,
            Errors.CLUSTER_AUTHORIZATION_FAILED);

    /** Their answers leave out what the caller may not describe. */
    private static final Set<ApiKeys> OPEN =
            EnumSet.of(ApiKeys.DESCRIBE_CLUSTER, ApiKeys.LIST_GROUPS, ApiKeys.LIST_TRANSACTIONS);

    private final SecureServer node = new SecureServer();
    private final Topic sales = node.broker.createTopic("acme.sales", 1);
    private final Topic salaries = node.broker.createTopic("acme.salaries", 1);
    private final RawClient owner;
    private final RawClient app;

    RestrictedLoginTest() throws IOException {
        node.setQuotas("acme", Map.of(Quota.GROUPS, Quota.UNLIMITED, Quota.REQUESTS, Quota.UNLIMITED));
        node.addRestricted(APP, true);
        owner = node.connectAs("acme.short");
        app = node.connectAs(APP);
        assertThat(SecureServer.commit(owner, "reports", sales)).isEmpty();
    }

    @AfterEach
    void stop() {
        owner.close();
        app.close();
        node.close();
    }

    @Test
    void withoutAnAclEveryVersionOfEveryApiIsRefusedAndNothingChanges() {
        long version = node.broker.cluster().version();
        var target = new Target("sales", TopicIds.of(sales), "reports", "acme.other");
        for (ApiSpec api : node.server.apis()) {
            for (int v = api.key().oldestVersion(); v <= api.maxVersion(); v++) {
                ApiMessage reply = ask(app, api.key(), target, v);
                // The first versions of DescribeLogDirs have nowhere to put the error.
                if (OPEN.contains(api.key()) || (api.key() == ApiKeys.DESCRIBE_LOG_DIRS && v < 3)) {
                    assertThat(reply.toString()).doesNotContain("sales", "reports");
                } else {
                    assertThat(errorsIn(reply))
                            .as("%s version %d", api.key(), v)
                            .isNotEmpty()
                            .isSubsetOf(REFUSALS);
                }
            }
        }
        assertThat(node.broker.cluster().version()).isEqualTo(version);
    }

    @Test
    void eachApiNeedsTheOperationThatItNeedsInKafkaAndNoOther() {
        needs(ApiKeys.PRODUCE, TOPIC, WRITE);
        needs(ApiKeys.INIT_PRODUCER_ID, TOPIC, WRITE);
        needs(ApiKeys.FETCH, TOPIC, READ);
        needs(ApiKeys.METADATA, TOPIC, DESCRIBE);
        needs(ApiKeys.DESCRIBE_TOPIC_PARTITIONS, TOPIC, DESCRIBE);
        needs(ApiKeys.DESCRIBE_PRODUCERS, TOPIC, READ);
        needs(ApiKeys.LIST_PARTITION_REASSIGNMENTS, CLUSTER, DESCRIBE);
        needs(ApiKeys.ALTER_PARTITION_REASSIGNMENTS, CLUSTER, ALTER);
        needs(ApiKeys.ELECT_LEADERS, CLUSTER, ALTER);
        needs(ApiKeys.LIST_CONFIG_RESOURCES, CLUSTER, DESCRIBE_CONFIGS);
        needs(ApiKeys.LIST_OFFSETS, TOPIC, DESCRIBE);
        needs(ApiKeys.OFFSET_FOR_LEADER_EPOCH, TOPIC, DESCRIBE);
        needs(ApiKeys.CREATE_TOPICS, TOPIC, CREATE);
        needs(ApiKeys.CREATE_TOPICS, CLUSTER, CREATE);
        needs(ApiKeys.DELETE_TOPICS, TOPIC, DELETE);
        needs(ApiKeys.DELETE_RECORDS, TOPIC, DELETE);
        needs(ApiKeys.CREATE_PARTITIONS, TOPIC, ALTER);
        needs(ApiKeys.DESCRIBE_CONFIGS, TOPIC, DESCRIBE_CONFIGS);
        needs(ApiKeys.ALTER_CONFIGS, TOPIC, ALTER_CONFIGS);
        needs(ApiKeys.INCREMENTAL_ALTER_CONFIGS, TOPIC, ALTER_CONFIGS);
        needs(ApiKeys.FIND_COORDINATOR, GROUP, DESCRIBE);
        needs(ApiKeys.DESCRIBE_GROUPS, GROUP, DESCRIBE);
        needs(ApiKeys.CONSUMER_GROUP_DESCRIBE, GROUP, DESCRIBE);
        needs(ApiKeys.DELETE_GROUPS, GROUP, DELETE);
        needs(ApiKeys.SYNC_GROUP, GROUP, READ);
        needs(ApiKeys.HEARTBEAT, GROUP, READ);
        needs(ApiKeys.LEAVE_GROUP, GROUP, READ);
        needs(ApiKeys.JOIN_GROUP, GROUP, READ);
        for (ApiKeys key : List.of(
                ApiKeys.OFFSET_COMMIT, ApiKeys.OFFSET_FETCH, ApiKeys.OFFSET_DELETE, ApiKeys.CONSUMER_GROUP_HEARTBEAT)) {
            boolean looks = key == ApiKeys.OFFSET_FETCH;
            needs(
                    key,
                    GROUP,
                    looks ? DESCRIBE : key == ApiKeys.OFFSET_DELETE ? DELETE : READ,
                    allow(APP, ALL, TOPIC, "*"));
            needs(
                    key,
                    TOPIC,
                    looks || key == ApiKeys.CONSUMER_GROUP_HEARTBEAT ? DESCRIBE : READ,
                    allow(APP, ALL, GROUP, "*"));
        }
        needs(ApiKeys.SHARE_GROUP_DESCRIBE, GROUP, DESCRIBE);
        needs(ApiKeys.SHARE_ACKNOWLEDGE, GROUP, READ);
        needsBoth(ApiKeys.SHARE_GROUP_HEARTBEAT, READ, DESCRIBE);
        needsBoth(ApiKeys.SHARE_FETCH, READ, READ);
        needsBoth(ApiKeys.DESCRIBE_SHARE_GROUP_OFFSETS, DESCRIBE, DESCRIBE);
        needsBoth(ApiKeys.ALTER_SHARE_GROUP_OFFSETS, READ, READ);
        needsBoth(ApiKeys.DELETE_SHARE_GROUP_OFFSETS, DELETE, READ);
        AclBinding anyId = allow(APP, ALL, ResourceType.TRANSACTIONAL_ID, "*");
        AclBinding anyTopic = allow(APP, ALL, TOPIC, "*");
        AclBinding anyGroup = allow(APP, ALL, GROUP, "*");
        needs(ApiKeys.DESCRIBE_TRANSACTIONS, ResourceType.TRANSACTIONAL_ID, DESCRIBE);
        for (ApiKeys key : List.of(
                ApiKeys.END_TXN,
                ApiKeys.ADD_PARTITIONS_TO_TXN,
                ApiKeys.ADD_OFFSETS_TO_TXN,
                ApiKeys.TXN_OFFSET_COMMIT)) {
            needs(key, ResourceType.TRANSACTIONAL_ID, WRITE, anyTopic, anyGroup);
        }
        needs(ApiKeys.ADD_PARTITIONS_TO_TXN, TOPIC, WRITE, anyId);
        needs(ApiKeys.ADD_OFFSETS_TO_TXN, GROUP, READ, anyId);
        needs(ApiKeys.TXN_OFFSET_COMMIT, GROUP, READ, anyId, anyTopic);
        needs(ApiKeys.TXN_OFFSET_COMMIT, TOPIC, READ, anyId, anyGroup);
        needs(ApiKeys.CREATE_ACLS, CLUSTER, ALTER);
        needs(ApiKeys.DELETE_ACLS, CLUSTER, ALTER);
        needs(ApiKeys.ALTER_USER_SCRAM_CREDENTIALS, CLUSTER, ALTER);
        needs(ApiKeys.DESCRIBE_ACLS, CLUSTER, DESCRIBE);
        needs(ApiKeys.DESCRIBE_USER_SCRAM_CREDENTIALS, CLUSTER, DESCRIBE);
        needs(ApiKeys.DESCRIBE_CLIENT_QUOTAS, CLUSTER, DESCRIBE_CONFIGS);
    }

    private void needsBoth(ApiKeys key, AclOperation onGroup, AclOperation onTopic) {
        needs(key, GROUP, onGroup, allow(APP, ALL, TOPIC, "*"));
        needs(key, TOPIC, onTopic, allow(APP, ALL, GROUP, "*"));
    }

    /** It is refused with every right but that one, and served with that one alone. */
    private void needs(ApiKeys key, ResourceType type, AclOperation operation, AclBinding... besides) {
        String name = key.name + type;
        Topic topic = node.broker.createTopic("acme." + name, 1);
        SecureServer.commit(owner, name, topic);
        var target = new Target(name, TopicIds.of(topic), name, "acme.other");
        int version = node.server.apis().stream()
                .filter(api -> api.key() == key)
                .findFirst()
                .orElseThrow()
                .maxVersion();
        AclBinding right = allow(APP, operation, type, type == CLUSTER ? "kafka-cluster" : name);
        AclBinding everything = allow(APP, ALL, type, right.pattern().name());
        AclBinding denial = Acls.with(right, "*", AclPermissionType.DENY);
        Acls.delete(owner, AclBindingFilter.ANY);
        grant(owner, besides);
        grant(owner, everything, denial);

        assertThat(errorsIn(ask(app, key, target, version)))
                .as("%s without %s", key, right)
                .isNotEmpty()
                .isSubsetOf(REFUSALS);

        Acls.delete(owner, everything.toFilter());
        Acls.delete(owner, denial.toFilter());
        grant(owner, right);
        assertThat(errorsIn(ask(app, key, target, version)))
                .as("%s with %s", key, right)
                .doesNotContainAnyElementsOf(REFUSALS);
    }

    @Test
    void oneRequestGetsAnAnswerForEachTopicAndGroup() {
        grant(owner, allow(APP, ALL, TOPIC, "sales"), allow(APP, ALL, GROUP, "reports"));
        var mine = new Target("sales", TopicIds.of(sales), "reports");
        var otherTopic = new Target("salaries", TopicIds.of(salaries), "reports");
        var otherGroup = new Target("sales", TopicIds.of(sales), "payroll");
        for (ApiKeys key : List.of(ApiKeys.FIND_COORDINATOR, ApiKeys.DESCRIBE_GROUPS, ApiKeys.OFFSET_FETCH)) {
            assertAnswersEach(key, mine, otherGroup, Errors.GROUP_AUTHORIZATION_FAILED);
        }
        for (ApiKeys key : List.of(
                ApiKeys.METADATA,
                ApiKeys.FETCH,
                ApiKeys.PRODUCE,
                ApiKeys.LIST_OFFSETS,
                ApiKeys.OFFSET_FOR_LEADER_EPOCH,
                ApiKeys.OFFSET_COMMIT,
                ApiKeys.OFFSET_DELETE,
                ApiKeys.DESCRIBE_CONFIGS,
                ApiKeys.ALTER_CONFIGS,
                ApiKeys.INCREMENTAL_ALTER_CONFIGS,
                ApiKeys.DELETE_RECORDS,
                ApiKeys.CREATE_PARTITIONS,
                ApiKeys.DELETE_TOPICS,
                ApiKeys.CREATE_TOPICS)) {
            assertAnswersEach(key, mine, otherTopic, Errors.TOPIC_AUTHORIZATION_FAILED);
        }
        assertAnswersEach(ApiKeys.DELETE_GROUPS, mine, otherGroup, Errors.GROUP_AUTHORIZATION_FAILED);
        assertThat(node.broker.cluster().catalog().topic("acme.salaries")).isEqualTo(salaries);
    }

    /** The two requests' lists are joined into one request, whose reply must have the one refusal and no other error. */
    private void assertAnswersEach(ApiKeys key, Target allowed, Target denied, Errors refusal) {
        int version = node.server.apis().stream()
                .filter(api -> api.key() == key)
                .findFirst()
                .orElseThrow()
                .maxVersion();
        ApiMessage request =
                Trespasses.joined(Trespasses.request(key, denied, version), Trespasses.request(key, allowed, version));
        app.send(request, version);
        List<Errors> errors = MessageField.valuesOf("errorCode", app.receive(ApiMessage.class))
                .map(code -> Errors.forCode((Short) code))
                .toList();

        assertThat(errors).as(key.name).containsOnly(refusal, Errors.NONE).containsOnlyOnce(refusal);
    }

    @Test
    void listingsAndPatternsHaveOnlyWhatItMayDescribe() {
        SecureServer.commit(owner, "payroll", salaries);
        SecureServer.commit(owner, "reports", salaries);
        grant(owner, allow(APP, READ, TOPIC, "sale..."), allow(APP, READ, GROUP, "reports"));
        var offsets = new OffsetFetchRequestData()
                .setGroups(List.of(new OffsetFetchRequestData.OffsetFetchRequestGroup()
                        .setGroupId("reports")
                        .setTopics(null)));

        for (ApiMessage all : List.of(
                new MetadataRequestData().setTopics(null),
                new DescribeLogDirsRequestData().setTopics(null),
                new ListGroupsRequestData(),
                offsets)) {
            TestServer.await(
                    "every shard has loaded",
                    () -> errorsIn(owner.call(all, ApiMessage.class)).isEmpty());
            assertThat(app.call(all, ApiMessage.class).toString())
                    .containsAnyOf("sales", "reports")
                    .doesNotContain("salaries", "payroll", TopicIds.of(salaries).toString());
        }
        var heartbeat = new ConsumerGroupHeartbeatRequestData()
                .setGroupId("reports")
                .setMemberId("m")
                .setRebalanceTimeoutMs(10_000)
                .setTopicPartitions(List.of())
                .setSubscribedTopicRegex("sal.*");
        var assigned = new ArrayList<Uuid>();
        TestServer.await("the pattern is resolved", () -> {
            var reply = app.call(heartbeat, ConsumerGroupHeartbeatResponseData.class);
            heartbeat.setMemberEpoch(reply.memberEpoch());
            if (reply.assignment() != null) {
                reply.assignment().topicPartitions().forEach(topic -> assigned.add(topic.topicId()));
            }
            return !assigned.isEmpty();
        });
        assertThat(assigned).containsExactly(TopicIds.of(sales));

        Acls.delete(owner, allow(APP, READ, TOPIC, "sale...").toFilter());
        assertThat(errorsIn(ask(app, ApiKeys.CONSUMER_GROUP_DESCRIBE, new Target("", Uuid.ZERO_UUID, "reports"), 1)))
                .containsExactly(Errors.TOPIC_AUTHORIZATION_FAILED);
    }

    @Test
    void mentioningATopicCreatesItOnlyWithTheRightToCreate() {
        grant(owner, allow(APP, WRITE, TOPIC, "*"), allow(APP, CREATE, TOPIC, "mine"));

        assertThat(errorsIn(ask(app, ApiKeys.METADATA, new Target("yours", Uuid.ZERO_UUID, ""), 9)))
                .containsExactly(Errors.TOPIC_AUTHORIZATION_FAILED);
        ask(app, ApiKeys.METADATA, new Target("mine", Uuid.ZERO_UUID, ""), 9);
        assertThat(node.broker.cluster().catalog().topicsOf("acme"))
                .map(Topic::name)
                .contains("acme.mine")
                .doesNotContain("acme.yours");
    }

    @Test
    void authorizedOperationsAreReportedWhenAsked() {
        grant(
                owner,
                allow(APP, READ, TOPIC, "sales"),
                allow(APP, DELETE, GROUP, "reports"),
                allow(APP, ALTER, CLUSTER, "kafka-cluster"));

        var topics = app.call(
                new MetadataRequestData().setTopics(null).setIncludeTopicAuthorizedOperations(true),
                MetadataResponseData.class);
        var groups = app.call(
                new DescribeGroupsRequestData().setGroups(List.of("reports")).setIncludeAuthorizedOperations(true),
                DescribeGroupsResponseData.class);
        var cluster = app.call(
                new DescribeClusterRequestData().setIncludeClusterAuthorizedOperations(true),
                DescribeClusterResponseData.class);

        assertThat(topics.topics().find("sales").topicAuthorizedOperations())
                .isEqualTo(1 << READ.code() | 1 << DESCRIBE.code());
        assertThat(groups.groups().getFirst().authorizedOperations())
                .isEqualTo(1 << DELETE.code() | 1 << DESCRIBE.code());
        assertThat(cluster.clusterAuthorizedOperations()).isEqualTo(1 << ALTER.code() | 1 << DESCRIBE.code());
    }

    @Test
    void anAclForAHostGoesByTheConnectionsAddress() {
        AclBinding write = allow(APP, WRITE, TOPIC, "sales");
        grant(owner, Acls.with(write, "192.0.2.7", AclPermissionType.ALLOW));
        assertThat(Requests.write(app, "sales", 0, Requests.batch("a"))).isEqualTo(Errors.TOPIC_AUTHORIZATION_FAILED);

        grant(owner, Acls.with(write, "127.0.0.0/8", AclPermissionType.ALLOW));
        assertThat(Requests.write(app, "sales", 0, Requests.batch("a"))).isEqualTo(Errors.NONE);
    }

    @Test
    void aParkedFetchGetsNothingOnceItsRightHasGone() {
        grant(owner, allow(APP, READ, TOPIC, "sales"));
        Requests.write(owner, "sales", 0, Requests.batch("gathered"));
        app.send(Requests.fetch(sales, 0).setMinBytes(1000).setMaxWaitMs(20_000));
        TestServer.await("the fetch is parked", () -> node.server.stats().parkedFetches() == 1);

        Acls.delete(owner, AclBindingFilter.ANY);
        Requests.write(owner, "sales", 0, Requests.batch("secret".repeat(200)));

        var reply = app.receive(FetchResponseData.class);
        assertThat(errorsIn(reply)).containsExactly(Errors.TOPIC_AUTHORIZATION_FAILED);
        assertThat(Requests.values(reply)).isEmpty();
    }

    @Test
    void aFetchSessionRefusesAnIdlePartitionOnceItsRightHasGone() {
        grant(owner, allow(APP, READ, TOPIC, "sales"));
        int session = app.call(Requests.fetch(sales, 0).setMaxWaitMs(0).setSessionEpoch(0), FetchResponseData.class)
                .sessionId();
        var next = new FetchRequestData().setSessionId(session).setSessionEpoch(1);
        assertThat(errorsIn(app.call(next, ApiMessage.class))).isEmpty();

        Acls.delete(owner, AclBindingFilter.ANY);

        assertThat(errorsIn(app.call(next.setSessionEpoch(2), ApiMessage.class)))
                .containsExactly(Errors.TOPIC_AUTHORIZATION_FAILED);
    }

    @Test
    void noAclReachesAnotherTenantOrBindsAnOwner() {
        Topic loot = node.broker.createTopic("mallory.sales", 1);
        node.addRestricted("mallory.app", true);
        grant(
                owner,
                allow("*", ALL, TOPIC, "*"),
                Acls.with(allow("*", WRITE, TOPIC, "*"), "*", AclPermissionType.DENY));

        assertThat(Requests.write(owner, "sales", 0, Requests.batch("a"))).isEqualTo(Errors.NONE);
        assertThat(errorsIn(app.call(Requests.fetch(loot, 0), ApiMessage.class)))
                .containsExactly(Errors.UNKNOWN_TOPIC_ID);
        try (RawClient theirs = node.connectAs("mallory.app")) {
            assertThat(errorsIn(theirs.call(Requests.fetch(loot, 0), ApiMessage.class)))
                    .containsExactly(Errors.TOPIC_AUTHORIZATION_FAILED);
            assertThat(errorsIn(theirs.call(Requests.fetch(sales, 0), ApiMessage.class)))
                    .containsExactly(Errors.UNKNOWN_TOPIC_ID);
        }
    }

    @Test
    void aReadOnlyOperatorDescribesEverythingAndReadsAndChangesNothing() {
        Requests.write(owner, "sales", 0, Requests.batch("secret"));
        long version = node.broker.cluster().version();
        Target target = Target.of(sales, "acme.reports");
        try (RawClient viewer = node.connectAs("operator.viewer")) {
            for (ApiSpec api : node.server.apis()) {
                Set<Errors> errors = errorsIn(ask(viewer, api.key(), target, api.maxVersion()));
                if (api.key() != ApiKeys.DESCRIBE_ACLS
                        && api.key() != ApiKeys.DESCRIBE_PRODUCERS
                        && api.key()
                                .name
                                .matches(
                                        ".*Describe.*|List.*|Metadata|FindCoordinator|OffsetFetch|OffsetForLeaderEpoch")) {
                    assertThat(errors).as(api.key().name).doesNotContainAnyElementsOf(REFUSALS);
                } else {
                    assertThat(errors).as(api.key().name).isNotEmpty().isSubsetOf(REFUSALS);
                }
            }
            ask(viewer, ApiKeys.METADATA, new Target("acme.mentioned", Uuid.ZERO_UUID, ""), 9);
        }
        assertThat(node.broker.cluster().version()).isEqualTo(version);
    }

    private static ApiMessage ask(RawClient client, ApiKeys key, Target target, int version) {
        client.send(Trespasses.request(key, target, version), version);
        return client.receive(ApiMessage.class);
    }
}
