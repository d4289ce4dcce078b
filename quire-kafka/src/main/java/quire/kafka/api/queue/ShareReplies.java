package quire.kafka.api.queue;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import org.apache.kafka.common.message.ShareAcknowledgeResponseData;
import org.apache.kafka.common.message.ShareFetchResponseData;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.record.internal.MemoryRecords;
import quire.feature.queues.delivery.QueueSettings;
import quire.kafka.cluster.PartitionLocator;
import quire.kafka.cluster.PartitionRef;
import quire.model.metadata.Address;
import quire.model.metadata.NodeInfo;

/**
 * Words the results of a worker's request as a response.
 *
 * @param firstLockMillis the group's setting when the request came
 */
record ShareReplies(PartitionLocator view, ShareSession session, int firstLockMillis) {
    ShareReplies(PartitionLocator view, ShareSession session) {
        this(view, session, lockSetting(view, session));
    }

    private static int lockSetting(PartitionLocator view, ShareSession session) {
        return QueueSettings.lockMillisIn(
                view.catalog().groups().of(session.group).values());
    }

    /** No longer than any lock that the request has taken or renewed, though the setting may have changed meanwhile. */
    private int promiseLock(List<LoanRecords> delivered) {
        int millis = delivered.stream()
                .mapToInt(records -> records.loan.lease().lockMillis())
                .min()
                .orElseGet(() -> Math.min(firstLockMillis, lockSetting(view, session)));
        session.noteLocksFor(millis);
        return millis;
    }

    ShareAcknowledgeResponseData toAcknowledge(Map<PartitionRef, Errors> results) {
        var response = new ShareAcknowledgeResponseData().setAcquisitionLockTimeoutMs(promiseLock(List.of()));
        results.forEach((partition, error) -> {
            var data = new ShareAcknowledgeResponseData.PartitionData()
                    .setPartitionIndex(partition.index())
                    .setErrorCode(error.code());
            data.currentLeader().setLeaderId(-1).setLeaderEpoch(-1);
            if (view.hint(partition, error) instanceof PartitionLocator.LeaderHint(NodeInfo leader, int epoch)) {
                data.currentLeader().setLeaderId(leader.id()).setLeaderEpoch(epoch);
                if (response.nodeEndpoints().find(leader.id()) == null) {
                    Address address = view.addressOf(leader);
                    response.nodeEndpoints()
                            .add(new ShareAcknowledgeResponseData.NodeEndpoint()
                                    .setNodeId(leader.id())
                                    .setHost(address.host())
                                    .setPort(address.port())
                                    .setRack(PartitionLocator.rackOf(leader)));
                }
            }
            if (response.responses().find(partition.topicId()) == null) {
                response.responses()
                        .add(new ShareAcknowledgeResponseData.ShareAcknowledgeTopicResponse()
                                .setTopicId(partition.topicId()));
            }
            response.responses().find(partition.topicId()).partitions().add(data);
        });
        return response;
    }

    ShareFetchResponseData toFetch(
            Map<PartitionRef, Errors> acknowledged, Map<PartitionRef, Errors> refused, List<LoanRecords> delivered) {
        var response = new ShareFetchResponseData().setAcquisitionLockTimeoutMs(promiseLock(delivered));
        Map<PartitionRef, ShareFetchResponseData.PartitionData> entries = new HashMap<>(2);
        Function<PartitionRef, ShareFetchResponseData.PartitionData> entryOf =
                partition -> entries.computeIfAbsent(partition, _ -> addEntry(partition, response));
        delivered.forEach(records -> records.describeIn(entryOf.apply(records.partition)));
        acknowledged.forEach((partition, error) -> entryOf.apply(partition).setAcknowledgeErrorCode(error.code()));
        refused.forEach((partition, error) -> {
            var data = entryOf.apply(partition).setErrorCode(error.code());
            if (view.hint(partition, error) instanceof PartitionLocator.LeaderHint(NodeInfo leader, int epoch)) {
                data.currentLeader().setLeaderId(leader.id()).setLeaderEpoch(epoch);
                if (response.nodeEndpoints().find(leader.id()) == null) {
                    Address address = view.addressOf(leader);
                    response.nodeEndpoints()
                            .add(new ShareFetchResponseData.NodeEndpoint()
                                    .setNodeId(leader.id())
                                    .setHost(address.host())
                                    .setPort(address.port())
                                    .setRack(PartitionLocator.rackOf(leader)));
                }
            }
        });
        return response;
    }

    private static ShareFetchResponseData.PartitionData addEntry(
            PartitionRef partition, ShareFetchResponseData response) {
        var data = new ShareFetchResponseData.PartitionData()
                .setPartitionIndex(partition.index())
                .setRecords(MemoryRecords.EMPTY);
        data.currentLeader().setLeaderId(-1).setLeaderEpoch(-1);
        if (response.responses().find(partition.topicId()) == null) {
            response.responses()
                    .add(new ShareFetchResponseData.ShareFetchableTopicResponse().setTopicId(partition.topicId()));
        }
        response.responses().find(partition.topicId()).partitions().add(data);
        return data;
    }
}
