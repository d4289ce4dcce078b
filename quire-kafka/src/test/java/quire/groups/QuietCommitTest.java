package quire.groups;

import static org.assertj.core.api.Assertions.assertThat;
import static quire.groups.GroupsFixture.GROUP;
import static quire.groups.GroupsFixture.TOPIC;

import java.net.InetSocketAddress;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.apache.kafka.common.message.DeleteGroupsRequestData;
import org.apache.kafka.common.message.JoinGroupResponseData;
import org.apache.kafka.common.message.OffsetDeleteRequestData;
import org.apache.kafka.common.message.OffsetDeleteRequestData.OffsetDeleteRequestPartition;
import org.apache.kafka.common.message.OffsetDeleteRequestData.OffsetDeleteRequestTopic;
import org.apache.kafka.common.protocol.Errors;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import quire.kafka.LateRequestCheck;
import quire.model.RequestCancellation;

/** A request that ends its connection's silence waits for a hang-up only if it could undo something. */
class QuietCommitTest {
    private final GroupsFixture groups = GroupsFixture.inUse();

    /** Begins now. Settling it takes no time. */
    private static final class Silence implements LateRequestCheck {
        private final long fromNanos = System.nanoTime();
        private final boolean endsInHangUp;
        volatile boolean wasAwaited;

        Silence(boolean endsInHangUp) {
            this.endsInHangUp = endsInHangUp;
        }

        @Override
        public long silentFromNanos() {
            return fromNanos;
        }

        @Override
        public RequestCancellation socket() {
            return () -> wasAwaited && endsInHangUp ? GONE : 0;
        }

        @Override
        public CompletableFuture<Void> settle() {
            wasAwaited = true;
            return CompletableFuture.completedFuture(null);
        }

        @Override
        public boolean isSettled() {
            return wasAwaited;
        }

        @Override
        public boolean isCleared() {
            return wasAwaited;
        }
    }

    @AfterEach
    void stop() {
        groups.close();
    }

    @Test
    void aGroupsFirstCommitDoesNotWait() {
        assertCommitsAtOnce(new Silence(false), 20);
    }

    @Test
    void commitsDoNotWaitForWhatOthersDidBeforeTheSilenceOrForTheirOwnConnections() {
        elsewhere(() -> groups.commit(10));
        var silence = new Silence(false);

        assertCommitsAtOnce(silence, 20);
        assertCommitsAtOnce(silence, 30);
    }

    @Test
    void aCommitDoesNotWaitBecauseAnotherMemberHasCommittedItsOwnPartition() {
        var silence = new Silence(false);
        var others = GroupsFixture.commitRequest(TOPIC, 1, 7);
        others.topics().getFirst().partitions().getFirst().setPartitionIndex(1);
        elsewhere(() -> groups.commit(others, 9));

        assertCommitsAtOnce(silence, 20);
    }

    /** The other connection rewinds, repeats the stored offset, or goes further. */
    @ParameterizedTest
    @ValueSource(longs = {5, 10, 100})
    void aHeldUpCommitDoesNotUndoAnotherConnections(long later) {
        groups.commit(10);
        var silence = new Silence(true);
        elsewhere(() -> groups.commit(later));

        assertIsRefused(silence, later);
    }

    @Test
    void aCommitThatHadToWaitIsMadeIfItsClientIsStillThere() {
        var silence = new Silence(false);
        elsewhere(() -> groups.commit(5));

        assertThat(commitAfter(silence, 20)).isEqualTo(Errors.NONE);

        assertThat(silence.wasAwaited).isTrue();
        assertThat(groups.committedOffset()).isEqualTo(20);
    }

    @Test
    void aHeldUpCommitDoesNotBringBackADeletedGroup() {
        groups.commit(10);
        var silence = new Silence(true);
        elsewhere(() -> groups.ask(new DeleteGroupsRequestData().setGroupsNames(List.of(GROUP)), 2));

        assertIsRefused(silence, -1);
    }

    @Test
    void aHeldUpCommitDoesNotBringBackADeletedOffset() {
        groups.commit(10);
        var silence = new Silence(true);
        var deletion = new OffsetDeleteRequestData().setGroupId(GROUP);
        deletion.topics()
                .add(new OffsetDeleteRequestTopic()
                        .setName(TOPIC)
                        .setPartitions(List.of(new OffsetDeleteRequestPartition())));
        elsewhere(() -> groups.ask(deletion, 0));

        assertIsRefused(silence, -1);
    }

    @Test
    void aHeldUpCommitDoesNotApplyToTheNextTopicOfThatName() {
        var silence = new Silence(true);
        groups.recreateTopic();

        assertIsRefused(silence, -1);
    }

    @Test
    void aHeldUpCommitWaitsIfTheShardWasAwayDuringTheSilence() {
        groups.commit(10);
        var silence = new Silence(true);
        groups.failOver();

        assertIsRefused(silence, 10);
    }

    @Test
    void aStaticMemberWaitsOnlyForItsFirstJoinWhichCouldFenceAnother() {
        var join = GroupRequests.joinOf(GROUP, new byte[0])
                .setGroupInstanceId("till-1")
                .setRebalanceTimeoutMs(5000);
        var first = new Silence(false);
        var second = new Silence(false);

        JoinGroupResponseData joined = after(first, () -> groups.ask(join, 5));
        JoinGroupResponseData again = after(second, () -> groups.ask(join.setMemberId(joined.memberId()), 5));

        assertThat(List.of(joined, again)).allMatch(answer -> answer.errorCode() == 0);
        assertThat(first.wasAwaited).isTrue();
        assertThat(second.wasAwaited).isFalse();
    }

    private void assertCommitsAtOnce(Silence silence, long offset) {
        assertThat(commitAfter(silence, offset)).isEqualTo(Errors.NONE);
        assertThat(silence.wasAwaited).isFalse();
        assertThat(groups.committedOffset()).isEqualTo(offset);
    }

    private void assertIsRefused(Silence silence, long offsetThatStays) {
        assertThat(commitAfter(silence, 20)).isEqualTo(Errors.COORDINATOR_NOT_AVAILABLE);
        assertThat(silence.wasAwaited).isTrue();
        assertThat(groups.committedOffset()).isEqualTo(offsetThatStays);
    }

    private Errors commitAfter(Silence silence, long offset) {
        return after(silence, () -> groups.tryCommit(TOPIC, 1, offset).join());
    }

    private <T> T after(Silence silence, Supplier<T> request) {
        groups.cancellation = silence;
        try {
            return request.get();
        } finally {
            groups.cancellation = RequestCancellation.CERTAIN;
        }
    }

    private void elsewhere(Runnable requests) {
        InetSocketAddress own = groups.client;
        groups.client = new InetSocketAddress("127.0.0.1", 2);
        requests.run();
        groups.client = own;
    }
}
