package quire.kafka;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.List;
import java.util.Map;
import org.apache.kafka.common.acl.AclOperation;
import org.apache.kafka.common.message.ConsumerGroupHeartbeatRequestData;
import org.apache.kafka.common.message.ConsumerGroupHeartbeatResponseData;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.resource.ResourceType;
import org.junit.jupiter.api.Test;
import quire.model.metadata.Quota;

class PatternRightsTest {
    private static final String APP = "acme.app";

    private static final class Member {
        private final RawClient client;
        private final ConsumerGroupHeartbeatRequestData heartbeat;
        int topics;
        Errors error = Errors.NONE;

        Member(RawClient client, String pattern) {
            this(client, "reports", pattern, pattern);
        }

        Member(RawClient client, String group, String id, String pattern) {
            this.client = client;
            heartbeat = new ConsumerGroupHeartbeatRequestData()
                    .setGroupId(group)
                    .setMemberId(id)
                    .setRebalanceTimeoutMs(60_000)
                    .setTopicPartitions(List.of())
                    .setSubscribedTopicRegex(pattern);
        }

        /** Returns whether it has any topic. */
        boolean beat() {
            var reply = client.call(heartbeat, ConsumerGroupHeartbeatResponseData.class);
            error = Errors.forCode(reply.errorCode());
            heartbeat.setMemberEpoch(reply.memberEpoch());
            topics = reply.assignment() == null
                    ? topics
                    : reply.assignment().topicPartitions().size();
            return topics > 0;
        }
    }

    @Test
    void anOperatorWithTheSamePatternDoesNotWidenATenants() throws IOException {
        try (var node = withTwoTenantsTopics();
                RawClient tenantsClient = node.connectAs("acme");
                RawClient operatorsClient = node.connectAs("operator")) {
            var tenant = new Member(tenantsClient, "acme.reports", "tenant", ".*sales");
            var sharing = new Member(operatorsClient, "acme.reports", "sharing", ".*sales");
            var other = new Member(operatorsClient, "acme.reports", "other", "shop.news");
            TestServer.await("the tenant's pattern is matched", tenant::beat);

            sharing.beat();
            TestServer.await("the patterns are matched again", other::beat);

            sharing.beat();
            tenant.beat();
            assertThat(sharing.topics + tenant.topics).isEqualTo(1);
        }
    }

    @Test
    void aTenantCannotShareAnOperatorsMatchesOfOtherTenantsTopics() throws IOException {
        try (var node = withTwoTenantsTopics();
                RawClient tenantsClient = node.connectAs("acme");
                RawClient operatorsClient = node.connectAs("operator")) {
            var operator = new Member(operatorsClient, "acme.reports", "operator", ".*sales");
            TestServer.await("the operator's pattern is matched", operator::beat);
            assertThat(operator.topics).isEqualTo(2);
            var tenant = new Member(tenantsClient, "acme.reports", "tenant", ".*sales");

            tenant.beat();

            assertThat(tenant.error).isEqualTo(Errors.TOPIC_AUTHORIZATION_FAILED);
        }
    }

    private static SecureServer withTwoTenantsTopics() throws IOException {
        var node = new SecureServer();
        List.of("acme.sales", "shop.sales", "shop.news").forEach(name -> node.broker.createTopic(name, 1));
        node.setQuotas("acme", Map.of(Quota.REQUESTS, Quota.UNLIMITED));
        try (RawClient client = node.connectAs("acme")) {
            assertThat(SecureServer.commit(client, "acme.reports", node.broker.createTopic("acme.other", 1)))
                    .isEmpty();
        }
        return node;
    }

    @Test
    void eachPatternOfAGroupIsMatchedWithItsOwnMembersRights() throws IOException {
        try (var node = new SecureServer()) {
            List.of("acme.sales", "acme.salaries", "acme.news").forEach(name -> node.broker.createTopic(name, 1));
            node.setQuotas("acme", Map.of(Quota.REQUESTS, Quota.UNLIMITED));
            node.addRestricted(APP, true);
            try (RawClient ownersClient = node.connectAs("acme.short");
                    RawClient appsClient = node.connectAs(APP)) {
                Acls.grant(
                        ownersClient,
                        Acls.allow(APP, AclOperation.READ, ResourceType.GROUP, "reports"),
                        Acls.allow(APP, AclOperation.READ, ResourceType.TOPIC, "news"));
                assertThat(SecureServer.commit(ownersClient, "reports", node.broker.createTopic("acme.other", 1)))
                        .isEmpty();
                var owner = new Member(ownersClient, "sal.*");
                var app = new Member(appsClient, ".*s");
                TestServer.await("the owner's pattern is matched", owner::beat);

                TestServer.await("the other pattern is matched", app::beat);
                owner.beat();

                assertThat(owner.topics).isEqualTo(2);
                assertThat(app.topics).isEqualTo(1);
            }
        }
    }
}
