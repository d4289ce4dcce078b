package quire.admin;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.message.DescribeShareGroupOffsetsRequestData;
import org.apache.kafka.common.message.DescribeShareGroupOffsetsResponseData;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.DescribeShareGroupOffsetsRequest;
import org.apache.kafka.common.requests.DescribeShareGroupOffsetsResponse;
import quire.feature.queues.QueueStatus;
import quire.kafka.QueueDetails;

/** Asks for {@link QueueDetails} through Kafka's network client, since its admin client sends no tagged field of ours. */
record QueueDetailsClient(NodeCalls calls) {

    Map<TopicPartition, QueueStatus> describe(Node coordinator, String group) throws InterruptedException {
        long deadlineNanos = System.nanoTime() + TimeUnit.MILLISECONDS.toNanos(NodeCalls.TIMEOUT_MILLIS);
        var answer = ask(coordinator, group);
        while (answer.errorCode() == Errors.COORDINATOR_LOAD_IN_PROGRESS.code()
                && System.nanoTime() - deadlineNanos < 0) {
            Thread.sleep(NodeCalls.BACKOFF_MILLIS);
            answer = ask(coordinator, group);
        }
        Errors.forCode(answer.errorCode()).maybeThrow();
        Map<TopicPartition, QueueStatus> queues = new LinkedHashMap<>();
        for (var topic : answer.topics()) {
            for (var partition : topic.partitions()) {
                QueueDetails.in(partition)
                        .ifPresent(status ->
                                queues.put(new TopicPartition(topic.topicName(), partition.partitionIndex()), status));
            }
        }
        return queues;
    }

    private DescribeShareGroupOffsetsResponseData.DescribeShareGroupOffsetsResponseGroup ask(
            Node coordinator, String group) {
        var question = new DescribeShareGroupOffsetsRequestData.DescribeShareGroupOffsetsRequestGroup()
                .setGroupId(group)
                .setTopics(null);
        QueueDetails.askIn(question);
        var request = new DescribeShareGroupOffsetsRequest.Builder(
                new DescribeShareGroupOffsetsRequestData().setGroups(List.of(question)));
        return ((DescribeShareGroupOffsetsResponse) calls.ask(coordinator, request))
                .data()
                .groups()
                .getFirst();
    }
}
