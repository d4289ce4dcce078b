package quire.groups;

import static org.assertj.core.api.Assertions.assertThat;
import static quire.groups.GroupsFixture.GROUP;
import static quire.groups.GroupsFixture.OTHER_NODE;
import static quire.groups.GroupsFixture.TOPIC;
import static quire.groups.GroupsFixture.eventually;

import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.apache.kafka.common.message.ConsumerGroupHeartbeatResponseData;
import org.apache.kafka.common.protocol.Errors;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import quire.groups.coordinator.Shards;
import quire.kafka.InternalTopics;
import quire.model.metadata.Change;
import quire.model.metadata.Quota;
import quire.model.metadata.Topic;

/** A quota's refusal stops a consumer for good, so it must not come from a catalog that is out of date. */
class StaleGroupQuotaTest {
    private static final List<String> TOO_MANY_ABSENT =
            IntStream.range(0, 257).mapToObj(index -> "acme.new" + index).toList();

    private final GroupsFixture groups = GroupsFixture.inUse();

    @BeforeEach
    void fillTheQuota() {
        limitMembersTo(1);
        assertThat(join("one").join()).isEqualTo(Errors.NONE);
        assertThat(join("two").join()).isEqualTo(Errors.GROUP_MAX_SIZE_REACHED);
    }

    @AfterEach
    void close() {
        groups.close();
    }

    @Test
    void aRefusalIsRetriableIfNoControllerVouchesForTheQuota() {
        groups.broker.synced = CompletableFuture.completedFuture(false);

        assertThat(join("two").join()).isEqualTo(Errors.COORDINATOR_LOAD_IN_PROGRESS);
    }

    @Test
    void aRefusalIsRetriableIfTheQuotaTurnsOutToHaveBeenRaised() {
        var sync = new CompletableFuture<Boolean>();
        groups.broker.synced = sync;
        CompletableFuture<Errors> joined = join("two");
        eventually(() -> joined.isDone() || sync.getNumberOfDependents() > 0, Boolean::booleanValue);

        limitMembersTo(2);
        sync.complete(true);

        assertThat(joined.join()).isEqualTo(Errors.COORDINATOR_LOAD_IN_PROGRESS);
        assertThat(join("two").join()).isEqualTo(Errors.NONE);
    }

    @Test
    void aRefusalIsRetriableIfTopicsThatSeemedAbsentTurnOutToExist() {
        limitMembersTo(2);

        assertThat(joinBeforeHearingOf(() -> groups.broker.createTopic(TOO_MANY_ABSENT.getLast(), 1), TOO_MANY_ABSENT))
                .isEqualTo(Errors.COORDINATOR_LOAD_IN_PROGRESS);
        assertThat(join("two", TOO_MANY_ABSENT).join()).isEqualTo(Errors.NONE);
    }

    @Test
    void otherChangesOfMetadataDoNotPutOffATrueRefusal() {
        Runnable unrelated = () -> {
            groups.broker.createTopic("acme.unrelated", 1);
            groups.broker.addNode(9, 9099);
        };
        limitMembersTo(2);

        assertThat(joinBeforeHearingOf(unrelated, TOO_MANY_ABSENT)).isEqualTo(Errors.GROUP_MAX_SIZE_REACHED);
    }

    @Test
    void aShardThatHasGoneToAnotherNodeRefusesNoMemberForGood() {
        groups.send(GroupRequests.joining(GROUP, "one").setMemberEpoch(-1), 1).join();
        Topic shards = groups.topic(InternalTopics.GROUPS);
        String other = IntStream.iterate(0, number -> number + 1)
                .mapToObj(number -> "acme.group" + number)
                .filter(name -> shards.birthJournal(Shards.shardOf(name, shards)) != groups.journal())
                .findFirst()
                .orElseThrow();
        var joining = GroupRequests.joining(other, "one").setSubscribedTopicNames(List.of(TOPIC));
        eventually(
                () -> groups.<ConsumerGroupHeartbeatResponseData>ask(joining, 1).errorCode(), code -> code == 0);
        int journal = shards.birthJournal(Shards.shardOf(other, shards));

        assertThat(joinBeforeHearingOf(() -> groups.broker.setLeader(journal, OTHER_NODE), List.of(TOPIC)))
                .isEqualTo(Errors.COORDINATOR_LOAD_IN_PROGRESS);
        eventually(() -> join("two").join(), Errors.NONE::equals);
    }

    @Test
    void aDeletedTopicsOffsetsRefuseNoCommitForGood() {
        long old = fillTheBytesWithOffsets(500);
        var sync = new CompletableFuture<Boolean>();
        groups.broker.synced = sync;
        CompletableFuture<Errors> committed = groups.tryCommit(TOPIC, 1, 1);
        eventually(() -> committed.isDone() || sync.getNumberOfDependents() > 0, Boolean::booleanValue);

        groups.broker.change(new Change.RemoveTopic(old));
        sync.complete(true);
        groups.commit(1);

        assertThat(committed.join()).isIn(Errors.NONE, Errors.COORDINATOR_LOAD_IN_PROGRESS);
    }

    @Test
    void aDeletedTopicsOffsetsRefuseNoCommitWhileTheyGoOverSeveralTurns() {
        long old = fillTheBytesWithOffsets(9000);
        groups.broker.holdAppends(true);
        groups.broker.change(new Change.RemoveTopic(old));
        eventually(groups.broker::heldAppends, held -> held > 0);

        CompletableFuture<Errors> committed = groups.tryCommit(TOPIC, 1, 1);

        assertThat(committed).succeedsWithin(Duration.ofSeconds(30)).isEqualTo(Errors.COORDINATOR_LOAD_IN_PROGRESS);
        groups.broker.holdAppends(false);
        groups.commit(1);
    }

    @Test
    void aTrueRefusalIsFinalAgainOnceTheyHaveGone() {
        fillTheBytesWithOffsets(500);

        groups.recreateTopic();
        groups.failOver();

        eventually(() -> groups.tryCommit(TOPIC, 1, 1).join(), Errors.POLICY_VIOLATION::equals);
    }

    /** Returns the number of their topic. */
    private long fillTheBytesWithOffsets(int partitions) {
        groups.send(GroupRequests.joining(GROUP, "one").setMemberEpoch(-1), 1).join();
        long old = groups.broker.createTopic("acme.old", partitions).number();
        eventually(() -> groups.tryCommit("acme.old", partitions, 1).join(), Errors.NONE::equals);
        groups.broker.putTenant(
                "acme",
                GroupRequests.login("acme"),
                Map.of(Quota.GROUP_BYTES, groups.stats().usedBytes() / 2));
        return old;
    }

    private Errors joinBeforeHearingOf(Runnable change, List<String> topics) {
        var sync = new CompletableFuture<Boolean>();
        groups.broker.synced = sync;
        CompletableFuture<Errors> joined = join("two", topics);
        eventually(() -> joined.isDone() || sync.getNumberOfDependents() > 0, Boolean::booleanValue);
        change.run();
        sync.complete(true);
        return joined.join();
    }

    private void limitMembersTo(long members) {
        groups.broker.putTenant("acme", GroupRequests.login("acme"), Map.of(Quota.GROUP_MEMBERS, members));
    }

    private CompletableFuture<Errors> join(String member) {
        return join(member, List.of(TOPIC));
    }

    private CompletableFuture<Errors> join(String member, List<String> topics) {
        return groups.<ConsumerGroupHeartbeatResponseData>send(
                        GroupRequests.joining(GROUP, member).setSubscribedTopicNames(topics), 1)
                .thenApply(answer -> Errors.forCode(answer.errorCode()));
    }
}
