package quire.kafka;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.List;
import java.util.Map;
import org.apache.kafka.common.acl.AclOperation;
import org.apache.kafka.common.message.ConsumerGroupHeartbeatRequestData;
import org.apache.kafka.common.message.ConsumerGroupHeartbeatResponseData;
import org.apache.kafka.common.resource.ResourceType;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import quire.model.metadata.Quota;

class PatternRightsTest {
    private static final String APP = "acme.app";

    private static final class Member {
        private final RawClient client;
        private final ConsumerGroupHeartbeatRequestData heartbeat;
        int topics;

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

            heartbeat.setMemberEpoch(reply.memberEpoch());
            topics = reply.assignment() == null
                    ? topics
                    : reply.assignment().topicPartitions().size();
            return topics > 0;
        }
    }

    @ParameterizedTest
    @CsvSource({"operator, acme, true", "operator, acme, false", "acme, acme.app, true"})
    void membersWithTheSamePatternEachGetOnlyWhatTheyMaySeeAndTogetherAll(
            String wideLogin, String narrowLogin, boolean narrowIsFirst) throws IOException {
        try (var node = withTwoTenantsTopics();
                RawClient wideClient = node.connectAs(wideLogin);
                RawClient narrowClient = node.connectAs(narrowLogin)) {
            String pattern = wideLogin.equals("operator") ? "shop.*|acme.sales" : "acme.*";
            var wide = new Member(wideClient, "acme.reports", "wide", pattern);
            var narrow = new Member(narrowClient, "acme.reports", "narrow", pattern);
            (narrowIsFirst ? narrow : wide).beat();

            TestServer.await("both have topics", () -> {
                wide.beat();
                return narrow.beat() && wide.topics + narrow.topics == 4;
            });

            assertThat(narrow.topics).isEqualTo(1);
        }
    }

    private static SecureServer withTwoTenantsTopics() throws IOException {
        var node = new SecureServer();
        List.of("acme.sales", "acme.news", "acme.salaries", "shop.sales", "shop.news", "shop.salaries")
                .forEach(name -> node.broker.createTopic(name, 1));
        node.setQuotas("acme", Map.of(Quota.REQUESTS, Quota.UNLIMITED));
        node.addRestricted(APP, false);
        try (RawClient client = node.connectAs("acme")) {
            Acls.grant(
                    client,
                    Acls.allow(APP, AclOperation.READ, ResourceType.GROUP, "acme.reports"),
                    Acls.allow(APP, AclOperation.READ, ResourceType.TOPIC, "acme.sales"));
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
