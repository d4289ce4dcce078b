package quire.feature.tiering.status;

import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import quire.feature.tiering.bucket.BucketTraffic;

/**
 * One node's dealings with the bucket. Sizes and ages are those of the journals that it leads.
 *
 * @param trouble why it can't use the bucket, or empty
 * @param waitingBytes committed, and not yet uploaded and read back
 * @param waitedMillis the age of the oldest of those
 * @param isBehind whether that is well over what the settings allow
 * @param storedBytes in the objects that count, of which {@code liveBytes} are retained
 * @param evictedBytes retained, and only in the bucket
 * @param diskSecondsLeft how long its disk would take writes if the bucket took no more; null if it is given none
 * @param restoredFrom the other prefixes under which the cluster may read messages; null from a node of an earlier release
 */
public record TierStatus(
        int node,
        String trouble,
        long waitingBytes,
        long waitedMillis,
        boolean isBehind,
        long storedBytes,
        long liveBytes,
        long evictedBytes,
        long retiredObjects,
        boolean holdsDeletions,
        long backupLagMillis,
        @Nullable Long diskSecondsLeft,
        Map<BucketTraffic.Request, BucketTraffic.Counts> requests,
        long damagedReads,
        long failedReads,
        long readMemoryBytes,
        List<String> warnings,
        @Nullable List<String> restoredFrom) {}
