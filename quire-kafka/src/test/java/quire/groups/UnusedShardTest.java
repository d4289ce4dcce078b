package quire.groups;

import static org.assertj.core.api.Assertions.assertThat;
import static quire.groups.GroupsFixture.TOPIC;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.apache.kafka.common.message.FindCoordinatorRequestData;
import org.apache.kafka.common.message.ListGroupsRequestData;
import org.apache.kafka.common.message.ListGroupsResponseData;
import org.apache.kafka.common.message.OffsetCommitResponseData;
import org.junit.jupiter.api.Test;
import quire.kafka.compat.ClientSoftware;
import quire.model.metadata.Topic;

class UnusedShardTest {
    @Test
    void anUnusedShardServesItsFirstCommitsWithoutARefusal() {
        try (var groups = GroupsFixture.inUse()) {
            list(groups);
            List<CompletableFuture<OffsetCommitResponseData>> commits = IntStream.range(0, 2000)
                    .parallel()
                    .mapToObj(number -> groups.<OffsetCommitResponseData>send(
                            GroupsFixture.commitRequest(TOPIC, 1, 7).setGroupId("acme.g" + number), 9))
                    .toList();

            assertThat(commits)
                    .map(commit -> commit.join()
                            .topics()
                            .getFirst()
                            .partitions()
                            .getFirst()
                            .errorCode())
                    .containsOnly((short) 0);
            groups.restart();
            assertThat(list(groups).groups()).hasSize(2000);
            assertThat(groups.topic(Topic.GROUPS).partitionCount()).isEqualTo(1021);
        }
    }

    @Test
    void aClusterThatHasFewerShardsKeepsThem() {
        try (var groups = new GroupsFixture()) {
            groups.broker.createTopic(TOPIC, 1);
            groups.broker.createTopic(Topic.GROUPS, 61);
            groups.send(new FindCoordinatorRequestData().setKey(GroupsFixture.GROUP), 2)
                    .join();
            groups.commit(5);
            groups.restart();

            assertThat(groups.committedOffset()).isEqualTo(5);
            assertThat(groups.topic(Topic.GROUPS).partitionCount()).isEqualTo(61);
            assertThat(groups.shardBytes()).isPositive();
        }
    }

    private static ListGroupsResponseData list(GroupsFixture groups) {
        groups.clientSoftware = ClientSoftware.JAVA_NAME;
        return GroupsFixture.eventually(
                () -> groups.<ListGroupsResponseData>ask(new ListGroupsRequestData(), 4), all -> all.errorCode() == 0);
    }
}
