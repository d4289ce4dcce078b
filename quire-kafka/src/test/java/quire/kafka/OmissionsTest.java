package quire.kafka;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.Objects;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.kafka.common.message.DescribeClusterRequestData;
import org.apache.kafka.common.message.MetadataRequestData;
import org.apache.kafka.common.protocol.ApiMessage;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import quire.model.metadata.Change;
import quire.model.metadata.NodeInfo;

class OmissionsTest {
    static Stream<ApiMessage> questions() {
        return Stream.of(new MetadataRequestData(), new DescribeClusterRequestData());
    }

    @ParameterizedTest
    @MethodSource("questions")
    void aNodeRemembersWhichNodesItHasLeftOutOfAnAnswer(ApiMessage question) {
        try (var node = new TestServer();
                var client = new RawClient(node.port)) {
            node.broker.addNode(2, 9192);
            node.broker.addNode(3, 9292);
            NodeInfo down =
                    Objects.requireNonNull(node.broker.cluster().topology().node(3));
            node.broker.change(new Change.PutNode(down.with(NodeInfo.Liveness.FENCED)));

            client.send(question);
            client.receiveFrame();

            assertThat(IntStream.of(1, 2, 3)
                            .filter(id -> node.unadvertised.wasOmittedWithin(id, Duration.ofMinutes(1), 0)))
                    .containsExactly(3);
        }
    }
}
