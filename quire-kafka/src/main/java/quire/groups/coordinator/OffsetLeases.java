package quire.groups.coordinator;

import java.time.Duration;
import java.util.List;
import org.apache.kafka.common.record.internal.RecordBatch;
import org.apache.kafka.common.requests.OffsetCommitRequest;
import org.apache.kafka.coordinator.common.runtime.CoordinatorRecord;
import org.apache.kafka.coordinator.group.GroupCoordinatorServices;
import org.apache.kafka.coordinator.group.OffsetAndMetadata;
import org.apache.kafka.coordinator.group.OffsetMetadataManager;
import org.apache.kafka.coordinator.group.generated.OffsetCommitKey;
import org.apache.kafka.coordinator.group.generated.OffsetCommitValue;
import org.jspecify.annotations.Nullable;

/**
 * Spares the log the commits of an idle consumer, which repeat its offsets every few seconds. All that a repeat changes is
 * the time from which the offsets expire. So each is written as if it were committed an hour from now, and that record also
 * stands for every repeat until then. For the scheduler's thread.
 */
final class OffsetLeases {
    private static final long LEASE_MILLIS = Duration.ofHours(1).toMillis();

    private final OffsetMetadataManager offsets;

    OffsetLeases(OffsetMetadataManager offsets) {
        this.offsets = offsets;
    }

    /**
     * What to write for a commit that the library has accepted: all of its records, or none.
     *
     * @param inDoubt the log may come to hold other offsets than the library's, which only a write would find out
     */
    List<CoordinatorRecord> toWrite(List<CoordinatorRecord> commit, boolean inDoubt) {
        if (!inDoubt && areAllCovered(commit)) {
            return List.of();
        }
        for (CoordinatorRecord record : commit) {
            OffsetCommitValue value = valueOf(record);
            value.setCommitTimestamp(value.commitTimestamp() + LEASE_MILLIS);
        }
        return commit;
    }

    @Nullable
    OffsetAndMetadata latest(OffsetCommitKey key) {
        return GroupCoordinatorServices.latestOffset(offsets, key);
    }

    private boolean areAllCovered(List<CoordinatorRecord> commit) {
        for (CoordinatorRecord record : commit) {
            if (!covers(latest((OffsetCommitKey) record.key()), valueOf(record))) {
                return false;
            }
        }
        return true;
    }

    /** An offset with a retention time of its own expires at exactly that time, so it has no lease. */
    private static boolean covers(@Nullable OffsetAndMetadata stored, OffsetCommitValue repeat) {
        return stored != null
                && stored.committedOffset == repeat.offset()
                && stored.leaderEpoch.orElse(RecordBatch.NO_PARTITION_LEADER_EPOCH) == repeat.leaderEpoch()
                && stored.metadata.equals(repeat.metadata())
                && stored.topicId.equals(repeat.topicId())
                && stored.commitTimestampMs >= repeat.commitTimestamp()
                && stored.expireTimestampMs.isEmpty()
                && repeat.expireTimestamp() == OffsetCommitRequest.DEFAULT_TIMESTAMP;
    }

    private static OffsetCommitValue valueOf(CoordinatorRecord record) {
        return (OffsetCommitValue) record.value().message();
    }
}
