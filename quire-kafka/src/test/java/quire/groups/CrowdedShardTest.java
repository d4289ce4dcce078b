package quire.groups;

import static org.assertj.core.api.Assertions.assertThat;
import static quire.groups.GroupsFixture.eventually;

import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.apache.kafka.common.message.ListGroupsRequestData;
import org.apache.kafka.common.message.OffsetFetchRequestData;
import org.apache.kafka.common.message.OffsetFetchRequestData.OffsetFetchRequestGroup;
import org.apache.kafka.common.message.OffsetFetchResponseData;
import org.apache.kafka.common.message.OffsetFetchResponseData.OffsetFetchResponseGroup;
import org.apache.kafka.common.protocol.Errors;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import quire.groups.coordinator.Shards;
import quire.kafka.InternalTopics;

/** Whatever a node let into a shard, a node of the same size can load again, at least for the shard's other groups. */
class CrowdedShardTest {
    /** What a node with a heap of 512 MiB gives to groups. */
    private static final long NODE_BYTES = (512L << 20) / 10 * 3;

    private static final int PARTITIONS = 1000;

    private final GroupsFixture groups = GroupsFixture.inUse();
    private final GroupRequests ask = new GroupRequests(groups);

    @AfterEach
    void close() {
        groups.close();
    }

    @Test
    void tenantsWithinTheirQuotasDoNotKeepABystandersGroupFromLoading() {
        crowdTheShard();

        groups.restartWith(NODE_BYTES);

        assertThat(groups.committedOffset()).isEqualTo(7);
    }

    @Test
    void aNodeThatCannotEvenIndexThemRefusesOnlyThoseTenantsAndLosesNothingOfTheirs() {
        crowdTheShard();
        var question = new OffsetFetchRequestData()
                .setGroups(List.of(new OffsetFetchRequestGroup()
                        .setGroupId(groupsInTheBystandersShard("one").getFirst())
                        .setTopics(null)));
        Supplier<OffsetFetchResponseGroup> crowding =
                () -> groups.<OffsetFetchResponseData>ask(question, 9).groups().getFirst();

        groups.restartWith(NODE_BYTES / 50);

        assertThat(groups.committedOffset()).isEqualTo(7);
        groups.commit(8);
        assertThat(crowding.get().errorCode()).isEqualTo(Errors.COORDINATOR_LOAD_IN_PROGRESS.code());
        assertThat(groups.send(new ListGroupsRequestData(), 5)).failsWithin(Duration.ofSeconds(30));

        groups.restartWith(2 * NODE_BYTES);

        assertThat(groups.committedOffset()).isEqualTo(8);
        assertThat(eventually(crowding, answer -> answer.errorCode() == 0)
                        .topics()
                        .getFirst()
                        .partitions())
                .hasSize(PARTITIONS);
    }

    private void crowdTheShard() {
        groups.restartWith(NODE_BYTES);
        ask.awaitAllShards();
        groups.commit(7);
        for (String tenant : List.of("one", "two", "three")) {
            groups.broker.putTenant(tenant, GroupRequests.login(tenant), Map.of());
            String topic = (tenant + ".").concat("x".repeat(249)).substring(0, 249);
            groups.broker.createTopic(topic, PARTITIONS);
            for (String group : groupsInTheBystandersShard(tenant)) {
                if (!ask.commit(group, topic, PARTITIONS, 1, "").equals(Set.of(Errors.NONE))) {
                    break;
                }
            }
        }
        assertThat(groups.committedOffset()).isEqualTo(7);
    }

    private List<String> groupsInTheBystandersShard(String tenant) {
        var shards = groups.topic(InternalTopics.GROUPS);
        return IntStream.iterate(0, number -> number + 1)
                .mapToObj(number -> tenant + ".group" + number)
                .filter(name -> Shards.shardOf(name, shards) == Shards.shardOf(GroupsFixture.GROUP, shards))
                .limit(100)
                .toList();
    }
}
