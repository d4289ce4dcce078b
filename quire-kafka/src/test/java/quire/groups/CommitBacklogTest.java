package quire.groups;

import static org.assertj.core.api.Assertions.assertThat;
import static quire.groups.GroupsFixture.GROUP;
import static quire.groups.GroupsFixture.TOPIC;

import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.apache.kafka.common.message.HeartbeatRequestData;
import org.apache.kafka.common.message.HeartbeatResponseData;
import org.apache.kafka.common.protocol.Errors;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;
import quire.model.RequestCancellation;

/** librdkafka repeats a refused commit by itself, after the later ones that it has sent meanwhile. */
class CommitBacklogTest {
    private static final int BACKLOG = 21_000;
    private static final Duration PATIENCE = Duration.ofSeconds(60);

    private final GroupsFixture groups = GroupsFixture.inUse();
    private final CompletableFuture<Long> resumed = new CompletableFuture<>();

    @AfterEach
    void close() {
        resumed.complete(0L);
        groups.close();
    }

    @Test
    void aCommitWaitsHoweverManyAreAheadOfIt() {
        List<CompletableFuture<Errors>> commits = queueCommits();
        CompletableFuture<Errors> last = groups.tryCommit(TOPIC, 1, 2);
        resumed.complete(0L);

        assertThat(last).succeedsWithin(PATIENCE).isEqualTo(Errors.NONE);
        assertThat(commits.stream().map(CompletableFuture::join).distinct()).containsExactly(Errors.NONE);
        assertThat(groups.committedOffset()).isEqualTo(2);
    }

    @Test
    void aHeartbeatBehindThemIsLookedAtBeforeItIsAnswered() {
        queueCommits();
        var request = new HeartbeatRequestData().setGroupId(GROUP).setMemberId("nobody");
        var answer = groups.<HeartbeatResponseData>send(request, 0).thenApply(it -> Errors.forCode(it.errorCode()));
        resumed.complete(0L);

        assertThat(answer).succeedsWithin(PATIENCE).isEqualTo(Errors.UNKNOWN_MEMBER_ID);
    }

    @Test
    @ExpectedToFail("a repeated commit can't be told from a step back")
    void aCommitThatIsRepeatedAfterAFailoverLowersNothing() {
        groups.loseLeadership();
        assertThat(groups.tryCommit(TOPIC, 1, 1).join()).isEqualTo(Errors.NOT_COORDINATOR);
        groups.regainLeadership();
        groups.commit(2);

        groups.commit(1);

        assertThat(groups.committedOffset()).isEqualTo(2);
    }

    @Test
    @ExpectedToFail("a commit is refused while its shard loads, and later ones are taken")
    void aCommitThatIsRepeatedAfterItsShardHasLoadedLowersNothing() {
        groups.commit(1);
        groups.loseLeadership();
        groups.broker.damaged = true;
        groups.regainLeadership();
        CompletableFuture<Errors> early = groups.tryCommit(TOPIC, 1, 2);
        groups.broker.damaged = false;
        groups.commit(3);

        if (early.join() != Errors.NONE) {
            groups.commit(2);
        }

        assertThat(groups.committedOffset()).isEqualTo(3);
    }

    /** The first holds up the coordinator's thread, when that asks whether its client is still there. */
    private List<CompletableFuture<Errors>> queueCommits() {
        groups.cancellation = resumed::join;
        var commits = IntStream.range(0, BACKLOG)
                .mapToObj(_ -> groups.tryCommit(TOPIC, 1, 1))
                .toList();
        groups.cancellation = RequestCancellation.CERTAIN;
        return commits;
    }
}
