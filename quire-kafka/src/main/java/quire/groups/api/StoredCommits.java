package quire.groups.api;

import java.util.regex.Pattern;
import org.apache.kafka.common.message.OffsetCommitRequestData.OffsetCommitRequestPartition;
import org.apache.kafka.common.message.OffsetFetchResponseData.OffsetFetchResponseGroup;
import org.apache.kafka.common.message.OffsetFetchResponseData.OffsetFetchResponsePartitions;
import org.apache.kafka.common.record.internal.RecordBatch;

/**
 * Commits that were stored in data format 8 may carry two things that their clients never sent, and must not read back: a number
 * below -1 in place of a missing epoch, and a stamp at the end of their metadata. New commits are stored so that they can't be
 * taken for those.
 */
final class StoredCommits {
    private static final int NO_EPOCH = RecordBatch.NO_PARTITION_LEADER_EPOCH;

    /** Stored epochs below this stand for one that the client left at 0. */
    private static final int ZEROS_END = Integer.MIN_VALUE + (1 << 28);

    private static final String STAMP_START = "\0losses:";
    private static final Pattern STAMP = Pattern.compile(Pattern.quote(STAMP_START) + "[0-9]+\\z");

    private StoredCommits() {}

    static void prepare(OffsetCommitRequestPartition commit) {
        commit.setCommittedLeaderEpoch(Math.max(NO_EPOCH, commit.committedLeaderEpoch()));
        if (commit.committedMetadata() instanceof String own
                && !withoutStamp(own).equals(own)) {
            commit.setCommittedMetadata(own + STAMP_START + 0);
        }
    }

    static OffsetFetchResponseGroup asCommitted(OffsetFetchResponseGroup group) {
        for (var offsets : group.topics()) {
            for (var commit : offsets.partitions()) {
                int epoch = commit.committedLeaderEpoch();
                commit.setCommittedLeaderEpoch(epoch < ZEROS_END ? 0 : Math.max(NO_EPOCH, epoch));
                if (commit.metadata() instanceof String stored) {
                    commit.setMetadata(withoutStamp(stored));
                }
            }
        }
        return group;
    }

    static boolean isMarked(OffsetFetchResponsePartitions stored) {
        return stored.committedLeaderEpoch() < NO_EPOCH;
    }

    /** In format 8, the number in a missing epoch's place gives the partition's epoch at the commit. 0 if it isn't known. */
    static int latestEpochRead(int stored) {
        return stored >= 0 ? stored : stored < ZEROS_END ? stored - Integer.MIN_VALUE : NO_EPOCH - stored;
    }

    private static String withoutStamp(String stored) {
        return stored.contains(STAMP_START) ? STAMP.matcher(stored).replaceFirst("") : stored;
    }
}
