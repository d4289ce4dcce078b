package quire.kafka;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.Set;
import org.apache.kafka.common.message.OffsetCommitResponseData;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.protocol.Errors;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import quire.model.metadata.Topic;

/** The real coordinator behind a real connection. A commit ends a silence, and writes behind it could hide a hang-up. */
class QuietConnectionTest {
    private static final String GROUP = "acme.billing";

    private final SecureServer node = new SecureServer();
    private final Topic orders = node.broker.createTopic("acme.orders", 1);
    private final RawClient quiet = node.connectAs("acme");
    private final RawClient other = node.connectAs("acme");

    QuietConnectionTest() throws IOException {}

    @AfterEach
    void stop() {
        quiet.close();
        other.close();
        node.close();
    }

    @Test
    void aCommitThatCouldUndoAnotherConnectionsIsRefused() throws InterruptedException {
        SecureServer.commit(quiet, GROUP, orders);
        SecureServer.commit(other, GROUP, orders);

        assertThat(commitAheadOfWritesAfterASilence()).containsExactly(Errors.COORDINATOR_NOT_AVAILABLE);
    }

    @Test
    void aCommitIsMadeIfAnotherConnectionCommittedOnlyBeforeTheSilence() throws InterruptedException {
        SecureServer.commit(other, GROUP, orders);
        quiet.ping();

        assertThat(commitAheadOfWritesAfterASilence()).isEmpty();
    }

    @Test
    void aGroupsFirstCommitIsMadeThoughItsShardLoadedDuringTheSilence() throws InterruptedException {
        quiet.ping();
        loadShard();

        assertThat(commitAheadOfWritesAfterASilence()).isEmpty();
    }

    @Test
    void aGroupsFirstCommitIsMadeThoughItIsTheFirstRequestToItsShard() throws InterruptedException {
        quiet.ping();
        loadShard(GROUP + "-other");

        assertThat(commitAheadOfWritesAfterASilence()).isEmpty();
    }

    private void loadShard() {
        loadShard(GROUP);
    }

    private void loadShard(String group) {
        var target = Trespasses.Target.of(orders, group);
        other.call(Trespasses.request(ApiKeys.FIND_COORDINATOR, target, 4), ApiMessage.class);
        TestServer.await(
                "the group has a coordinator",
                () -> SecureServer.errorsIn(
                                other.call(Trespasses.request(ApiKeys.OFFSET_FETCH, target, 10), ApiMessage.class))
                        .isEmpty());
    }

    private Set<Errors> commitAheadOfWritesAfterASilence() throws InterruptedException {
        var bytes = new ByteArrayOutputStream();
        bytes.writeBytes(
                quiet.frame(Trespasses.request(ApiKeys.OFFSET_COMMIT, Trespasses.Target.of(orders, GROUP), 10), 10));
        bytes.writeBytes(quiet.frame(
                Requests.produce(orders.name(), 0, Requests.batch("x".repeat(20_000))), Requests.PRODUCE_BY_NAME));
        Thread.sleep(1100);
        quiet.write(bytes.toByteArray());
        return SecureServer.errorsIn(quiet.receive(OffsetCommitResponseData.class));
    }
}
