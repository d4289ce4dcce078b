package quire.kafka.api.query;

import java.nio.ByteBuffer;
import java.util.AbstractList;
import java.util.List;
import java.util.stream.Stream;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.message.DescribeTopicPartitionsRequestData;
import org.apache.kafka.common.message.DescribeTopicPartitionsRequestData.Cursor;
import org.apache.kafka.common.message.DescribeTopicPartitionsRequestData.TopicRequest;
import org.apache.kafka.common.message.DescribeTopicPartitionsResponseData;
import org.apache.kafka.common.message.DescribeTopicPartitionsResponseData.DescribeTopicPartitionsResponsePartition;
import org.apache.kafka.common.message.DescribeTopicPartitionsResponseData.DescribeTopicPartitionsResponseTopic;
import org.apache.kafka.common.message.MetadataResponseData.MetadataResponsePartition;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.Errors;
import org.jspecify.annotations.Nullable;
import quire.kafka.AuthorizedOperations;
import quire.kafka.InternalTopics;
import quire.kafka.cluster.PartitionLocator;
import quire.kafka.cluster.TopicIds;
import quire.kafka.net.Endpoint;
import quire.kafka.net.InFlightRequest;
import quire.kafka.net.NamelessTopics;
import quire.kafka.spec.ApiSpec;
import quire.kafka.spec.Cost;
import quire.kafka.spec.NameFields;
import quire.kafka.spec.OnDisconnect;
import quire.model.WatchedFuture;
import quire.model.metadata.Topic;

/**
 * One connection's DescribeTopicPartitions requests. They say what Metadata does, a page at a time and in the order of the
 * names. A page is as large as its client asks, since it costs no more than Metadata would.
 */
public record TopicPagesApi(PartitionLocator locator) implements Endpoint {
    private static final int MAX_FRAME_BYTES = 4 << 20;

    private record Wanted(String name, @Nullable Topic topic) {}

    public static ApiSpec spec(PartitionLocator locator) {
        return ApiSpec.perConnection(
                ApiKeys.DESCRIBE_TOPIC_PARTITIONS,
                NameFields.of("topics.name", "cursor.topicName", "nextCursor.topicName"),
                Cost.ofSurvey(MAX_FRAME_BYTES, Cost.Reply.REPORT),
                OnDisconnect.SKIP,
                (_, caller) -> new TopicPagesApi(locator.seenBy(caller)));
    }

    @Override
    public void serve(InFlightRequest inFlight, ByteBuffer body) {
        inFlight.handle(body, true, kept -> {
            var request = inFlight.parse(new DescribeTopicPartitionsRequestData(), kept);
            if (!hasValidCursor(request)) {
                return WatchedFuture.failedFuture(Errors.INVALID_REQUEST.exception());
            }
            return locator.whenCurrent(() -> page(request), inFlight.context().background());
        });
    }

    private static boolean hasValidCursor(DescribeTopicPartitionsRequestData request) {
        Cursor cursor = request.cursor();
        return cursor == null
                || (cursor.partitionIndex() >= 0
                        && (request.topics().isEmpty()
                                || request.topics().stream()
                                        .anyMatch(topic -> topic.name().equals(cursor.topicName()))));
    }

    private DescribeTopicPartitionsResponseData page(DescribeTopicPartitionsRequestData request) {
        Cursor from = request.cursor() == null ? new Cursor() : request.cursor();
        var response = new DescribeTopicPartitionsResponseData();
        var nameless = new NamelessTopics();
        int room = Math.max(1, request.responsePartitionLimit());
        List<Wanted> wanted = namesFrom(from.topicName(), request)
                .map(name -> new Wanted(name, locator.topic(name, Uuid.ZERO_UUID)))
                .toList();
        var rows = new PartitionRows(locator.broker());
        for (Wanted each : wanted) {
            String name = each.name();
            if (room == 0) {
                response.setNextCursor(cursorAt(name, 0));
                break;
            }
            Topic topic = each.topic() instanceof Topic found && !rows.isGone(found) ? found : null;
            if (topic == null && request.topics().isEmpty()) {
                continue;
            }
            var described = new DescribeTopicPartitionsResponseTopic();
            nameless.name(name, described::setName);
            response.topics().add(described);
            Errors error = topic == null ? MetadataApi.errorFor(locator, name, Uuid.ZERO_UUID, true) : Errors.NONE;
            described.setErrorCode(error.code());
            if (error != Errors.TOPIC_AUTHORIZATION_FAILED) {
                described.setTopicAuthorizedOperations(AuthorizedOperations.onTopic(locator.caller(), name));
            }
            if (topic == null) {
                continue;
            }
            int first = name.equals(from.topicName()) ? Math.min(from.partitionIndex(), topic.partitionCount()) : 0;
            int count = Math.min(room, topic.partitionCount() - first);
            described
                    .setTopicId(TopicIds.of(topic))
                    .setIsInternal(InternalTopics.contains(name))
                    .setPartitions(new Page(rows.of(topic).subList(first, first + count)));
            room -= count;
            if (first + count < topic.partitionCount()) {
                response.setNextCursor(cursorAt(name, first + count));
                break;
            }
        }
        nameless.restore();
        return response;
    }

    private Stream<String> namesFrom(String first, DescribeTopicPartitionsRequestData request) {
        Stream<String> names = request.topics().isEmpty()
                ? locator.topics().stream().map(Topic::name)
                : request.topics().stream().map(TopicRequest::name);
        return names.filter(name -> name.compareTo(first) >= 0).sorted().distinct();
    }

    private static DescribeTopicPartitionsResponseData.Cursor cursorAt(String topic, int partition) {
        return new DescribeTopicPartitionsResponseData.Cursor()
                .setTopicName(topic)
                .setPartitionIndex(partition);
    }

    /** Its items are made as the encoder visits them, so that a large page holds none. */
    private static final class Page extends AbstractList<DescribeTopicPartitionsResponsePartition> {
        private final List<MetadataResponsePartition> rows;

        Page(List<MetadataResponsePartition> rows) {
            this.rows = rows;
        }

        @Override
        public DescribeTopicPartitionsResponsePartition get(int index) {
            MetadataResponsePartition row = rows.get(index);
            return new DescribeTopicPartitionsResponsePartition()
                    .setErrorCode(row.errorCode())
                    .setPartitionIndex(row.partitionIndex())
                    .setLeaderId(row.leaderId())
                    .setLeaderEpoch(row.leaderEpoch())
                    .setReplicaNodes(row.replicaNodes())
                    .setIsrNodes(row.isrNodes())
                    .setOfflineReplicas(row.offlineReplicas())
                    // Only in-sync replicas can lead. Java's client fails on a null here.
                    .setEligibleLeaderReplicas(List.of())
                    .setLastKnownElr(List.of());
        }

        @Override
        public int size() {
            return rows.size();
        }
    }
}
