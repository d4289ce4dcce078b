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

/** Words a poll's results as a Fetch response. */
final class FetchReplies {
    private static final int FIRST_VERSION_WITH_STORAGE_ERROR = 6;
    private static final int FIRST_VERSION_WITH_HINTS = 16;

    private FetchReplies() {}

    static FetchResponseData of(
            List<FetchPartitionResult> results, int sessionId, short version, PartitionLocator locator) {
        FetchResponseData response = new FetchResponseData().setSessionId(sessionId);
        PartitionRef previous = null;
        for (FetchPartitionResult result : results) {
            PartitionRef partition = result.cursor.partition;
            if (previous == null || !previous.hasTopicOf(partition)) {
                response.responses()
                        .add(new FetchableTopicResponse()
                                .setTopic(partition.name())
                                .setTopicId(partition.topicId()));
            }
            previous = partition;
            PartitionData data = describe(result, version);
            response.responses().getLast().partitions().add(data);
            if (result.divergence instanceof EpochEnd(int epoch, long offset)) {
                data.divergingEpoch().setEpoch(epoch).setEndOffset(offset);
            }
            if (result.error != Errors.NONE && version >= FIRST_VERSION_WITH_HINTS) {
                addHint(result, data, response, locator);
            }
        }
        return response;
    }

    private static PartitionData describe(FetchPartitionResult result, short version) {
        boolean tooOld = result.error == Errors.KAFKA_STORAGE_ERROR && version < FIRST_VERSION_WITH_STORAGE_ERROR;
        PartitionData data = new PartitionData()
                .setPartitionIndex(result.cursor.partition.index())
                .setErrorCode((tooOld ? Errors.NOT_LEADER_OR_FOLLOWER : result.error).code())
                .setHighWatermark(result.nextOffset)
                .setLastStableOffset(result.stableOffset)
                .setLogStartOffset(result.startOffset)
                .setPreferredReadReplica(result.referredTo)
                .setRecords(result.records == null ? MemoryRecords.EMPTY : result.records);
        return result.transactions == null ? data : data.setAbortedTransactions(result.transactions.aborted());
    }

    private static void addHint(
            FetchPartitionResult result, PartitionData data, FetchResponseData response, PartitionLocator locator) {
        PartitionLocator.LeaderHint hint = locator.hint(result.cursor.partition, result.error);
        if (hint == null) {
            return;
        }
        NodeInfo leader = hint.node();
        data.currentLeader().setLeaderId(leader.id()).setLeaderEpoch(hint.epoch());
        if (response.nodeEndpoints().find(leader.id()) == null) {
            response.nodeEndpoints()
                    .add(new NodeEndpoint()
                            .setNodeId(leader.id())
                            .setHost(locator.addressOf(leader).host())
                            .setPort(locator.addressOf(leader).port())
                            .setRack(PartitionLocator.rackOf(leader)));
        }
    }
}
