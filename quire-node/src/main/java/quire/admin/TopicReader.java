package quire.admin;

import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.PriorityQueue;
import java.util.Set;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.TopicDescription;
import org.apache.kafka.common.IsolationLevel;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.RetriableException;
import org.apache.kafka.common.errors.TimeoutException;
import org.apache.kafka.common.message.FetchResponseData.AbortedTransaction;
import org.apache.kafka.common.message.FetchResponseData.PartitionData;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.requests.FetchRequest;
import org.apache.kafka.common.requests.FetchResponse;
import quire.model.entry.BatchBytes;

/** Reads a topic one fetch at a time. Kafka's consumer would read ahead from every node, and open batches of any size. */
final class TopicReader implements AutoCloseable {
    private static final int FETCH_BYTES = 512 << 10;
    private static final int FETCH_WAIT_MILLIS = 500;
    private static final Duration PATIENCE = Duration.ofSeconds(30);

    enum Outcome {
        /** Or written outside any transaction. */
        COMMITTED,
        ABORTED,
        /** A transaction's, at or beyond the first one that is still open. */
        UNDECIDED
    }

    record Batch(BatchBytes bytes, Outcome outcome) {}

    private final Admin admin;
    private final NodeCalls calls;
    private final ReadLimits limits;
    private TopicDescription topic;

    TopicReader(Admin admin, ClientFactory clients, String name, ReadLimits limits) throws InterruptedException {
        this.admin = admin;
        this.limits = limits;
        this.topic = TopicDetails.describe(admin, name);
        this.calls = new NodeCalls(clients);
    }

    List<TopicPartition> partitions() {
        return topic.partitions().stream()
                .map(info -> new TopicPartition(topic.name(), info.partition()))
                .toList();
    }

    /** Those of one fetch, with transactions' markers. There are none only once the limits' time is up. */
    List<Batch> batchesFrom(TopicPartition partition, long offset) throws InterruptedException {
        PartitionData answer = fetchPatiently(partition, offset, IsolationLevel.READ_UNCOMMITTED);
        List<BatchBytes> batches = batchesIn(answer);
        long stable = answer.lastStableOffset();
        if (batches.stream()
                .noneMatch(batch -> batch.isTransactional() && batch.baseOffset() < stable && offset < stable)) {
            return batches.stream()
                    .map(batch -> new Batch(batch, batch.isTransactional() ? Outcome.UNDECIDED : Outcome.COMMITTED))
                    .toList();
        }
        // Only such a fetch is told of aborts.
        return withAborts(fetchPatiently(partition, offset, IsolationLevel.READ_COMMITTED));
    }

    private static List<Batch> withAborts(PartitionData answer) {
        var ahead = new PriorityQueue<>(Comparator.comparingLong(AbortedTransaction::firstOffset));
        ahead.addAll(Objects.requireNonNullElse(answer.abortedTransactions(), List.of()));
        Set<Long> aborting = new HashSet<>();
        List<Batch> batches = new ArrayList<>();
        for (BatchBytes batch : batchesIn(answer)) {
            while (!ahead.isEmpty() && ahead.element().firstOffset() < batch.endOffset()) {
                aborting.add(ahead.remove().producerId());
            }
            boolean isAborted = batch.isTransactional() && aborting.contains(batch.producerId());
            batches.add(new Batch(batch, isAborted ? Outcome.ABORTED : Outcome.COMMITTED));
            if (batch.isMarker()) {
                aborting.remove(batch.producerId());
            }
        }
        return batches;
    }

    private static List<BatchBytes> batchesIn(PartitionData answer) {
        ByteBuffer rest = ((MemoryRecords) FetchResponse.recordsOrFail(answer)).buffer();
        List<BatchBytes> batches = new ArrayList<>();
        while (rest.remaining() >= BatchBytes.HEADER_BYTES && BatchBytes.sizeAt(rest) <= rest.remaining()) {
            byte[] batch = new byte[BatchBytes.sizeAt(rest)];
            rest.get(batch);
            batches.add(new BatchBytes(batch));
        }
        return batches;
    }

    /** Empty only once the limits' time is up. */
    private PartitionData fetchPatiently(TopicPartition partition, long offset, IsolationLevel isolation)
            throws InterruptedException {
        long deadlineNanos = System.nanoTime() + PATIENCE.toNanos();
        while (!limits.isOverdue()) {
            if (System.nanoTime() - deadlineNanos > 0) {
                throw new TimeoutException("nothing came from " + partition + " at offset " + offset);
            }
            try {
                PartitionData answer = fetch(partition, offset, isolation);
                if (FetchResponse.recordsSize(answer) > 0) {
                    return answer;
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
        return new PartitionData();
    }

    private PartitionData fetch(TopicPartition partition, long offset, IsolationLevel isolation) {
        Node leader = topic.partitions().get(partition.partition()).leader();
        if (leader == null || leader.isEmpty()) {
            throw Errors.LEADER_NOT_AVAILABLE.exception();
        }
        var wanted = new FetchRequest.PartitionData(
                topic.topicId(), offset, FetchRequest.INVALID_LOG_START_OFFSET, FETCH_BYTES, Optional.empty());
        var reply = (FetchResponse) calls.ask(
                leader,
                FetchRequest.Builder.forConsumer(
                                ApiKeys.FETCH.latestVersion(), FETCH_WAIT_MILLIS, 1, Map.of(partition, wanted))
                        .isolationLevel(isolation));
        reply.error().maybeThrow();
        for (var ofTopic : reply.data().responses()) {
            for (var answer : ofTopic.partitions()) {
                Errors.forCode(answer.errorCode()).maybeThrow();
                return answer;
            }
        }
        return new PartitionData();
    }

    @Override
    public void close() {
        calls.close();
    }
}
