package quire.kafka;

import static org.assertj.core.api.Assertions.assertThat;
import static quire.kafka.Requests.batch;
import static quire.kafka.Requests.produce;

import java.net.InetAddress;
import java.net.SocketException;
import java.util.List;
import java.util.Map;
import org.apache.kafka.common.message.ApiVersionsRequestData;
import org.apache.kafka.common.message.ApiVersionsResponseData;
import org.apache.kafka.common.message.MetadataRequestData;
import org.apache.kafka.common.message.MetadataRequestData.MetadataRequestTopic;
import org.apache.kafka.common.message.MetadataResponseData;
import org.apache.kafka.common.message.MetadataResponseData.MetadataResponseBroker;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;
import quire.model.metadata.Change;
import quire.model.metadata.Quota;
import quire.model.metadata.Topic;

/** To whom, and when, the brokers are given other names. {@code KafkajsRetryTest} shows what kafkajs makes of them. */
class BrokerRenamingTest {
    private static final String WIDE = "acme.wide";
    private static final String SMALL = "acme.small";
    private static final int OTHER_NODE = InMemoryBroker.NODE + 1;

    private final TestServer node = new TestServer();
    private final RawClient client = new RawClient(node.port);
    private final MetadataResponseBroker plain;

    BrokerRenamingTest() {
        create(WIDE, 0, 1);
        create(SMALL, 1, 1);
        plain = brokerFor(WIDE);
    }

    @AfterEach
    void close() {
        client.close();
        node.close();
    }

    @Test
    void aProducerGetsAnotherRackAndSpellingForEachSetOfLeaders() {
        write();
        assertThat(brokerFor(WIDE)).as("before any change").isEqualTo(plain);

        node.broker.setLeader(1, OTHER_NODE);
        MetadataResponseBroker first = brokerFor(WIDE);
        assertThat(brokerFor(WIDE)).as("with the same leaders").isEqualTo(first);
        node.broker.setLeader(1, InMemoryBroker.NODE);
        MetadataResponseBroker second = brokerFor(WIDE);

        assertThat(List.of(plain, first, second))
                .map(MetadataResponseBroker::rack)
                .doesNotHaveDuplicates();
        assertThat(List.of(plain, first, second))
                .map(MetadataResponseBroker::host)
                .doesNotHaveDuplicates()
                .map(InetAddress::getByName)
                .containsOnly(InetAddress.getLoopbackAddress());
    }

    /** It would break a connection that a consumer is opening, and with a login that ends the consumer. */
    @Test
    void aConnectionThatHasNotWrittenGetsTheTrueNamesAndIsNotLeftOpen() {
        node.broker.setLeader(1, OTHER_NODE);

        assertThat(brokerFor(WIDE)).isEqualTo(plain);
        assertThat(client.isClosedByServer()).isTrue();
    }

    /** Its producer may go on to write to a second small topic, on another node. */
    @Test
    void norIsOneThatHasAskedOnlyAboutASmallTopic() {
        try (var bootstrap = new RawClient(node.port)) {
            bootstrap.send(new MetadataRequestData().setTopics(List.of(new MetadataRequestTopic().setName(SMALL))), 6);
            bootstrap.receive(MetadataResponseData.class);

            assertThat(bootstrap.isClosedByServer()).isTrue();
        }
    }

    /** An idempotent producer begins so. */
    @Test
    void norIsOneThatHasAskedAboutAllTopics() {
        try (var bootstrap = new RawClient(node.port)) {
            bootstrap.send(new MetadataRequestData().setTopics(null), 6);
            bootstrap.receive(MetadataResponseData.class);

            assertThat(bootstrap.isClosedByServer()).isTrue();
        }
    }

    @Test
    void aProducerWhoseTopicsShareAJournalGetsTheTrueNames() {
        write();
        node.broker.setLeader(1, OTHER_NODE);

        assertThat(brokerFor(SMALL)).isEqualTo(plain);
    }

    @Test
    void aClientThatHasGreetedOtherwiseGetsTheTrueNames() {
        client.send(new ApiVersionsRequestData(), 0);
        client.receive(ApiVersionsResponseData.class);
        write();
        node.broker.setLeader(1, OTHER_NODE);

        assertThat(brokerFor(WIDE)).isEqualTo(plain);
    }

    @Test
    void aPartitionThatIsMovedToAnotherNodeCountsAsAChange() {
        node.broker.setLeader(1, OTHER_NODE);
        Topic topic = create("acme.moved", 0, 0);
        write();
        assertThat(brokerFor(topic.name())).isEqualTo(plain);

        node.broker.finishMove(node.broker.beginMove(topic, 1, 1));

        assertThat(brokerFor(topic.name()).rack()).isNotEqualTo(plain.rack());
    }

    @Test
    void aFurtherTopicChangesNoSpelling() {
        node.broker.setLeader(1, OTHER_NODE);
        Topic topic = create("acme.moved", 0, 0);
        write();
        node.broker.finishMove(node.broker.beginMove(topic, 1, 1));
        MetadataResponseBroker renamed = brokerFor(topic.name());

        client.send(
                new MetadataRequestData()
                        .setTopics(List.of(
                                new MetadataRequestTopic().setName(SMALL),
                                new MetadataRequestTopic().setName(topic.name()))),
                6);

        assertThat(client.receive(MetadataResponseData.class).brokers().find(InMemoryBroker.NODE))
                .isEqualTo(renamed)
                .isNotEqualTo(plain);
    }

    @Test
    void aPartitionThatHasSinceMovedWithinThatNodeStillCounts() {
        node.broker.setLeader(1, OTHER_NODE);
        node.broker.setLeader(2, OTHER_NODE);
        Topic topic = create("acme.moved", 0, 0);
        write();

        node.broker.finishMove(node.broker.beginMove(topic, 1, 1));
        node.broker.finishMove(node.broker.beginMove(topic, 1, 2));

        assertThat(brokerFor(topic.name()).rack()).isNotEqualTo(plain.rack());
    }

    @Test
    void aProducerThatMayBeKeepingToAThrottleTimeIsNotHungUpOn() throws SocketException {
        node.broker.putTenant("acme", List.of(), Map.of(Quota.BYTES_IN, 1000L));
        node.broker.setLeader(1, OTHER_NODE);

        write();

        assertThat(client.staysSilentFor(11_000)).isTrue();
    }

    /** Its retry gives messages without keys to other partitions, and drops those for a node that has answered. */
    @Test
    @ExpectedToFail(
            value = "Nothing tells this refresh from a healthy producer's",
            withExceptions = AssertionError.class)
    void anErrorThatChangesNoLeaderHasItSendEverythingAgain() {
        write();

        assertThat(brokerFor(WIDE)).isNotEqualTo(plain);
    }

    private Topic create(String name, int... journals) {
        Topic topic = node.broker.createTopic(name, journals.length).withJournals(journals);
        node.broker.change(new Change.PutTopic(topic));
        return topic;
    }

    private void write() {
        client.send(produce(WIDE, 0, batch("paid")), 7);
        Requests.outcome(client);
    }

    private MetadataResponseBroker brokerFor(String topic) {
        client.send(new MetadataRequestData().setTopics(List.of(new MetadataRequestTopic().setName(topic))), 6);
        return client.receive(MetadataResponseData.class).brokers().find(InMemoryBroker.NODE);
    }
}
