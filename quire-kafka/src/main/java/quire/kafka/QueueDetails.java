package quire.kafka;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.List;
import java.util.Optional;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.message.AlterShareGroupOffsetsRequestData;
import org.apache.kafka.common.message.DescribeShareGroupOffsetsRequestData;
import org.apache.kafka.common.message.DescribeShareGroupOffsetsResponseData;
import org.apache.kafka.common.protocol.Message;
import org.apache.kafka.common.protocol.types.RawTaggedField;
import quire.feature.queues.QueueStatus;
import quire.model.codec.ByteReader;
import quire.model.codec.ByteWriter;

/**
 * Carries a whole {@link QueueStatus} in DescribeShareGroupOffsets, which has fields only for the start and the lag. A request asks for
 * it with a tagged field on a group, and gets the same tag on each partition, and on the group with its full name. Other clients neither send nor get it.
 * The same tag on AlterShareGroupOffsets makes that a redrive of parked messages. A second tag on a group asks about SQS's queues instead.
 */
public final class QueueDetails {
    /** Kafka numbers its tags from 0. */
    private static final int TAG = 10_000;

    private static final int SQS_TAG = TAG + 1;

    public static final int SQS_QUEUES_AT_ONCE = 100;

    private QueueDetails() {}

    /** On a request's only group, whose id then means nothing. A node that understands it marks its answer in the same way. */
    public static void markAsAboutSqs(Message group) {
        group.unknownTaggedFields().add(new RawTaggedField(SQS_TAG, new byte[0]));
    }

    public static boolean isAboutSqs(Message group) {
        return group.unknownTaggedFields().stream().anyMatch(field -> field.tag() == SQS_TAG);
    }

    public static void askIn(DescribeShareGroupOffsetsRequestData.DescribeShareGroupOffsetsRequestGroup group) {
        group.unknownTaggedFields().add(new RawTaggedField(TAG, new byte[0]));
    }

    public static boolean areWantedIn(
            DescribeShareGroupOffsetsRequestData.DescribeShareGroupOffsetsRequestGroup group) {
        return dataIn(group).isPresent();
    }

    public static void addTo(
            DescribeShareGroupOffsetsResponseData.DescribeShareGroupOffsetsResponsePartition partition,
            QueueStatus status) {
        partition
                .unknownTaggedFields()
                .add(new RawTaggedField(
                        TAG, new ByteWriter().struct(status, QueueStatus::write).toArray()));
    }

    public static Optional<QueueStatus> in(
            DescribeShareGroupOffsetsResponseData.DescribeShareGroupOffsetsResponsePartition partition) {
        return dataIn(partition).map(data -> new ByteReader(data).struct(QueueStatus::read));
    }

    public static void addFullName(DescribeShareGroupOffsetsResponseData.DescribeShareGroupOffsetsResponseGroup group) {
        group.unknownTaggedFields().add(new RawTaggedField(TAG, group.groupId().getBytes(UTF_8)));
    }

    public static Optional<String> fullNameIn(
            DescribeShareGroupOffsetsResponseData.DescribeShareGroupOffsetsResponseGroup group) {
        return dataIn(group).map(data -> new String(data, UTF_8));
    }

    /**
     * Asks for a partition's parked messages to be redriven, but for so many. Its offset is negative, so that a node which doesn't know
     * the tag refuses the request, and resets nothing.
     */
    public static AlterShareGroupOffsetsRequestData redrive(String group, TopicPartition partition, long kept) {
        var topic = new AlterShareGroupOffsetsRequestData.AlterShareGroupOffsetsRequestTopic()
                .setTopicName(partition.topic())
                .setPartitions(List.of(new AlterShareGroupOffsetsRequestData.AlterShareGroupOffsetsRequestPartition()
                        .setPartitionIndex(partition.partition())
                        .setStartOffset(-1 - kept)));
        var request = new AlterShareGroupOffsetsRequestData().setGroupId(group);
        request.topics().add(topic);
        request.unknownTaggedFields().add(new RawTaggedField(TAG, new byte[0]));
        return request;
    }

    public static boolean isRedrive(AlterShareGroupOffsetsRequestData request) {
        return dataIn(request).isPresent();
    }

    private static Optional<byte[]> dataIn(Message part) {
        return part.unknownTaggedFields().stream()
                .filter(field -> field.tag() == TAG)
                .findFirst()
                .map(RawTaggedField::data);
    }
}
