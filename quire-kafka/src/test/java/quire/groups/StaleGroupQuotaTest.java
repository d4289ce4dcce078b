package quire.groups;

import static org.assertj.core.api.Assertions.assertThat;
import static quire.groups.GroupsFixture.GROUP;
import static quire.groups.GroupsFixture.TOPIC;
import static quire.groups.GroupsFixture.eventually;

import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.apache.kafka.common.message.ConsumerGroupHeartbeatResponseData;
import org.apache.kafka.common.protocol.Errors;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import quire.model.Quota;

/** A quota's refusal stops a consumer for good, so it must not come from a catalog that is out of date. */
class StaleGroupQuotaTest {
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
    void orIfTheQuotaTurnsOutToHaveBeenRaised() {
        var sync = new CompletableFuture<Boolean>();
        groups.broker.synced = sync;
        CompletableFuture<Errors> joined = join("two");
        eventually(() -> joined.isDone() || sync.getNumberOfDependents() > 0, Boolean::booleanValue);

        limitMembersTo(2);
        sync.complete(true);

        assertThat(joined.join()).isEqualTo(Errors.COORDINATOR_LOAD_IN_PROGRESS);
        assertThat(join("two").join()).isEqualTo(Errors.NONE);
    }

    private void limitMembersTo(long members) {
        groups.broker.putTenant("acme", GroupRequests.login("acme"), Map.of(Quota.GROUP_MEMBERS, members));
    }

    private CompletableFuture<Errors> join(String member) {
        return groups.<ConsumerGroupHeartbeatResponseData>send(
                        GroupRequests.joining(GROUP, member).setSubscribedTopicNames(List.of(TOPIC)), 1)
                .thenApply(answer -> Errors.forCode(answer.errorCode()));
    }
}
