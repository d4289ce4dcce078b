package quire.groups.api;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.apache.kafka.common.message.OffsetCommitRequestData;
import org.apache.kafka.common.message.OffsetCommitRequestData.OffsetCommitRequestPartition;
import org.apache.kafka.common.message.OffsetCommitRequestData.OffsetCommitRequestTopic;
import org.apache.kafka.common.message.OffsetCommitResponseData;
import org.apache.kafka.common.message.OffsetCommitResponseData.OffsetCommitResponseTopic;
import org.apache.kafka.common.utils.Utils;
import quire.kafka.names.TopicNames;

/** Cuts a large commit into pieces, so that other tenants' commits can come between them, on the thread and in the log. */
final class CommitPieces {
    private static final int MAX_PARTITIONS = 1000;
    private static final int MAX_TEXT_BYTES = 96 << 10;

    private CommitPieces() {}

    /** At least one. */
    static List<OffsetCommitRequestData> split(OffsetCommitRequestData request) {
        List<OffsetCommitRequestData> pieces = new ArrayList<>(List.of(withoutOffsets(request)));
        int idBytes = Utils.utf8Length(request.groupId());
        int partitions = 0;
        long bytes = 0;
        for (OffsetCommitRequestTopic topic : request.topics()) {
            OffsetCommitRequestTopic part = null;
            for (OffsetCommitRequestPartition partition : topic.partitions()) {
                if (partitions == MAX_PARTITIONS || bytes >= MAX_TEXT_BYTES) {
                    pieces.add(withoutOffsets(request));
                    part = null;
                    partitions = 0;
                    bytes = 0;
                }
                if (part == null) {
                    part = new OffsetCommitRequestTopic().setName(topic.name()).setTopicId(topic.topicId());
                    pieces.getLast().topics().add(part);
                }
                part.partitions().add(partition);
                partitions++;
                // Each offset's record repeats both names.
                String metadata = partition.committedMetadata();
                bytes += idBytes
                        + Math.min(topic.name().length(), TopicNames.LONGEST)
                        + (metadata == null ? 0 : Utils.utf8Length(metadata));
            }
        }
        return pieces;
    }

    static OffsetCommitResponseData merge(List<OffsetCommitResponseData> answers, boolean isById) {
        Map<Object, OffsetCommitResponseTopic> topics = new LinkedHashMap<>();
        for (OffsetCommitResponseData answer : answers) {
            for (OffsetCommitResponseTopic topic : answer.topics()) {
                Object key = isById ? topic.topicId() : topic.name();
                if (topics.putIfAbsent(key, topic) instanceof OffsetCommitResponseTopic earlier) {
                    earlier.partitions().addAll(topic.partitions());
                }
            }
        }
        return new OffsetCommitResponseData().setTopics(List.copyOf(topics.values()));
    }

    private static OffsetCommitRequestData withoutOffsets(OffsetCommitRequestData request) {
        return new OffsetCommitRequestData()
                .setGroupId(request.groupId())
                .setGenerationIdOrMemberEpoch(request.generationIdOrMemberEpoch())
                .setMemberId(request.memberId())
                .setGroupInstanceId(request.groupInstanceId())
                .setRetentionTimeMs(request.retentionTimeMs());
    }
}
