package quire.kafka;

import static org.assertj.core.api.Assertions.assertThat;
import static quire.kafka.Requests.batch;
import static quire.kafka.Requests.produce;

import java.net.InetAddress;
import java.net.SocketException;
import java.net.UnknownHostException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.apache.kafka.common.message.ApiVersionsRequestData;
import org.apache.kafka.common.message.ApiVersionsResponseData;
import org.apache.kafka.common.message.DescribeConfigsRequestData;
import org.apache.kafka.common.message.DescribeConfigsResponseData;
import org.apache.kafka.common.message.MetadataRequestData;
import org.apache.kafka.common.message.MetadataRequestData.MetadataRequestTopic;
import org.apache.kafka.common.message.MetadataResponseData;
import org.apache.kafka.common.message.MetadataResponseData.MetadataResponseBroker;
import org.apache.kafka.common.message.ProduceRequestData;
import org.apache.kafka.common.message.ProduceResponseData;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;
import quire.model.metadata.Change;
import quire.model.metadata.Quota;
import quire.model.metadata.Topic;

/** To whom, and when, leaders are shown as aliases. {@code KafkajsRetryTest} and {@code KafkajsFaultsTest} show what kafkajs makes of them. */
class BrokerAliasesTest {
    private static final String WIDE = "acme.wide";
    private static final String SMALL = "acme.small";
    private static final int OTHER_NODE = InMemoryBroker.NODE + 1;
    private static final int OTHER_PORT = 9;

    private final TestServer node = new TestServer();
    private final RawClient client = new RawClient(node.port);
    private final Topic wide;
    private final MetadataResponseBroker plain;

    BrokerAliasesTest() {
        node.broker.addNode(OTHER_NODE, OTHER_PORT);
        wide = create(WIDE, 0, 1);
        create(SMALL, 1, 1);
        plain = leaders(WIDE).getFirst();
    }

    @AfterEach
    void close() {
        client.close();
        node.close();
    }

    @Test
    void onlyAPartitionWithANewLeaderGetsAnAliasWhichReachesThatLeader() throws UnknownHostException {
        write();
        assertThat(leaders(WIDE)).as("before any change").containsOnly(plain);

        node.broker.setLeader(1, OTHER_NODE);
        List<MetadataResponseBroker> first = leaders(WIDE);
        assertThat(leaders(WIDE)).as("with the same leaders").isEqualTo(first);
        assertThat(first.getFirst()).isEqualTo(plain);
        assertThat(first.getLast().nodeId()).isNotIn(InMemoryBroker.NODE, OTHER_NODE);
        assertThat(first.getLast().port()).isEqualTo(OTHER_PORT);

        node.broker.setLeader(1, InMemoryBroker.NODE);
        MetadataResponseBroker second = leaders(WIDE).getLast();
        assertThat(second.nodeId()).isNotEqualTo(plain.nodeId());
        assertThat(second.port()).isEqualTo(plain.port());
        assertThat(second.host()).isNotEqualTo(plain.host());
        assertThat(InetAddress.getByName(second.host())).isEqualTo(InetAddress.getLoopbackAddress());
    }

    /** A producer may ask over a connection that it has just opened, or at a node to which it doesn't write. */
    @Test
    void aConnectionThatHasNotWrittenGetsTheSameAnswer() {
        node.broker.setLeader(1, OTHER_NODE);
        MetadataResponseData unwritten = ask(WIDE);

        write();

        assertThat(ask(WIDE)).isEqualTo(unwritten);
        assertThat(leaders(WIDE).getLast().nodeId()).isNotEqualTo(OTHER_NODE);
    }

    /** Replacing one would break a connection that a consumer is opening, and with a login that ends the consumer. */
    @Test
    void theNodesKeepTheirNames() {
        var before = List.copyOf(ask(WIDE).brokers());

        node.broker.setLeader(1, OTHER_NODE);

        assertThat(ask(WIDE).brokers()).containsAll(before);
    }

    /** kafka-python and Java's client of Kafka 2.0 ask as kafkajs does. */
    @Test
    void noClientIsHungUpOnForWhatItAsksOrWrites() throws SocketException {
        node.broker.putTenant("acme", List.of(), Map.of(Quota.BYTES_IN, 1000L));
        node.broker.setLeader(1, OTHER_NODE);
        try (var small = new RawClient(node.port);
                var all = new RawClient(node.port);
                var writer = new RawClient(node.port)) {
            small.send(request(SMALL), 6);
            small.receive(MetadataResponseData.class);
            all.send(new MetadataRequestData().setTopics(null), 6);
            all.receive(MetadataResponseData.class);
            writer.send(produce(WIDE, 0, batch("paid")), 7);
            Requests.outcome(writer);
            ask(WIDE);

            assertThat(client.staysSilentFor(11_000)).isTrue();
            for (RawClient other : List.of(small, all, writer)) {
                assertThat(other.staysSilentFor(1)).isTrue();
            }
        }
    }

    @Test
    void aConnectionThatIsLeftAfterAWriteOfNothingIsClosed() {
        client.send(new ProduceRequestData().setAcks((short) -1), 7);
        client.receive(ProduceResponseData.class);

        assertThat(client.isClosedByServer()).isTrue();
    }

    @Test
    void aProducerWhoseTopicsShareAJournalGetsNone() {
        write();
        node.broker.setLeader(1, OTHER_NODE);

        assertThat(leaders(SMALL)).map(MetadataResponseBroker::nodeId).containsOnly(OTHER_NODE);
    }

    @Test
    void aClientThatHasGreetedOtherwiseGetsNone() {
        client.send(new ApiVersionsRequestData(), 0);
        client.receive(ApiVersionsResponseData.class);
        write();
        node.broker.setLeader(1, OTHER_NODE);

        assertThat(ask(WIDE).brokers()).hasSize(2).contains(plain);
    }

    /** It would list a node's groups once for each alias. */
    @Test
    void anAdminClientGetsNone() {
        client.send(new DescribeConfigsRequestData(), 2);
        client.receive(DescribeConfigsResponseData.class);
        node.broker.setLeader(1, OTHER_NODE);

        assertThat(ask(WIDE).brokers()).hasSize(2).contains(plain);
    }

    @Test
    @ExpectedToFail(
            value = "A producer that creates no topics sends the very same request",
            withExceptions = AssertionError.class)
    void anAdminClientThatHasOnlyAskedAboutATopicGetsNone() {
        node.broker.setLeader(1, OTHER_NODE);

        client.send(request(WIDE).setAllowAutoTopicCreation(false), 6);

        assertThat(client.receive(MetadataResponseData.class).brokers()).hasSize(2);
    }

    @Test
    void aPartitionThatIsMovedToAnotherNodeCountsAsAChange() {
        node.broker.setLeader(1, OTHER_NODE);
        Topic topic = create("acme.moved", 1, 0);
        write();
        assertThat(leaders(topic.name()).getLast()).isEqualTo(plain);

        node.broker.finishMove(node.broker.beginMove(topic, 0, 0));

        assertThat(leaders(topic.name()).getFirst().nodeId()).isNotEqualTo(plain.nodeId());
        assertThat(leaders(topic.name()).getLast()).isEqualTo(plain);
    }

    @Test
    void aPartitionThatMovesToAJournalWithAnAliasGetsItsOwn() {
        node.broker.setLeader(1, OTHER_NODE);
        MetadataResponseBroker before = leaders(WIDE).getLast();

        node.broker.finishMove(node.broker.beginMove(wide, 0, 1));

        assertThat(leaders(WIDE).getLast()).isEqualTo(before);
        assertThat(leaders(WIDE).getFirst().nodeId()).isNotIn(before.nodeId(), OTHER_NODE);
    }

    /** As with a node, that could end a consumer which is still logging in. */
    @Test
    void noAliasAtAReplicaGoesOrChangesWhenTheLeaderChangesAgain() {
        node.broker.setLeader(1, OTHER_NODE);
        node.broker.setLeader(1, InMemoryBroker.NODE);
        var before = List.copyOf(ask(WIDE).brokers());

        node.broker.setLeader(1, OTHER_NODE);

        assertThat(ask(WIDE).brokers()).containsAll(before);
    }

    @Test
    void aFurtherTopicChangesNoAlias() {
        node.broker.setLeader(1, OTHER_NODE);
        Topic topic = create("acme.moved", 0, 0);
        node.broker.finishMove(node.broker.beginMove(topic, 1, 1));

        assertThat(ask(SMALL, topic.name()).brokers())
                .containsAll(ask(topic.name()).brokers())
                .hasSizeGreaterThan(2);
    }

    @Test
    void aPartitionThatHasSinceMovedWithinThatNodeStillCounts() {
        node.broker.setLeader(1, OTHER_NODE);
        Topic topic = create("acme.moved", 1, 0);

        node.broker.finishMove(node.broker.beginMove(topic, 0, 0));
        node.broker.finishMove(node.broker.beginMove(topic, 0, 2));

        assertThat(leaders(topic.name()).getFirst().nodeId()).isNotEqualTo(plain.nodeId());
    }

    /** If it changed, kafkajs would disconnect the aliases, and its retry of their sends would skip the nodes that have answered. */
    @Test
    void aProducerThatAsksAgainAndAgainGetsTheSameAnswer() throws SocketException {
        write();
        node.broker.setLeader(1, OTHER_NODE);
        MetadataResponseData first = ask(WIDE);

        for (int refresh = 0; refresh < 10; refresh++) {
            assertThat(client.staysSilentFor(500)).isTrue();
            assertThat(ask(WIDE)).isEqualTo(first);
        }
    }

    @Test
    @ExpectedToFail(
            value = "Nothing tells it from a producer that refreshes often, which would lose messages",
            withExceptions = AssertionError.class)
    void aProducerThatCannotReachTheAliasesIsGivenTheNodesWithOtherRacks() {
        write();
        node.broker.setLeader(1, OTHER_NODE);
        long began = System.nanoTime();

        TestServer.await("the node itself", () -> leaders(WIDE).getLast().nodeId() == OTHER_NODE);

        assertThat(Duration.ofNanos(System.nanoTime() - began)).isGreaterThanOrEqualTo(Duration.ofSeconds(3));
        assertThat(leaders(WIDE).getLast().host()).isEqualTo(plain.host());
        assertThat(leaders(WIDE).getLast().rack()).isNotEqualTo(plain.rack());
    }

    /** Its retry gives messages without keys to other partitions, and drops those for a node that has answered. */
    @Test
    @ExpectedToFail(
            value = "Nothing tells this refresh from a healthy producer's",
            withExceptions = AssertionError.class)
    void anErrorThatChangesNoLeaderHasItSendEverythingAgain() {
        write();

        assertThat(leaders(WIDE)).doesNotContain(plain);
    }

    @Test
    @ExpectedToFail(
            value = "A broker that has answered stays, and the retry gives it messages without keys that it never had",
            withExceptions = AssertionError.class)
    void afterAChangeOfLeaderNoPartitionIsAtABrokerThatMayHaveAnswered() {
        write();

        node.broker.setLeader(1, OTHER_NODE);

        assertThat(leaders(WIDE)).doesNotContain(plain);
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

    private static MetadataRequestData request(String... topics) {
        return new MetadataRequestData()
                .setTopics(Stream.of(topics)
                        .map(topic -> new MetadataRequestTopic().setName(topic))
                        .toList());
    }

    private MetadataResponseData ask(String... topics) {
        client.send(request(topics), 6);
        return client.receive(MetadataResponseData.class);
    }

    /** Of each partition in turn. */
    private List<MetadataResponseBroker> leaders(String topic) {
        MetadataResponseData answer = ask(topic);
        return answer.topics().find(topic).partitions().stream()
                .map(partition -> answer.brokers().find(partition.leaderId()))
                .toList();
    }
}
