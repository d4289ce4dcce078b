package quire.groups.coordinator;

import org.apache.kafka.common.message.OffsetCommitRequestData;
import org.apache.kafka.common.message.OffsetCommitRequestData.OffsetCommitRequestPartition;
import org.apache.kafka.common.message.OffsetCommitRequestData.OffsetCommitRequestTopic;
import org.apache.kafka.common.message.OffsetCommitResponseData;
import org.apache.kafka.common.message.OffsetCommitResponseData.OffsetCommitResponsePartition;
import org.apache.kafka.common.message.OffsetCommitResponseData.OffsetCommitResponseTopic;
import org.apache.kafka.common.message.TxnOffsetCommitRequestData;
import org.apache.kafka.common.message.TxnOffsetCommitRequestData.TxnOffsetCommitRequestPartition;
import org.apache.kafka.common.message.TxnOffsetCommitRequestData.TxnOffsetCommitRequestTopic;
import org.apache.kafka.common.message.TxnOffsetCommitResponseData;
import org.apache.kafka.common.message.TxnOffsetCommitResponseData.TxnOffsetCommitResponsePartition;
import org.apache.kafka.common.message.TxnOffsetCommitResponseData.TxnOffsetCommitResponseTopic;

/** Converts between TxnOffsetCommit and OffsetCommit, which say the same of a group's offsets in different classes. */
public final class TransactionalCommits {
    private TransactionalCommits() {}

    public static OffsetCommitRequestData asOrdinary(TxnOffsetCommitRequestData request) {
        var ordinary = new OffsetCommitRequestData()
                .setGroupId(request.groupId())
                .setGenerationIdOrMemberEpoch(request.generationIdOrMemberEpoch())
                .setMemberId(request.memberId())
                .setGroupInstanceId(request.groupInstanceId());
        for (var topic : request.topics()) {
            var copy = new OffsetCommitRequestTopic().setName(topic.name()).setTopicId(topic.topicId());
            topic.partitions()
                    .forEach(each -> copy.partitions()
                            .add(new OffsetCommitRequestPartition()
                                    .setPartitionIndex(each.partitionIndex())
                                    .setCommittedOffset(each.committedOffset())
                                    .setCommittedLeaderEpoch(each.committedLeaderEpoch())
                                    .setCommittedMetadata(each.committedMetadata())));
            ordinary.topics().add(copy);
        }
        return ordinary;
    }

    static TxnOffsetCommitRequestData asTransactional(OffsetCommitRequestData request) {
        var transactional = new TxnOffsetCommitRequestData()
                .setGroupId(request.groupId())
                .setGenerationIdOrMemberEpoch(request.generationIdOrMemberEpoch())
                .setMemberId(request.memberId())
                .setGroupInstanceId(request.groupInstanceId());
        for (var topic : request.topics()) {
            var copy = new TxnOffsetCommitRequestTopic().setName(topic.name()).setTopicId(topic.topicId());
            topic.partitions()
                    .forEach(each -> copy.partitions()
                            .add(new TxnOffsetCommitRequestPartition()
                                    .setPartitionIndex(each.partitionIndex())
                                    .setCommittedOffset(each.committedOffset())
                                    .setCommittedLeaderEpoch(each.committedLeaderEpoch())
                                    .setCommittedMetadata(each.committedMetadata())));
            transactional.topics().add(copy);
        }
        return transactional;
    }

    static OffsetCommitResponseData asOrdinary(TxnOffsetCommitResponseData response) {
        var ordinary = new OffsetCommitResponseData();
        for (var topic : response.topics()) {
            var copy = new OffsetCommitResponseTopic().setName(topic.name()).setTopicId(topic.topicId());
            topic.partitions()
                    .forEach(each -> copy.partitions()
                            .add(new OffsetCommitResponsePartition()
                                    .setPartitionIndex(each.partitionIndex())
                                    .setErrorCode(each.errorCode())));
            ordinary.topics().add(copy);
        }
        return ordinary;
    }

    public static TxnOffsetCommitResponseData asTransactional(OffsetCommitResponseData response) {
        var transactional = new TxnOffsetCommitResponseData();
        for (var topic : response.topics()) {
            var copy = new TxnOffsetCommitResponseTopic().setName(topic.name()).setTopicId(topic.topicId());
            topic.partitions()
                    .forEach(each -> copy.partitions()
                            .add(new TxnOffsetCommitResponsePartition()
                                    .setPartitionIndex(each.partitionIndex())
                                    .setErrorCode(each.errorCode())));
            transactional.topics().add(copy);
        }
        return transactional;
    }
}
