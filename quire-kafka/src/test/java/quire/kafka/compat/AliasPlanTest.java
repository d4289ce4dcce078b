package quire.kafka.compat;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import org.apache.kafka.common.message.MetadataResponseData.MetadataResponseBroker;
import org.apache.kafka.common.message.MetadataResponseData.MetadataResponseBrokerCollection;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import quire.kafka.InMemoryBroker;
import quire.model.metadata.Change;
import quire.model.metadata.Topic;

class AliasPlanTest {
    private static final int OTHER_NODE = InMemoryBroker.NODE + 1;

    private final InMemoryBroker broker = new InMemoryBroker(9092);
    private final AtomicLong nanos = new AtomicLong();
    private final LeaderChanges changes = new LeaderChanges(broker, nanos::get);
    private final Topic topic = broker.createTopic("acme.orders", 3).withJournals(new int[] {0, 1, 2});
    private MetadataResponseBrokerCollection brokers = new MetadataResponseBrokerCollection();

    AliasPlanTest() {
        broker.change(new Change.PutTopic(topic));
    }

    @AfterEach
    void close() {
        broker.close();
    }

    @Test
    void anAliasIsUsedForSixMinutesAndListedUnchangedForSixMore() {
        give(1);
        assertThat(plan("n2", changes).addAliases()).containsOnlyKeys(topic.partitionId(1));
        var listed = List.copyOf(brokers);

        nanos.addAndGet(TimeUnit.MINUTES.toNanos(7));
        assertThat(plan("n2", changes).addAliases()).isEmpty();
        assertThat(brokers).hasSize(2).containsExactlyElementsOf(listed);

        nanos.addAndGet(TimeUnit.MINUTES.toNanos(6));
        assertThat(plan("n2", changes).addAliases()).isEmpty();
        assertThat(brokers).hasSize(1);
    }

    @Test
    void aNodeThatHasStartedSinceAChangeGivesTheSameAliases() {
        give(1);
        var aliases = plan("10.0.0.2", changes).addAliases();
        var listed = List.copyOf(brokers);

        assertThat(plan("10.0.0.2", new LeaderChanges(broker, nanos::get)).addAliases())
                .isNotEmpty()
                .isEqualTo(aliases);
        assertThat(brokers).containsExactlyElementsOf(listed);
    }

    @Test
    void theOtherNodesListWhatANodeThatHasJustStartedUsesForAnOldChange() {
        give(1);
        nanos.addAndGet(TimeUnit.HOURS.toNanos(1));
        broker.addNode(OTHER_NODE, 9093);
        changes.topologyChanged();
        assertThat(plan("10.0.0.2", new LeaderChanges(broker, nanos::get)).addAliases())
                .isNotEmpty();
        var listed = List.copyOf(brokers);

        assertThat(plan("10.0.0.2", changes).addAliases()).isEmpty();

        assertThat(brokers).containsExactlyElementsOf(listed);
    }

    @Test
    void journalsShareAnAliasUnderANewRackWhereTheHostHasOneOtherSpelling() {
        give(1);
        plan("n2", changes).addAliases();
        MetadataResponseBroker before = List.copyOf(brokers).getLast();

        give(2);

        assertThat(plan("n2", changes).addAliases().values().toIntArray())
                .containsExactly(before.nodeId(), before.nodeId());
        assertThat(brokers).map(MetadataResponseBroker::host).containsExactly("n2", "N2");
        assertThat(brokers.find(before.nodeId()).rack()).isNotEqualTo(before.rack());
    }

    /** kafkajs would make one broker of the node and its alias, and send to only one of them. */
    @Test
    void aHostWithNoOtherSpellingGetsNoAliasButAnotherRack() {
        give(1);
        AliasPlan plan = plan("::1", changes);

        assertThat(plan.addAliases()).isEmpty();
        plan.markNodes();

        assertThat(brokers)
                .singleElement()
                .extracting(MetadataResponseBroker::rack)
                .isNotNull();
    }

    @ParameterizedTest
    @CsvSource({"n2, 1", "Node-12, 15", "quire1.example.com, 255", "10.0.0.2, 255"})
    void noTwoSpellingsOfAHostAreAlike(String host, int count) {
        assertThat(HostSpellings.countOf(host, true)).isEqualTo(count);
        assertThat(IntStream.rangeClosed(1, count).mapToObj(number -> HostSpellings.of(host, number)))
                .doesNotHaveDuplicates()
                .doesNotContain(host)
                .allMatch(spelt -> spelt.equalsIgnoreCase(host) || spelt.endsWith(":ffff:" + host));
    }

    @Test
    @ExpectedToFail(
            value = "A route doesn't tell from where an earlier move brought it",
            withExceptions = AssertionError.class)
    void aMoveWithinOneNodeChangesNoAlias() {
        give(1);
        give(2);
        int before = plan("10.0.0.2", changes).addAliases().get(topic.partitionId(1));

        broker.finishMove(broker.beginMove(topic, 1, 2));

        assertThat(plan("10.0.0.2", changes).addAliases().get(topic.partitionId(1)))
                .isEqualTo(before);
    }

    @Test
    @ExpectedToFail(
            value = "A short name has too few spellings for an alias each",
            withExceptions = AssertionError.class)
    void noAliasIsReplacedThoughItsHostHasOneOtherSpelling() {
        give(1);
        plan("n2", changes).addAliases();
        var before = List.copyOf(brokers);

        give(2);
        plan("n2", changes).addAliases();

        assertThat(List.copyOf(brokers)).containsAll(before);
    }

    private void give(int journal) {
        broker.setLeader(journal, OTHER_NODE);
        changes.topologyChanged();
    }

    private AliasPlan plan(String host, LeaderChanges seen) {
        brokers = new MetadataResponseBrokerCollection();
        brokers.add(
                new MetadataResponseBroker().setNodeId(OTHER_NODE).setHost(host).setPort(9092));
        return new AliasPlan(brokers, List.of(topic), broker.cluster().routing(), seen, _ -> true);
    }
}
