package quire.groups;

import static org.assertj.core.api.Assertions.assertThat;
import static quire.groups.GroupsFixture.TOPIC;

import java.nio.ByteBuffer;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.protocol.MessageUtil;
import org.apache.kafka.coordinator.group.generated.GroupMetadataKey;
import org.apache.kafka.coordinator.group.generated.OffsetCommitKey;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import quire.model.Outcome;
import quire.model.entry.Placeholder;

/** A record with a good checksum that the library can't read costs only its own group. */
class UnreadableGroupTest {
    private final GroupsFixture groups = GroupsFixture.inUse();
    private final GroupRequests requests = new GroupRequests(groups);
    private final String broken = groups.neighbour("other");

    @AfterEach
    void close() {
        groups.close();
    }

    @ParameterizedTest
    @ValueSource(strings = {"members", "offset", "unknown type"})
    void itIsRefusedListedAndDeletableWhileTheRestOfItsShardIsServed(String kind) {
        groups.commit(5);
        groups.commit(GroupsFixture.commitRequest(TOPIC, 1, 7).setGroupId(broken), 9);
        appendNonsense(keyOf(kind));

        groups.failOver();

        assertThat(groups.committedOffset()).isEqualTo(5);
        assertThat(requests.fetchAll(broken).errorCode()).isEqualTo(Errors.COORDINATOR_LOAD_IN_PROGRESS.code());
        assertThat(requests.list()).extracting("groupId").contains(broken);

        assertThat(requests.delete(broken)).isEqualTo(Errors.NONE);
        groups.failOver();
        assertThat(requests.offsetsOf(broken)).isEmpty();
    }

    @Test
    void aNewGroupOfTheSameNameIsServedAfterTheShardIsReadAgain() {
        appendNonsense(keyOf("members"));
        groups.failOver();
        requests.delete(broken);
        groups.commit(GroupsFixture.commitRequest(TOPIC, 1, 7).setGroupId(broken), 9);

        groups.broker.appendFault = _ -> Outcome.UNAVAILABLE;
        assertThat(groups.tryCommit(TOPIC, 1, 5).join()).isNotEqualTo(Errors.NONE);
        groups.broker.appendFault = _ -> Outcome.OK;

        assertThat(requests.offsetsOf(broken)).containsExactly(7L);
    }

    @Test
    void offsetsOnBothSidesOfAcceptedDamageAreLoaded() {
        groups.commit(5);
        groups.appendToShard(broken, Placeholder.PLAIN.toMarker().toBatch());
        groups.failOver();
        groups.commit(GroupsFixture.commitRequest(TOPIC, 1, 7).setGroupId(broken), 9);

        groups.failOver();

        assertThat(groups.committedOffset()).isEqualTo(5);
        assertThat(requests.offsetsOf(broken)).containsExactly(7L);
    }

    private byte[] keyOf(String kind) {
        ApiMessage key = kind.equals("offset")
                ? new OffsetCommitKey().setGroup(broken).setTopic(TOPIC).setPartition(1)
                : new GroupMetadataKey().setGroup(broken);
        byte[] bytes = MessageUtil.toCoordinatorTypePrefixedBytes(key);
        if (kind.equals("unknown type")) {
            ByteBuffer.wrap(bytes).putShort(Short.MAX_VALUE);
        }
        return bytes;
    }

    private void appendNonsense(byte[] key) {
        groups.appendToShard(
                broken,
                key,
                ByteBuffer.allocate(Short.BYTES).putShort(Short.MAX_VALUE).array());
    }
}
