package quire.admin;

import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.TopicDescription;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.InterruptException;
import org.apache.kafka.common.message.ProduceRequestData;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.requests.ProduceRequest;
import org.apache.kafka.common.requests.ProduceResponse;
import quire.model.entry.BatchBytes;

/** Writes finished batches. Kafka's producer would need their messages in memory, and chooses its own producer id. */
final class BatchSender implements AutoCloseable {
    private final Admin admin;
    private final NodeCalls calls;
    private final Map<String, TopicDescription> topics = new HashMap<>();
    private long throttledUntilNanos = System.nanoTime();

    BatchSender(Admin admin, ClientFactory clients) {
        this.admin = admin;
        this.calls = new NodeCalls(clients);
    }

    /** Returns the batch's offset. It must have a producer, since it may be sent more than once. */
    long send(TopicPartition partition, BatchBytes batch) {
        try {
            return calls.patiently(
                    "the leader of " + partition,
                    () -> sendOnce(describe(partition.topic()), partition.partition(), batch),
                    topics::clear);
        } catch (InterruptedException e) {
            throw new InterruptException(e);
        }
    }

    private TopicDescription describe(String name) throws InterruptedException {
        TopicDescription topic =
                topics.get(name) instanceof TopicDescription known ? known : TopicDetails.describe(admin, name);
        topics.put(name, topic);
        return topic;
    }

    private long sendOnce(TopicDescription topic, int partition, BatchBytes batch) {
        Node leader = partition < topic.partitions().size()
                ? topic.partitions().get(partition).leader()
                : null;
        if (leader == null || leader.isEmpty()) {
            throw Errors.LEADER_NOT_AVAILABLE.exception();
        }
        var request = new ProduceRequestData().setAcks((short) -1).setTimeoutMs(NodeCalls.TIMEOUT_MILLIS);
        request.topicData()
                .add(new ProduceRequestData.TopicProduceData()
                        .setName(topic.name())
                        .setTopicId(topic.topicId())
                        .setPartitionData(List.of(new ProduceRequestData.PartitionProduceData()
                                .setIndex(partition)
                                .setRecords(MemoryRecords.readableRecords(ByteBuffer.wrap(batch.array()))))));
        var reply = (ProduceResponse) calls.ask(leader, ProduceRequest.builder(request));
        throttledUntilNanos = System.nanoTime() + TimeUnit.MILLISECONDS.toNanos(reply.throttleTimeMs());
        var answer =
                reply.data().responses().iterator().next().partitionResponses().getFirst();
        Errors error = Errors.forCode(answer.errorCode());
        if (error != Errors.NONE && error != Errors.DUPLICATE_SEQUENCE_NUMBER) {
            throw error.exception(answer.errorMessage());
        }
        return answer.baseOffset();
    }

    /** How long the tenant's quota asks it to wait before the next batch. */
    long throttleMillis() {
        return Math.max(0, TimeUnit.NANOSECONDS.toMillis(throttledUntilNanos - System.nanoTime()));
    }

    @Override
    public void close() {
        calls.close();
    }
}
