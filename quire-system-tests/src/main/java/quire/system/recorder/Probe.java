package quire.system.recorder;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.errors.RetriableException;
import org.apache.kafka.common.message.FetchRequestData;
import org.apache.kafka.common.message.FetchRequestData.FetchPartition;
import org.apache.kafka.common.message.FetchRequestData.FetchTopic;
import org.apache.kafka.common.message.FetchResponseData;
import org.apache.kafka.common.message.ListOffsetsRequestData;
import org.apache.kafka.common.message.ListOffsetsRequestData.ListOffsetsPartition;
import org.apache.kafka.common.message.ListOffsetsRequestData.ListOffsetsTopic;
import org.apache.kafka.common.message.ListOffsetsResponseData;
import org.apache.kafka.common.message.MetadataRequestData;
import org.apache.kafka.common.message.MetadataRequestData.MetadataRequestTopic;
import org.apache.kafka.common.message.MetadataResponseData;
import org.apache.kafka.common.message.OffsetFetchRequestData;
import org.apache.kafka.common.message.OffsetFetchRequestData.OffsetFetchRequestTopic;
import org.apache.kafka.common.message.OffsetFetchResponseData;
import org.apache.kafka.common.message.ProduceRequestData;
import org.apache.kafka.common.message.ProduceRequestData.PartitionProduceData;
import org.apache.kafka.common.message.ProduceRequestData.TopicProduceData;
import org.apache.kafka.common.message.ProduceResponseData;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.RecordBatch;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.apache.kafka.common.requests.ListOffsetsRequest;
import org.apache.kafka.common.utils.Utils;
import quire.system.TestCluster;
import quire.system.history.Event.CommittedOffset;
import quire.system.history.Event.EmptyRead;
import quire.system.history.Event.LatestOffset;
import quire.system.history.Event.LeaderSeen;
import quire.system.history.Event.Message;
import quire.system.history.Event.OffsetForTime;
import quire.system.history.Event.OutOfRange;
import quire.system.history.Event.Read;
import quire.system.history.Event.StartOffset;
import quire.system.history.Event.UnknownTopic;
import quire.system.history.Event.Write;

/**
 * Questions for one node, asked whether or not it leads, is cut off or has just returned. A stock client leaves such
 * a node at the first hint, and so would seldom hear its wrong answers. The versions used name topics by name.
 */
final class Probe {
    private static final int PROBE_MESSAGE_BYTES = 50;
    private static final int FETCH_BYTES_PER_PARTITION = 4096;

    /** Less than a node that is short of memory makes a fetch wait, before it sends it away empty. */
    private static final int LONE_FETCH_MILLIS = 800;

    private final RecordingSession session;
    private final RawConnection connection;
    private final String source;
    private final int node;
    private final String rack;
    private final Map<String, List<Integer>> lastLeaderAndEpoch = new HashMap<>();
    private long nextSequence;
    private volatile boolean answered;

    Probe(RecordingSession session, RawConnection connection, String source, int node) {
        this.node = node;
        this.rack = session.namesRacks ? TestCluster.rackOf(node) : "";
        this.session = session;
        this.connection = connection;
        this.source = source;
    }

    /** Whether the node has ever given an answer that was not a refusal. */
    boolean wasAnswered() {
        return answered;
    }

    void latestOffsets(List<TopicPartition> partitions) {
        listOffsets(partitions, ListOffsetsRequest.LATEST_TIMESTAMP);
    }

    void startOffsets(List<TopicPartition> partitions) {
        listOffsets(partitions, ListOffsetsRequest.EARLIEST_TIMESTAMP);
    }

    /** Asks about a moment between now and nine minutes ago, most often a recent one. */
    void offsetsForTime(List<TopicPartition> partitions) {
        long ageMillis = (long) Math.pow(2, ThreadLocalRandom.current().nextDouble(19));
        listOffsets(partitions, Write.timestampOf(session.now()) - ageMillis);
    }

    void metadata(List<TopicPartition> partitions) {
        var request = new MetadataRequestData().setAllowAutoTopicCreation(false);
        byTopic(partitions).keySet().forEach(name -> request.topics().add(new MetadataRequestTopic().setName(name)));
        long askedAt = session.now();
        connection.ask(request, 12, new MetadataResponseData()).ifPresent(response -> {
            for (var topic : response.topics()) {
                succeeded(topic.errorCode(), askedAt, topic.name());
                for (var partition : topic.partitions()) {
                    String name = topic.name() + "-" + partition.partitionIndex();
                    List<Integer> seen = List.of(partition.leaderId(), partition.leaderEpoch());
                    session.leaders.put(name, partition.leaderId());
                    if (partition.leaderEpoch() >= 0 && !seen.equals(lastLeaderAndEpoch.put(name, seen))) {
                        session.history.add(new LeaderSeen(
                                session.now(), source, name, partition.leaderId(), partition.leaderEpoch()));
                    }
                }
            }
        });
    }

    /** Fetches from just after the last acknowledged message: past a deposed leader's end, or in its unsafe tail. */
    void fetch(List<TopicPartition> partitions) {
        fetchFrom(partitions, session::acknowledgedEnd, 0);
    }

    /** Fetches from up to a few thousand messages back: most often from one of the last few pieces, or a trimmed one. */
    void fetchOld(List<TopicPartition> partitions) {
        // A partition may be left out to make room for others, but not when it is alone and the fetch can wait.
        fetchFrom(partitions, this::someWayBack, 0).forEach((partition, offset) -> {
            long askedAt = session.now();
            boolean isEmpty = !fetchFrom(List.of(partition), _ -> offset, LONE_FETCH_MILLIS)
                    .isEmpty();
            long at = session.now();
            if (isEmpty && at - askedAt < LONE_FETCH_MILLIS * 1000L) {
                session.history.add(new EmptyRead(askedAt, at, source, partition.toString(), offset));
            }
        });
    }

    private long someWayBack(TopicPartition partition) {
        long back = (long) Math.pow(2, ThreadLocalRandom.current().nextDouble(12));
        return Math.max(0, session.acknowledgedEnd(partition) - back);
    }

    /** Returns the offsets below a high watermark for which it got neither messages nor an error. */
    private Map<TopicPartition, Long> fetchFrom(
            List<TopicPartition> partitions, Function<TopicPartition, Long> offsetOf, int maxWaitMillis) {
        Map<TopicPartition, Long> offsets = partitions.stream().collect(Collectors.toMap(p -> p, offsetOf));
        Map<TopicPartition, Long> leftOut = new HashMap<>();
        var request = new FetchRequestData()
                .setRackId(rack)
                .setMaxWaitMs(maxWaitMillis)
                .setMinBytes(maxWaitMillis > 0 ? 1 : 0);
        byTopic(partitions)
                .forEach((name, ofTopic) -> request.topics()
                        .add(new FetchTopic()
                                .setTopic(name)
                                .setPartitions(ofTopic.stream()
                                        .map(p -> new FetchPartition()
                                                .setPartition(p.partition())
                                                .setFetchOffset(offsets.getOrDefault(p, 0L))
                                                .setPartitionMaxBytes(FETCH_BYTES_PER_PARTITION))
                                        .toList())));
        long askedAt = session.now();
        connection.ask(request, 12, new FetchResponseData()).ifPresent(response -> {
            for (var topic : response.responses()) {
                for (var answer : topic.partitions()) {
                    var partition = new TopicPartition(topic.topic(), answer.partitionIndex());
                    long from = offsets.getOrDefault(partition, 0L);
                    if (answer.errorCode() == Errors.OFFSET_OUT_OF_RANGE.code()) {
                        session.history.add(new OutOfRange(askedAt, session.now(), source, partition.toString(), from));
                    } else if (succeeded(answer.errorCode(), askedAt, topic.topic())
                            && answer.records() instanceof MemoryRecords records) {
                        recordRead(partition, from, records);
                        if (!rack.isEmpty() && answer.highWatermark() >= 0) {
                            recordEnds(askedAt, partition.toString(), answer);
                        }
                        if (records.sizeInBytes() == 0 && from < answer.highWatermark()) {
                            leftOut.put(partition, from);
                        }
                    }
                }
            }
        });
        return leftOut;
    }

    /** A follower's must be as current as a leader's. */
    private void recordEnds(long askedAt, String partition, FetchResponseData.PartitionData answer) {
        recordOffset(askedAt, partition, ListOffsetsRequest.LATEST_TIMESTAMP, answer.highWatermark());
        recordOffset(askedAt, partition, ListOffsetsRequest.EARLIEST_TIMESTAMP, answer.logStartOffset());
        if (session.leaders.getOrDefault(partition, node) != node) {
            session.readsFromFollowers.incrementAndGet();
        }
    }

    void produce(List<TopicPartition> partitions) {
        TopicPartition partition = partitions.get(ThreadLocalRandom.current().nextInt(partitions.size()));
        long sequence = nextSequence++;
        byte[] value = RecordedPayloads.value(PROBE_MESSAGE_BYTES);
        long askedAt = session.now();
        var message = new SimpleRecord(Write.timestampOf(askedAt), RecordedPayloads.key(source, sequence), value);
        var request = new ProduceRequestData().setAcks((short) -1).setTimeoutMs(1500);
        request.topicData()
                .add(new TopicProduceData()
                        .setName(partition.topic())
                        .setPartitionData(List.of(new PartitionProduceData()
                                .setIndex(partition.partition())
                                .setRecords(MemoryRecords.withRecords(Compression.NONE, message)))));
        var answer = connection
                .ask(request, 9, new ProduceResponseData())
                .map(response -> response.responses()
                        .iterator()
                        .next()
                        .partitionResponses()
                        .getFirst());
        Errors error = answer.map(a -> Errors.forCode(a.errorCode())).orElse(Errors.NETWORK_EXCEPTION);
        boolean acknowledged = succeeded(error.code(), askedAt, partition.topic());
        session.history.add(new Write(
                askedAt,
                session.now(),
                source,
                sequence,
                partition.toString(),
                RecordedPayloads.checksum(value),
                acknowledged ? answer.orElseThrow().baseOffset() : -1,
                acknowledged ? "" : error.name()));
    }

    void groupOffsets(String group, List<TopicPartition> partitions) {
        var request = new OffsetFetchRequestData().setGroupId(group);
        byTopic(partitions)
                .forEach((name, ofTopic) -> request.topics()
                        .add(new OffsetFetchRequestTopic()
                                .setName(name)
                                .setPartitionIndexes(ofTopic.stream()
                                        .map(TopicPartition::partition)
                                        .toList())));
        long askedAt = session.now();
        connection
                .ask(request, 7, new OffsetFetchResponseData())
                .filter(response -> response.errorCode() == Errors.NONE.code())
                .ifPresent(response -> {
                    for (var topic : response.topics()) {
                        for (var answer : topic.partitions()) {
                            if (succeeded(answer.errorCode(), askedAt, topic.name())) {
                                String partition = topic.name() + "-" + answer.partitionIndex();
                                session.history.add(new CommittedOffset(
                                        askedAt, session.now(), source, group, partition, answer.committedOffset()));
                            }
                        }
                    }
                });
    }

    private void listOffsets(List<TopicPartition> partitions, long timestamp) {
        var request = new ListOffsetsRequestData().setReplicaId(ListOffsetsRequest.CONSUMER_REPLICA_ID);
        byTopic(partitions)
                .forEach((name, ofTopic) -> request.topics()
                        .add(new ListOffsetsTopic()
                                .setName(name)
                                .setPartitions(ofTopic.stream()
                                        .map(p -> new ListOffsetsPartition()
                                                .setPartitionIndex(p.partition())
                                                .setTimestamp(timestamp))
                                        .toList())));
        long askedAt = session.now();
        connection.ask(request, 6, new ListOffsetsResponseData()).ifPresent(response -> {
            for (var topic : response.topics()) {
                for (var answer : topic.partitions()) {
                    if (succeeded(answer.errorCode(), askedAt, topic.name())) {
                        String partition = topic.name() + "-" + answer.partitionIndex();
                        recordOffset(askedAt, partition, timestamp, answer.offset());
                    }
                }
            }
        });
    }

    private void recordOffset(long askedAt, String partition, long timestamp, long offset) {
        if (timestamp == ListOffsetsRequest.LATEST_TIMESTAMP) {
            session.history.add(new LatestOffset(askedAt, session.now(), source, partition, offset));
        } else if (timestamp == ListOffsetsRequest.EARLIEST_TIMESTAMP) {
            session.history.add(new StartOffset(askedAt, session.now(), source, partition, offset));
        } else {
            session.history.add(new OffsetForTime(askedAt, session.now(), source, partition, timestamp, offset));
        }
    }

    private void recordRead(TopicPartition partition, long from, MemoryRecords records) {
        List<Message> messages = new ArrayList<>();
        for (RecordBatch batch : records.batches()) {
            batch.ensureValid();
            for (var record : batch) {
                if (record.offset() >= from) {
                    messages.add(RecordedPayloads.describe(
                            record.offset(),
                            batch.partitionLeaderEpoch(),
                            Utils.toArray(record.key()),
                            Utils.toArray(record.value())));
                }
            }
        }
        if (!messages.isEmpty()) {
            session.history.add(new Read(session.now(), source, partition.toString(), from, messages));
        }
    }

    /** Records the refusals that say something: "no such topic", and any that a client would not retry. */
    private boolean succeeded(short code, long askedAt, String topic) {
        Errors error = Errors.forCode(code);
        if (error == Errors.UNKNOWN_TOPIC_OR_PARTITION) {
            session.history.add(new UnknownTopic(askedAt, session.now(), source, topic));
        } else if (error != Errors.NONE && !(error.exception() instanceof RetriableException)) {
            session.history.mishap(source + " got " + error + " about " + topic);
        }
        answered |= error == Errors.NONE;
        return error == Errors.NONE;
    }

    private static Map<String, List<TopicPartition>> byTopic(List<TopicPartition> partitions) {
        return partitions.stream().collect(Collectors.groupingBy(TopicPartition::topic));
    }
}
