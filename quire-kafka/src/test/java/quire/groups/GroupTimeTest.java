package quire.groups;

import static org.assertj.core.api.Assertions.assertThat;
import static quire.groups.GroupsFixture.TOPIC;
import static quire.groups.GroupsFixture.commitRequest;
import static quire.groups.GroupsFixture.eventually;

import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.apache.kafka.common.message.OffsetCommitRequestData;
import org.apache.kafka.common.message.OffsetFetchRequestData;
import org.apache.kafka.common.message.OffsetFetchResponseData;
import org.apache.kafka.common.message.TxnOffsetCommitResponseData;
import org.apache.kafka.common.protocol.Errors;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import quire.feature.transactions.protocol.Decision;
import quire.kafka.ScriptedTransactions;

/** Groups go by their journal's time, which these tests move by hand while the wall clock runs on as it likes. */
class GroupTimeTest {
    private final GroupsFixture groups = GroupsFixture.inUse(Duration.ofMillis(20));

    @AfterEach
    void close() {
        groups.close();
    }

    @Test
    void offsetsExpireAfterAWeekAndAnHourOfTheJournalsTimeWhoeverCoordinates() {
        groups.commit(5);
        pass(Duration.ofDays(6));
        groups.failOver();
        awaitExpiryCheck();
        assertThat(groups.committedOffset()).isEqualTo(5);

        pass(Duration.ofDays(1).plusMinutes(59));
        awaitExpiryCheck();
        assertThat(groups.committedOffset()).isEqualTo(5);

        pass(Duration.ofMinutes(1));
        awaitExpiryCheck();
        assertThat(groups.committedOffset()).isEqualTo(-1);
    }

    @ParameterizedTest
    @ValueSource(ints = {2, 59, 61, 5000})
    void aRepeatedCommitKeepsItsOffsetForAWeekWhetherOrNotItIsWritten(int minutesLater) {
        groups.commit(5);
        pass(Duration.ofMinutes(minutesLater));
        groups.commit(5);
        groups.failOver();

        pass(Duration.ofDays(7).minusMinutes(1));
        awaitExpiryCheck();
        assertThat(groups.committedOffset()).isEqualTo(5);

        pass(Duration.ofHours(1).plusMinutes(1));
        awaitExpiryCheck();
        assertThat(groups.committedOffset()).isEqualTo(-1);
    }

    @Test
    void aRepeatThatGivesARetentionTimeOrTakesItAwayCounts() {
        groups.commit(5);
        groups.commit(
                commitRequest(TOPIC, 1, 5)
                        .setRetentionTimeMs(Duration.ofDays(30).toMillis()),
                2);
        pass(Duration.ofDays(29));
        awaitExpiryCheck();
        assertThat(groups.committedOffset()).isEqualTo(5);

        groups.commit(
                commitRequest(TOPIC, 1, 5).setRetentionTimeMs(Duration.ofDays(1).toMillis()), 2);
        groups.commit(5);
        pass(Duration.ofDays(6));
        awaitExpiryCheck();
        assertThat(groups.committedOffset()).isEqualTo(5);
    }

    @Test
    void aCommitsOwnRetentionTimeCountsInTheSameWay() {
        groups.commit(
                commitRequest(TOPIC, 1, 5)
                        .setRetentionTimeMs(Duration.ofDays(30).toMillis()),
                2);
        pass(Duration.ofDays(29));
        groups.failOver();
        awaitExpiryCheck();
        assertThat(groups.committedOffset()).isEqualTo(5);

        pass(Duration.ofDays(1));
        awaitExpiryCheck();
        assertThat(groups.committedOffset()).isEqualTo(-1);
    }

    @Test
    void aRedrivesPlaceNeverExpiresWhoeverHasMovedIt() {
        String place = groups.neighbour("acme", "-redrive");
        groups.commit(commitRequest(TOPIC, 1, 5).setGroupId(place), 8);
        pass(Duration.ofDays(3650));
        awaitExpiryCheck();

        var all = new OffsetFetchRequestData().setGroupId(place).setTopics(null);
        assertThat(groups.<OffsetFetchResponseData>ask(all, 7).topics())
                .flatMap(topic -> topic.partitions())
                .map(partition -> partition.committedOffset())
                .containsExactly(5L);
    }

    @Test
    void aConsumerWhoseGroupIsNamedLikeARedrivesKeepsItsLeaderEpoch() {
        String group = groups.neighbour("acme", "-redrive");
        OffsetCommitRequestData commit = commitRequest(TOPIC, 1, 5).setGroupId(group);
        commit.topics().getFirst().partitions().getFirst().setCommittedLeaderEpoch(3);
        groups.commit(commit, 8);
        groups.failOver();

        var all = new OffsetFetchRequestData().setGroupId(group).setTopics(null);
        assertThat(groups.<OffsetFetchResponseData>ask(all, 7).topics())
                .flatMap(topic -> topic.partitions())
                .map(partition -> partition.committedLeaderEpoch())
                .containsExactly(3);
    }

    @Test
    void theLongestRetentionTimeDoesNotWrapAround() {
        groups.commit(commitRequest(TOPIC, 1, 5).setRetentionTimeMs(Long.MAX_VALUE), 2);
        pass(Duration.ofDays(36_500));
        awaitExpiryCheck();

        assertThat(groups.committedOffset()).isEqualTo(5);
    }

    @Test
    void anOffsetDoesNotExpireWhileATransactionHasACommitPendingForIt() {
        groups.commit(5);
        pass(Duration.ofDays(7).plusMinutes(59));
        commitInATransaction(7);

        pass(Duration.ofMinutes(1));
        awaitExpiryCheck();

        assertThat(groups.committedOffset()).isEqualTo(5);
    }

    @Test
    void aTransactionCommitsItsOffsetThoughTheStoredOneFellDueMeanwhile() {
        groups.commit(5);
        commitInATransaction(9);
        pass(Duration.ofDays(4));
        commitInATransaction(10);
        pass(Duration.ofDays(4));
        awaitExpiryCheck();

        groups.broker
                .transactions
                .host()
                .end(groups.shard(), TransactionalOffsetsTest.ID, new Decision(1, 0, 1, true))
                .join();

        assertThat(groups.committedOffset()).isEqualTo(10);
    }

    private void commitInATransaction(long offset) {
        groups.broker.transactions.enlisted = CompletableFuture.completedFuture(ScriptedTransactions.granted(1));
        TxnOffsetCommitResponseData response =
                groups.ask(TransactionalOffsetsTest.request(GroupsFixture.GROUP, 1, offset), 5);
        Errors.forCode(response.topics().getFirst().partitions().getFirst().errorCode())
                .maybeThrow();
    }

    private void pass(Duration time) {
        groups.broker.setJournalMillis(groups.broker.journalMillis() + time.toMillis());
    }

    /** Commits an offset that is due at once for another group of the same shard, and waits for it to go. */
    private void awaitExpiryCheck() {
        String canary = groups.neighbour("canary");
        OffsetCommitRequestData commit = commitRequest(TOPIC, 1, 1).setGroupId(canary);
        groups.commit(commit.setRetentionTimeMs(0), 2);
        var all = new OffsetFetchRequestData().setGroupId(canary).setTopics(null);
        eventually(
                () -> groups.<OffsetFetchResponseData>ask(all, 7),
                response -> response.errorCode() == 0 && response.topics().isEmpty());
    }
}
