package quire.bench.side;

import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Executors;
import org.apache.kafka.common.message.ListOffsetsRequestData;
import org.apache.kafka.common.message.ListOffsetsRequestData.ListOffsetsPartition;
import org.apache.kafka.common.message.ListOffsetsRequestData.ListOffsetsTopic;
import org.apache.kafka.common.message.ListOffsetsResponseData;
import org.apache.kafka.common.message.MetadataResponseData;
import org.apache.kafka.common.requests.ListOffsetsRequest;
import quire.bench.wire.Cluster;
import quire.bench.wire.RequestSender;

/** What a lag exporter does: all topics' metadata in one request, then every partition's first and last offset. */
final class Monitor extends SideLoad {
    private final long intervalNanos;

    Monitor(SideLoads shared, Duration interval) {
        super(shared);
        intervalNanos = interval.toNanos();
    }

    @Override
    void begin(long measureFrom) {
        RequestSender sender = shared.newCaller();
        spawn(() -> {
            for (long due = measureFrom; awaitDue(due); due += intervalNanos) {
                sweep(sender);
                done(due);
            }
        });
    }

    private void sweep(RequestSender sender) {
        MetadataResponseData metadata = shared.cluster.metadata(null);
        var brokers = Cluster.brokersOf(metadata);
        for (long timestamp : List.of(ListOffsetsRequest.EARLIEST_TIMESTAMP, ListOffsetsRequest.LATEST_TIMESTAMP)) {
            try (var everyBrokerAtOnce = Executors.newVirtualThreadPerTaskExecutor()) {
                requestsByLeader(metadata, timestamp).forEach((leader, request) -> {
                    InetSocketAddress broker = brokers.get(leader);
                    if (broker != null) {
                        everyBrokerAtOnce.execute(() -> sender.call(broker, request, new ListOffsetsResponseData())
                                .ifPresent(this::countAnswers));
                    }
                });
            }
        }
    }

    private static Map<Integer, ListOffsetsRequestData> requestsByLeader(
            MetadataResponseData metadata, long timestamp) {
        Map<Integer, ListOffsetsRequestData> requests = new HashMap<>();
        for (var topic : metadata.topics()) {
            for (var partition : topic.partitions()) {
                var topics = requests.computeIfAbsent(
                                partition.leaderId(), _ -> new ListOffsetsRequestData().setReplicaId(-1))
                        .topics();
                if (topics.isEmpty() || !topics.getLast().name().equals(topic.name())) {
                    topics.add(new ListOffsetsTopic().setName(topic.name()));
                }
                topics.getLast()
                        .partitions()
                        .add(new ListOffsetsPartition()
                                .setPartitionIndex(partition.partitionIndex())
                                .setTimestamp(timestamp));
            }
        }
        return requests;
    }

    private void countAnswers(ListOffsetsResponseData response) {
        count(
                "offsetsListed",
                response.topics().stream()
                        .flatMap(topic -> topic.partitions().stream())
                        .filter(answer -> answer.errorCode() == 0)
                        .count());
    }
}
