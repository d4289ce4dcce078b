package quire.groups.api;

import org.apache.kafka.common.message.OffsetCommitRequestData;
import org.apache.kafka.common.message.OffsetCommitRequestData.OffsetCommitRequestPartition;
import org.apache.kafka.common.message.OffsetCommitRequestData.OffsetCommitRequestTopic;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.coordinator.group.OffsetAndMetadata;
import quire.groups.coordinator.GroupTurn;
import quire.kafka.RequestContext;
import quire.kafka.cluster.TopicIds;
import quire.model.ClusterState;
import quire.model.Route;
import quire.model.Topic;

/**
 * A commit without an epoch may stand for what its consumer had read before an accepted loss, however late it comes. So it keeps
 * the {@linkplain LossMarks mark} of the commit that it replaces, until its member has given up its positions, which it is then
 * sent to do. That can have messages read twice, but none skipped.
 */
record OldMarks(ClusterState cluster, GroupTurn turn, RequestContext context, OffsetCommitRequestData request) {
    /** Changes the request's marks, or throws if the member has to rejoin first. */
    void keep() {
        for (OffsetCommitRequestTopic asked : request.topics()) {
            for (var commit : asked.partitions()) {
                if (commit.committedLeaderEpoch() < LossMarks.NO_EPOCH
                        && cluster.catalog().topic(asked.name()) instanceof Topic topic
                        && TopicIds.of(topic).equals(asked.topicId())
                        && turn.storedOffset(asked.name(), commit.partitionIndex()) instanceof OffsetAndMetadata stored
                        && stored.topicId.equals(asked.topicId())
                        && isNoNewer(commit, stored, cluster.catalog().routeOf(topic, commit.partitionIndex()))) {
                    commit.setCommittedLeaderEpoch(LossMarks.of(
                            LossMarks.toShow(commit.committedLeaderEpoch()), LossMarks.epochOf(markOf(stored))));
                }
            }
        }
    }

    private boolean isNoNewer(OffsetCommitRequestPartition commit, OffsetAndMetadata stored, Route route) {
        boolean repeats = stored.committedOffset == commit.committedOffset();
        long losses = LossMarks.mayBeFromBeforeALoss(markOf(stored), cluster, route) ? LossMarks.ofAll(cluster) : 0;
        if (losses == 0) {
            // A new leader is no reason to write a repeat.
            return repeats && markOf(stored) < LossMarks.NO_EPOCH;
        }
        boolean goesBackByItself = LostOffsets.asksByItself(context);
        if (repeats && goesBackByItself) {
            // The client corrects its position, but not the offsets that its application keeps.
            return !isOperatorsTool();
        }
        if (!turn.mayHaveOldPositions(request.memberId(), losses)) {
            return false;
        }
        // Any other client is still beyond the loss. Java's would throw at an application that has done nothing wrong.
        if (turn.sendToRejoin(request.memberId()) && !goesBackByItself && turn.isClassic()) {
            throw Errors.ILLEGAL_GENERATION.exception();
        }
        return true;
    }

    /** Nothing but its name tells a reset from the commit of a consumer that assigns itself partitions. */
    private boolean isOperatorsTool() {
        return request.memberId().isEmpty()
                && context.header().clientId() instanceof String name
                && (name.equals("quire-cli") || name.startsWith("adminclient-"));
    }

    private static int markOf(OffsetAndMetadata stored) {
        return stored.leaderEpoch.orElse(LossMarks.NO_EPOCH);
    }
}
