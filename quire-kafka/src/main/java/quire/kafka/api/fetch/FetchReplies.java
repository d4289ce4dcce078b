package quire.kafka.api.fetch;

import java.util.List;
import org.apache.kafka.common.message.FetchResponseData;
import org.apache.kafka.common.message.FetchResponseData.FetchableTopicResponse;
import org.apache.kafka.common.message.FetchResponseData.NodeEndpoint;
import org.apache.kafka.common.message.FetchResponseData.PartitionData;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.record.internal.MemoryRecords;
import quire.broker.EpochEnd;
import quire.kafka.cluster.PartitionLocator;
import quire.kafka.cluster.PartitionRef;
import quire.model.metadata.NodeInfo;

/** Words a poll's portions as a Fetch response. */
final class FetchReplies {
    private static final int FIRST_VERSION_WITH_STORAGE_ERROR = 6;
    private static final int FIRST_VERSION_WITH_HINTS = 16;

    private FetchReplies() {}

    static FetchResponseData of(
            List<FetchPartitionResult> portions, int sessionId, short version, PartitionLocator directory) {
        FetchResponseData response = new FetchResponseData().setSessionId(sessionId);
        PartitionRef previous = null;
        for (FetchPartitionResult portion : portions) {
            PartitionRef partition = portion.cursor.partition;
            if (previous == null || !previous.hasTopicOf(partition)) {
                response.responses()
                        .add(new FetchableTopicResponse()
                                .setTopic(partition.name())
                                .setTopicId(partition.topicId()));
            }
            previous = partition;
            PartitionData data = describe(portion, version);
            response.responses().getLast().partitions().add(data);
            if (portion.divergence instanceof EpochEnd(int epoch, long offset)) {
                data.divergingEpoch().setEpoch(epoch).setEndOffset(offset);
            }
            if (portion.error != Errors.NONE && version >= FIRST_VERSION_WITH_HINTS) {
                addHint(portion, data, response, directory);
            }
        }
        return response;
    }

    private static PartitionData describe(FetchPartitionResult portion, short version) {
        boolean tooOld = portion.error == Errors.KAFKA_STORAGE_ERROR && version < FIRST_VERSION_WITH_STORAGE_ERROR;
        PartitionData data = new PartitionData()
                .setPartitionIndex(portion.cursor.partition.index())
                .setErrorCode((tooOld ? Errors.NOT_LEADER_OR_FOLLOWER : portion.error).code())
                .setHighWatermark(portion.nextOffset)
                .setLastStableOffset(portion.stableOffset)
                .setLogStartOffset(portion.startOffset)
                .setPreferredReadReplica(portion.referredTo)
                .setRecords(portion.records == null ? MemoryRecords.EMPTY : portion.records);
        return portion.transactions == null ? data : data.setAbortedTransactions(portion.transactions.aborted());
    }

    private static void addHint(
            FetchPartitionResult portion, PartitionData data, FetchResponseData response, PartitionLocator directory) {
        PartitionLocator.LeaderHint hint = directory.hint(portion.cursor.partition, portion.error);
        if (hint == null) {
            return;
        }
        NodeInfo leader = hint.node();
        data.currentLeader().setLeaderId(leader.id()).setLeaderEpoch(hint.epoch());
        if (response.nodeEndpoints().find(leader.id()) == null) {
            response.nodeEndpoints()
                    .add(new NodeEndpoint()
                            .setNodeId(leader.id())
                            .setHost(directory.addressOf(leader).host())
                            .setPort(directory.addressOf(leader).port())
                            .setRack(PartitionLocator.rackOf(leader)));
        }
    }
}
