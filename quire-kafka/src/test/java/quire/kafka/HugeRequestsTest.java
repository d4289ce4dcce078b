package quire.kafka;

import static org.assertj.core.api.Assertions.assertThat;
import static quire.kafka.Requests.batch;
import static quire.kafka.Requests.write;

import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.apache.kafka.common.message.ProduceRequestData;
import org.apache.kafka.common.message.ProduceRequestData.PartitionProduceData;
import org.apache.kafka.common.message.ProduceRequestData.TopicProduceData;
import org.apache.kafka.common.message.ProduceResponseData;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.junit.jupiter.api.Test;
import quire.model.metadata.Topic;

class HugeRequestsTest {
    private static final int PARTITIONS = 40;

    @Test
    void twoTenantsHugeRequestsAreHeldOneAtATimeAndBothStored() throws Exception {
        try (var node = new SecureServer();
                RawClient acme = node.connectAs("acme");
                RawClient mallory = node.connectAs("mallory")) {
            node.broker.holdAppends(true);
            long before = node.server.stats().requests();
            var first = write(acme, node.broker.createTopic("acme.wide", PARTITIONS));
            TestServer.await("the first has come", () -> node.server.stats().requests() > before);
            long read = node.server.stats().bytesIn();
            var second = write(mallory, node.broker.createTopic("mallory.wide", PARTITIONS));
            TestServer.await("the second is coming", () -> node.server.stats().bytesIn() > read + 8000);
            try (RawClient other = node.connectAs("operator")) {
                other.ping();
            }

            assertThat(node.server.stats().heldRequestBytes()).isBetween(36_000_000L, 40_000_000L);
            node.broker.holdAppends(false);
            assertThat(List.of(first, second))
                    .allSatisfy(errors -> assertThat(errors)
                            .succeedsWithin(TestServer.PATIENCE)
                            .isEqualTo(Set.of()));
        }
    }

    @Test
    void aSteadySenderKeepsItsTurnWhileAnotherWaits() throws Exception {
        try (var node = new SecureServer();
                RawClient acme = node.connectAs("acme");
                RawClient mallory = node.connectAs("mallory")) {
            byte[] frame = acme.frame(request(node.broker.createTopic("acme.wide", PARTITIONS)), 9);
            int step = frame.length / 60;
            acme.write(Arrays.copyOf(frame, step));
            TestServer.await("the first has the turn", () -> node.server.stats().heldRequestBytes() > frame.length);
            var second = write(mallory, node.broker.createTopic("mallory.wide", PARTITIONS));

            for (int at = step; at < frame.length; at += step) {
                Thread.sleep(100);
                acme.write(Arrays.copyOfRange(frame, at, Math.min(frame.length, at + step)));
            }

            assertThat(SecureServer.errorsIn(acme.receive(ProduceResponseData.class)))
                    .isEmpty();
            assertThat(second).succeedsWithin(TestServer.PATIENCE).isEqualTo(Set.of());
        }
    }

    private static ProduceRequestData request(Topic topic) {
        MemoryRecords large = batch("x".repeat(900_000));
        var request = new ProduceRequestData().setAcks((short) -1).setTimeoutMs(60_000);
        request.topicData()
                .add(new TopicProduceData()
                        .setName(topic.name())
                        .setPartitionData(IntStream.range(0, PARTITIONS)
                                .mapToObj(index -> new PartitionProduceData()
                                        .setIndex(index)
                                        .setRecords(large))
                                .toList()));
        return request;
    }

    private static CompletableFuture<Set<Errors>> write(RawClient client, Topic topic) {
        return CompletableFuture.supplyAsync(
                () -> {
                    client.send(request(topic), 9);
                    return SecureServer.errorsIn(client.receive(ProduceResponseData.class));
                },
                Thread::startVirtualThread);
    }
}
