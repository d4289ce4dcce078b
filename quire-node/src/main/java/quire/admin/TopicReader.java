package quire.admin;

import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Predicate;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.TopicDescription;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.RetriableException;
import org.apache.kafka.common.errors.TimeoutException;
import org.apache.kafka.common.header.internals.RecordHeaders;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.record.internal.DefaultRecordBatch;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.RecordBatch;
import org.apache.kafka.common.record.internal.Records;
import org.apache.kafka.common.requests.FetchRequest;
import org.apache.kafka.common.requests.FetchResponse;
import org.apache.kafka.common.utils.Utils;
import org.apache.kafka.common.utils.internals.BufferSupplier;

/** Reads a topic one fetch at a time. Kafka's consumer would read ahead from every node, and open batches of any size. */
final class TopicReader implements AutoCloseable {
    private static final int FETCH_BYTES = 512 << 10;
    private static final int FETCH_WAIT_MILLIS = 500;
    private static final Duration PATIENCE = Duration.ofSeconds(30);

    private final Admin admin;
    private final NodeCalls calls;
    private final ReadLimits limits;
    private TopicDescription topic;

    TopicReader(Admin admin, ClientFactory clients, String name, ReadLimits limits) throws InterruptedException {
        this.admin = admin;
        this.limits = limits;
        this.topic = TopicDetails.describe(admin, name);
        this.calls = new NodeCalls(clients.adminSettings());
    }

    List<TopicPartition> partitions() {
        return topic.partitions().stream()
                .map(info -> new TopicPartition(topic.name(), info.partition()))
                .toList();
    }

    /**
     * Returns the offset from which to go on.
     *
     * @param visitor is given messages from the offset up to the end, and says whether it wants more
     */
    long readSome(TopicPartition partition, long offset, long end, Predicate<StoredMessage> visitor)
            throws InterruptedException {
        long next = offset;
        for (RecordBatch batch : fetchPatiently(partition, offset).batches()) {
            if (batch.baseOffset() < end && !batch.isControlBatch()) {
                limits.check((DefaultRecordBatch) batch);
                try (var records = batch.streamingIterator(BufferSupplier.NO_CACHING)) {
                    while (records.hasNext()) {
                        var each = records.next();
                        if (each.offset() >= offset
                                && each.offset() < end
                                && !visitor.test(new StoredMessage(
                                        partition.partition(),
                                        each.offset(),
                                        each.timestamp(),
                                        Utils.toNullableArray(each.key()),
                                        Utils.toNullableArray(each.value()),
                                        new RecordHeaders(each.headers())))) {
                            return each.offset() + 1;
                        }
                    }
                }
            }
            next = batch.nextOffset();
            if (limits.isOverdue()) {
                break;
            }
        }
        return Math.min(next, end);
    }

    /** Empty only once the limits' time is up. */
    private Records fetchPatiently(TopicPartition partition, long offset) throws InterruptedException {
        long deadlineNanos = System.nanoTime() + PATIENCE.toNanos();
        while (!limits.isOverdue()) {
            if (System.nanoTime() - deadlineNanos > 0) {
                throw new TimeoutException("nothing came from " + partition + " at offset " + offset);
            }
            try {
                Records records = fetch(partition, offset);
                if (records.batches().iterator().hasNext()) {
                    return records;
                }
            } catch (RetriableException _) {
                Thread.sleep(NodeCalls.BACKOFF_MILLIS);
                TopicDescription now = TopicDetails.describe(admin, topic.name());
                if (!now.topicId().equals(topic.topicId())) {
                    throw new KafkaException(topic.name() + " was deleted while it was read");
                }
                topic = now;
            }
        }
        return MemoryRecords.EMPTY;
    }

    private Records fetch(TopicPartition partition, long offset) {
        Node leader = topic.partitions().get(partition.partition()).leader();
        if (leader == null || leader.isEmpty()) {
            throw Errors.LEADER_NOT_AVAILABLE.exception();
        }
        var wanted = new FetchRequest.PartitionData(
                topic.topicId(), offset, FetchRequest.INVALID_LOG_START_OFFSET, FETCH_BYTES, Optional.empty());
        var reply = (FetchResponse) calls.ask(
                leader,
                FetchRequest.Builder.forConsumer(
                        ApiKeys.FETCH.latestVersion(), FETCH_WAIT_MILLIS, 1, Map.of(partition, wanted)));
        reply.error().maybeThrow();
        for (var ofTopic : reply.data().responses()) {
            for (var answer : ofTopic.partitions()) {
                Errors.forCode(answer.errorCode()).maybeThrow();
                return FetchResponse.recordsOrFail(answer);
            }
        }
        return MemoryRecords.EMPTY;
    }

    @Override
    public void close() {
        calls.close();
    }
}
