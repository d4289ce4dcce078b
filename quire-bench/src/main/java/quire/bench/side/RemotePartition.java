package quire.bench.side;

import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.errors.RetriableException;
import org.apache.kafka.common.message.FetchRequestData;
import org.apache.kafka.common.message.FetchRequestData.FetchPartition;
import org.apache.kafka.common.message.FetchRequestData.FetchTopic;
import org.apache.kafka.common.message.FetchResponseData;
import org.apache.kafka.common.message.ListOffsetsRequestData;
import org.apache.kafka.common.message.ListOffsetsRequestData.ListOffsetsPartition;
import org.apache.kafka.common.message.ListOffsetsRequestData.ListOffsetsTopic;
import org.apache.kafka.common.message.ListOffsetsResponseData;
import org.apache.kafka.common.message.ListOffsetsResponseData.ListOffsetsPartitionResponse;
import org.apache.kafka.common.message.MetadataResponseData;
import org.apache.kafka.common.message.MetadataResponseData.MetadataResponseTopic;
import org.apache.kafka.common.message.ProduceResponseData;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.jspecify.annotations.Nullable;
import quire.bench.load.Payloads;
import quire.bench.wire.BatchBuilder;
import quire.bench.wire.Cluster;
import quire.bench.wire.ErrorCodes;
import quire.bench.wire.NameStyle;
import quire.bench.wire.ProduceBody;
import quire.bench.wire.RequestSender;

/** Writes and reads one partition a request at a time, following its leader and retrying until there is an answer. */
final class RemotePartition {
    private static final int FETCH_BYTES = 1 << 20;

    private record Route(Uuid topicId, InetSocketAddress leader) {}

    private final SideLoad load;
    private final String topic;
    private final int index;
    /** What its payloads are generated from. */
    private final int payloadKey;

    private volatile @Nullable Route route;

    RemotePartition(SideLoad load, String topic, int index, int payloadKey) {
        this.load = load;
        this.topic = topic;
        this.index = index;
        this.payloadKey = payloadKey;
    }

    /** Creates a side load's own topic, unless it exists. */
    static List<RemotePartition> create(SideLoad load, Cluster.Topic topic) {
        load.shared.cluster.create(List.of(topic));
        return IntStream.range(0, topic.partitions())
                .mapToObj(index -> new RemotePartition(load, topic.name(), index, index))
                .toList();
    }

    /** Returns NONE, or the error that there is no point in retrying. */
    Errors append(RequestSender sender, BatchBuilder.Stamp stamp, int count, Payloads payloads) {
        long unique = ThreadLocalRandom.current().nextLong();
        BatchBuilder.Values values = (i, out) -> payloads.put(out, payloadKey, i, unique);
        return retry(via -> sender.<ProduceResponseData, Errors>exchange(
                        via.leader,
                        (connection, reply) -> ProduceBody.send(
                                connection,
                                List.of(new ProduceBody.Part(
                                        via.topicId, index, stamp, count, payloads.size(), values)),
                                load.shared.workload.requestTimeout,
                                reply),
                        response -> Errors.forCode(response.responses()
                                .iterator()
                                .next()
                                .partitionResponses()
                                .getFirst()
                                .errorCode()))
                .filter(error -> !(error.exception() instanceof RetriableException)));
    }

    /** @param timestamp ListOffsets' mark for the earliest or the latest */
    long offset(RequestSender sender, long timestamp) {
        return offset(sender, NameStyle.asCreated(), timestamp);
    }

    /** For a login that may have another name for the topic. */
    long offset(RequestSender sender, NameStyle names, long timestamp) {
        while (!names.isKnown()) {
            MetadataResponseData answer = retry(
                    via -> sender.call(via.leader, NameStyle.questionAbout(via.topicId), new MetadataResponseData()));
            names.learn(topic, answer);
        }
        var request = new ListOffsetsRequestData()
                .setReplicaId(-1)
                .setTopics(List.of(new ListOffsetsTopic()
                        .setName(names.say(topic))
                        .setPartitions(List.of(new ListOffsetsPartition()
                                .setPartitionIndex(index)
                                .setTimestamp(timestamp)))));
        return retry(via -> sender.call(via.leader, request, new ListOffsetsResponseData())
                .map(response -> response.topics().getFirst().partitions().getFirst())
                .filter(answer -> ErrorCodes.succeeded(answer.errorCode(), "list the offsets of " + topic))
                .map(ListOffsetsPartitionResponse::offset));
    }

    /** Fetches once, checks what comes, and returns the next offset. */
    long read(RequestSender sender, long offset) {
        return retry(via -> {
            var wanted = new FetchPartition()
                    .setPartition(index)
                    .setFetchOffset(offset)
                    .setPartitionMaxBytes(FETCH_BYTES);
            var request = new FetchRequestData()
                    .setMaxWaitMs((int) load.shared.workload.fetchWait.toMillis())
                    .setMinBytes(1)
                    .setTopics(List.of(new FetchTopic().setTopicId(via.topicId).setPartitions(List.of(wanted))));
            return sender.<FetchResponseData, Optional<Long>>exchange(
                            via.leader,
                            (connection, reply) -> connection.send(request, new FetchResponseData(), reply),
                            response -> check(response, offset))
                    .flatMap(next -> next);
        });
    }

    private Optional<Long> check(FetchResponseData response, long offset) {
        if (!ErrorCodes.succeeded(response.errorCode(), "read " + topic)
                || response.responses().isEmpty()) {
            return Optional.empty();
        }
        var data = response.responses().getFirst().partitions().getFirst();
        if (!ErrorCodes.succeeded(data.errorCode(), "read " + topic)) {
            return Optional.empty();
        }
        var checker = new Checker(offset);
        if (data.records() instanceof MemoryRecords records) {
            BatchBuilder.read(records.buffer(), checker);
        }
        load.count("messagesRead", checker.next - offset);
        return Optional.of(checker.next);
    }

    private final class Checker implements BatchBuilder.Reader {
        private long next;

        Checker(long from) {
            next = from;
        }

        @Override
        public void record(long offset, ByteBuffer buffer, int position, int length) {
            if (offset > next) {
                load.violation("offsetGaps");
            }
            if (!load.shared.payloads.isIntact(buffer, position, length, payloadKey)) {
                load.violation("corrupt");
            }
            next = Math.max(next, offset + 1);
        }

        @Override
        public void corruptBatch(long baseOffset, int count) {
            load.violation("corrupt");
            next += count;
        }
    }

    private <T> T retry(Function<Route, Optional<T>> attempt) {
        while (true) {
            Route known = route;
            if (known == null) {
                route = known = lookUp();
            }
            Optional<T> answer = known == null ? Optional.empty() : attempt.apply(known);
            if (answer.isPresent()) {
                return answer.get();
            }
            load.backOff();
            route = null;
        }
    }

    private @Nullable Route lookUp() {
        MetadataResponseData metadata = load.shared.cluster.metadata(List.of(topic));
        MetadataResponseTopic described = metadata.topics().iterator().next();
        for (var partition : described.partitions()) {
            var leader = metadata.brokers().find(partition.leaderId());
            if (partition.partitionIndex() == index && leader != null) {
                return new Route(described.topicId(), new InetSocketAddress(leader.host(), leader.port()));
            }
        }
        return null;
    }
}
