package quire.groups;

import static org.assertj.core.api.Assertions.assertThat;
import static quire.groups.GroupsFixture.GROUP;
import static quire.groups.GroupsFixture.TOPIC;

import java.util.List;
import org.apache.kafka.common.errors.UnknownServerException;
import org.apache.kafka.common.message.ConsumerGroupHeartbeatRequestData;
import org.apache.kafka.common.message.JoinGroupRequestData;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.protocol.Errors;
import org.junit.jupiter.api.Test;
import quire.broker.Outcome;

class OutOfSpaceTest {
    @Test
    void joinsAndCommitsAreToldOfTheDiskWhileOffsetsCanStillBeRead() {
        try (GroupsFixture groups = GroupsFixture.inUse()) {
            groups.commit(5);
            groups.broker.outOfSpace = true;
            groups.broker.appendFault = _ -> Outcome.DISK_FULL;

            assertThat(groups.tryCommit(TOPIC, 1, 6).join()).isEqualTo(Errors.KAFKA_STORAGE_ERROR);
            for (ApiMessage join : List.of(
                    new JoinGroupRequestData().setGroupId(GROUP),
                    new ConsumerGroupHeartbeatRequestData().setGroupId(GROUP))) {
                assertThat(groups.send(join, 1).exceptionNow())
                        .isInstanceOf(UnknownServerException.class)
                        .hasMessageContaining("disks are full");
            }
            assertThat(groups.committedOffset()).isEqualTo(5);

            groups.broker.outOfSpace = false;
            groups.broker.appendFault = _ -> Outcome.OK;
            groups.commit(7);
        }
    }
}
