package quire.groups;

import static org.assertj.core.api.Assertions.assertThat;
import static quire.groups.GroupsFixture.GROUP;
import static quire.groups.GroupsFixture.OTHER_NODE;
import static quire.groups.GroupsFixture.TOPIC;

import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.apache.kafka.common.protocol.Errors;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import quire.feature.quotas.GroupHoldings;
import quire.feature.quotas.Held;
import quire.kafka.InMemoryBroker;
import quire.model.metadata.Quota;
import quire.model.metadata.Topic;

/** Other nodes' groups count against a quota. A refusal stops a consumer for good, so those nodes must first bear it out. */
class ClusterGroupQuotaTest {
    private static final Held ELSEWHERE = new Held(1, 2, 100_000);

    private final GroupsFixture groups = GroupsFixture.inUse();
    private final GroupRequests ask = new GroupRequests(groups);
    private volatile Supplier<Held> counted = () -> ELSEWHERE;

    @BeforeEach
    void leaveRoomForOneMember() {
        groups.holdings().connect(new GroupHoldings.Peers() {
            @Override
            public int nodes() {
                return 2;
            }

            @Override
            public void announceSoon() {}

            @Override
            public CompletableFuture<Held> count(String tenant) {
                return CompletableFuture.supplyAsync(counted);
            }
        });
        groups.holdings().setElsewhere("acme", ELSEWHERE);
        limit(Quota.GROUP_MEMBERS, 3);
    }

    @AfterEach
    void close() {
        groups.close();
    }

    @Test
    void membersOnOtherNodesCountUntilTheyGo() {
        assertThat(join("one")).isEqualTo(Errors.NONE);
        assertThat(join("two")).isEqualTo(Errors.GROUP_MAX_SIZE_REACHED);

        groups.holdings().setElsewhere("acme", Held.NOTHING);
        assertThat(join("two")).isEqualTo(Errors.NONE);
        assertThat(join("three")).isEqualTo(Errors.NONE);
        assertThat(join("four")).isEqualTo(Errors.GROUP_MAX_SIZE_REACHED);
    }

    @Test
    void aNodeSaysThatItHasLoadedItsJournalsOnlyOnceTheirGroupsCount() {
        groups.commit(1);
        IntStream.range(0, InMemoryBroker.JOURNALS)
                .forEach(journal -> groups.broker.setLeader(journal, GroupsFixture.OTHER_NODE));
        GroupsFixture.eventually(groups::hasLoadedAll, isLoaded -> !isLoaded);

        groups.restartWith(Groups.MEMORY_BYTES);

        GroupsFixture.eventually(groups::hasLoadedAll, isLoaded -> isLoaded);
        assertThat(groups.holdings().here("acme").groups()).isOne();
    }

    @Test
    void groupsAndBytesOnOtherNodesCount() {
        limit(Quota.GROUPS, 1);
        assertThat(groups.tryCommit(TOPIC, 1, 1).join()).isEqualTo(Errors.POLICY_VIOLATION);
        limit(Quota.GROUP_BYTES, ELSEWHERE.bytes());
        assertThat(groups.tryCommit(TOPIC, 1, 1).join()).isEqualTo(Errors.POLICY_VIOLATION);
        limit(Quota.GROUP_BYTES, 2 * ELSEWHERE.bytes());
        assertThat(groups.tryCommit(TOPIC, 1, 1).join()).isEqualTo(Errors.NONE);
    }

    @Test
    void aRefusalIsRetriableIfOtherNodesTurnOutToHoldLess() {
        assertThat(join("one")).isEqualTo(Errors.NONE);
        counted = () -> new Held(1, 1, 100_000);

        assertThat(join("two")).isEqualTo(Errors.COORDINATOR_LOAD_IN_PROGRESS);
    }

    @Test
    void aRefusalIsRetriableIfAShardChangesItsNodeDuringTheCount() {
        Topic shards = groups.topic(Topic.GROUPS);
        int journal = IntStream.range(0, shards.partitionCount())
                .map(shards::birthJournal)
                .filter(each -> each != groups.journal())
                .findFirst()
                .orElseThrow();
        assertThat(join("one")).isEqualTo(Errors.NONE);
        counted = () -> {
            groups.broker.setLeader(journal, OTHER_NODE);
            return ELSEWHERE;
        };

        assertThat(join("two")).isEqualTo(Errors.COORDINATOR_LOAD_IN_PROGRESS);
    }

    private void limit(Quota quota, long limit) {
        groups.broker.putTenant("acme", GroupRequests.login("acme"), Map.of(quota, limit));
    }

    private Errors join(String member) {
        return ask.heartbeat(GroupRequests.joining(GROUP, member).setSubscribedTopicNames(List.of(TOPIC)));
    }
}
