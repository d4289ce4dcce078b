package quire.groups;

import static org.assertj.core.api.Assertions.assertThat;
import static quire.groups.GroupsFixture.GROUP;
import static quire.groups.GroupsFixture.TOPIC;

import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.message.OffsetFetchResponseData.OffsetFetchResponsePartitions;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.protocol.MessageUtil;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.apache.kafka.common.utils.Utils;
import org.apache.kafka.coordinator.group.generated.OffsetCommitKey;
import org.apache.kafka.coordinator.group.generated.OffsetCommitValue;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import quire.broker.Broker;
import quire.kafka.InMemoryBroker;
import quire.kafka.cluster.TopicIds;
import quire.model.entry.BatchBytes;
import quire.model.metadata.Change;
import quire.model.metadata.JournalRow;

/** Data format 8 stored marks of accepted losses with commits, which clients never sent and must never see. */
class OldCommitsTest {
    private final GroupsFixture node = GroupsFixture.inUse();

    /** A partition that isn't in the journal of the group's shard. */
    private final int apart = IntStream.range(0, 4)
            .filter(index -> node.topic(TOPIC).birthJournal(index) != node.journal())
            .findFirst()
            .orElseThrow();

    @AfterEach
    void stop() {
        node.close();
    }

    @ParameterizedTest
    @CsvSource({
        "7, mine, 7, mine",
        "-8, mine, -1, mine",
        "-2147483641, '', 0, ''",
        "-8, mine~losses:31, -1, mine",
        "7, ~losses:1~losses:0, 7, ~losses:1"
    })
    void aCommitThatWasStoredWithMarksReadsBackAsItsClientSentIt(
            int storedEpoch, String stored, int epoch, String metadata) {
        storeOffsetFive(0, storedEpoch, stored);

        assertThat(fetched().committedOffset()).isEqualTo(5);
        assertThat(fetched().committedLeaderEpoch()).isEqualTo(epoch);
        assertThat(fetched().metadata()).isEqualTo(withNul(metadata));
    }

    @ParameterizedTest
    @CsvSource({"-1, mine, -1", "0, ~losses:31, 0", "7, a~losses:b, 7", "-2147483641, ~losses:1~losses:0, -1"})
    void aNewCommitIsNeverTakenForAMarkedOne(int sentEpoch, String metadata, int epoch) {
        var request = GroupsFixture.commitRequest(TOPIC, 1, 5);
        request.topics()
                .getFirst()
                .partitions()
                .getFirst()
                .setCommittedLeaderEpoch(sentEpoch)
                .setCommittedMetadata(withNul(metadata));

        node.commit(request, 9);

        assertThat(fetched().committedLeaderEpoch()).isEqualTo(epoch);
        assertThat(fetched().metadata()).isEqualTo(withNul(metadata));
    }

    @ParameterizedTest
    @ValueSource(strings = {"none", "zero", "its own"})
    void anIdleGroupResumesAtTheFirstMessageThatTookALostOffset(String sentEpoch) {
        int epoch = row(node).epoch();
        storeOffsetFive(
                apart,
                switch (sentEpoch) {
                    case "none" -> -1 - epoch;
                    case "zero" -> Integer.MIN_VALUE + epoch;
                    default -> epoch;
                },
                "");

        goOnFromTwoMessages(node);

        assertThat(resumesAt()).isEqualTo(2);
    }

    @Test
    void anIdleGroupResumesThereAfterALaterLossToo() {
        storeOffsetFive(apart, -1 - row(node).epoch(), "");
        goOnFromTwoMessages(node);

        acceptALaterLoss();

        assertThat(resumesAt()).isEqualTo(2);
    }

    @Test
    void aCommitWithoutAMarkStaysAfterALaterLoss() {
        storeOffsetFive(apart, row(node).epoch(), "");
        goOnFromTwoMessages(node);

        acceptALaterLoss();

        assertThat(resumesAt()).isEqualTo(5);
    }

    private void acceptALaterLoss() {
        node.broker.change(new Change.RecordLoss(row(node).id(), Long.MAX_VALUE, 1L << 40));
    }

    @Test
    void commitsFromAfterSuchALossStay() {
        goOnFromTwoMessages(node);

        storeOffsetFive(apart, -1 - row(node).epoch(), "");
        assertThat(resumesAt()).isEqualTo(5);
        storeOffsetFive(apart, -1, "");
        assertThat(resumesAt()).isEqualTo(5);
    }

    @Test
    void anotherLeaderIsAskedAboutSuchALoss() {
        storeOffsetFive(apart, -1 - row(node).epoch(), "");
        goOnFromTwoMessages(node);
        node.broker.setLeader(row(node).id(), GroupsFixture.OTHER_NODE);

        assertThat(node.tryFetch(null).join().errorCode()).isEqualTo(Errors.COORDINATOR_LOAD_IN_PROGRESS.code());
        try (var other = GroupsFixture.inUse()) {
            goOnFromTwoMessages(other);
            node.broker.otherFrontEnd = other.broker.ownFrontEnd;

            assertThat(resumesAt()).isEqualTo(2);
        }
    }

    private void storeOffsetFive(int partition, int storedEpoch, String stored) {
        node.commit(1);
        var key = new OffsetCommitKey().setGroup(GROUP).setTopic(TOPIC).setPartition(partition);
        var value = new OffsetCommitValue()
                .setOffset(5)
                .setLeaderEpoch(storedEpoch)
                .setMetadata(withNul(stored))
                .setCommitTimestamp(System.currentTimeMillis())
                .setTopicId(TopicIds.of(node.topic(TOPIC)));
        node.appendToShard(
                GROUP,
                MessageUtil.toCoordinatorTypePrefixedBytes(key),
                MessageUtil.toVersionPrefixedBytes((short) 4, value));
        node.failOver();
    }

    /** As 27be2b82 accepted a loss: with no floor for the offsets. */
    private void goOnFromTwoMessages(GroupsFixture on) {
        write(on, 2);
        on.broker.setLeader(row(on).id(), InMemoryBroker.NODE);
        on.broker.change(new Change.PutJournal(row(on).withLossAccepted()));
        write(on, 10);
    }

    private void write(GroupsFixture on, int messages) {
        for (int i = 0; i < messages; i++) {
            var records = MemoryRecords.withRecords(Compression.NONE, new SimpleRecord(new byte[1]));
            var done = new CompletableFuture<Object>();
            on.broker.append(
                    on.topic(TOPIC),
                    apart,
                    new BatchBytes(Utils.toArray(records.buffer())),
                    Broker.ANY_OFFSET,
                    done::complete);
            done.join();
        }
    }

    private JournalRow row(GroupsFixture on) {
        return on.broker.cluster().topology().journal(on.topic(TOPIC).birthJournal(apart));
    }

    private long resumesAt() {
        return node.fetch(null).topics().getFirst().partitions().stream()
                .filter(commit -> commit.partitionIndex() == apart)
                .findFirst()
                .orElseThrow()
                .committedOffset();
    }

    private static String withNul(String text) {
        return text.replace('~', '\0');
    }

    private OffsetFetchResponsePartitions fetched() {
        return node.fetch(null).topics().getFirst().partitions().getFirst();
    }
}
