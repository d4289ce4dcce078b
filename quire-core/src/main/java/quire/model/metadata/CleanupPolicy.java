package quire.model.metadata;

import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import quire.model.codec.MalformedException;

/**
 * How a topic's messages may go, by Kafka's settings of the same names. A policy that neither deletes nor compacts keeps all.
 *
 * @param deletes whether {@code retention.ms} and {@code retention.bytes} apply
 * @param compacts whether a message may go once a later one has its key
 * @param tombstoneMillis how long a key's deletion can still be read after it was first cleaned
 * @param minLagMillis no younger message is cleaned
 * @param maxLagMillis a partition is cleaned once a message is older, however little that gains
 * @param dirtyRatio otherwise, this share of the bytes that a pass would read must be uncleaned
 * @param segmentMillis with {@code segmentBytes}, the most of its newest messages that Kafka would leave uncleaned
 */
public record CleanupPolicy(
        boolean deletes,
        boolean compacts,
        long tombstoneMillis,
        long minLagMillis,
        long maxLagMillis,
        double dirtyRatio,
        long segmentMillis,
        long segmentBytes) {
    public static final String POLICY = "cleanup.policy";
    public static final String DELETE_RETENTION_MS = "delete.retention.ms";
    public static final String MIN_LAG_MS = "min.compaction.lag.ms";
    public static final String MAX_LAG_MS = "max.compaction.lag.ms";
    public static final String DIRTY_RATIO = "min.cleanable.dirty.ratio";
    public static final String SEGMENT_MS = "segment.ms";
    public static final String SEGMENT_BYTES = "segment.bytes";

    public static final String DELETE = "delete";
    public static final String COMPACT = "compact";

    public static final CleanupPolicy DEFAULT = new CleanupPolicy(
            true,
            false,
            Duration.ofDays(1).toMillis(),
            0,
            Long.MAX_VALUE,
            0.5,
            Duration.ofDays(7).toMillis(),
            1 << 30);

    public static CleanupPolicy of(Map<String, String> settings) {
        List<String> words = List.of(settings.getOrDefault(POLICY, DELETE).split(","));
        try {
            var policy = new CleanupPolicy(
                    words.contains(DELETE),
                    words.contains(COMPACT),
                    Topic.numericSetting(settings, DELETE_RETENTION_MS, DEFAULT.tombstoneMillis),
                    Topic.numericSetting(settings, MIN_LAG_MS, DEFAULT.minLagMillis),
                    Topic.numericSetting(settings, MAX_LAG_MS, DEFAULT.maxLagMillis),
                    settings.get(DIRTY_RATIO) instanceof String ratio ? Double.parseDouble(ratio) : DEFAULT.dirtyRatio,
                    Topic.numericSetting(settings, SEGMENT_MS, DEFAULT.segmentMillis),
                    Topic.numericSetting(settings, SEGMENT_BYTES, DEFAULT.segmentBytes));
            // Most topics then share one object.
            return policy.equals(DEFAULT) ? DEFAULT : policy;
        } catch (NumberFormatException e) {
            throw new MalformedException(DIRTY_RATIO + " must be a number, not '" + settings.get(DIRTY_RATIO) + "'");
        }
    }

    /** Whether it lets go of all that a cleaning by another policy has. */
    public boolean allowsCleaningBy(CleanupPolicy used) {
        return compacts && tombstoneMillis <= used.tombstoneMillis && minLagMillis <= used.minLagMillis;
    }

    /**
     * The settings to change, so that it also keeps whatever another policy does.
     *
     * <p>If either only compacts, so does the result, since a tenant's cap on retention applies to every other policy. What the other
     * one keeps is then spared by the lag.
     *
     * @param retentionMillis the longer of the two topics'; negative for ever
     */
    public Map<String, String> changesToKeepAllOf(CleanupPolicy other, long retentionMillis) {
        Map<String, String> changes = new HashMap<>();
        long lag = Math.max(minLagMillis, other.minLagMillis);
        if (onlyCompacts() || other.onlyCompacts()) {
            if (!onlyCompacts()) {
                changes.put(POLICY, COMPACT);
            }
            lag = Math.max(lag, Math.max(uncleanedMillis(retentionMillis), other.uncleanedMillis(retentionMillis)));
        } else if ((deletes && !other.deletes) || (compacts && !other.compacts)) {
            changes.put(POLICY, deletes && other.deletes ? DELETE : "");
        }
        if (other.tombstoneMillis > tombstoneMillis) {
            changes.put(DELETE_RETENTION_MS, Long.toString(other.tombstoneMillis));
        }
        if (lag > minLagMillis) {
            changes.put(MIN_LAG_MS, Long.toString(lag));
            if (lag > maxLagMillis) {
                changes.put(MAX_LAG_MS, Long.toString(lag));
            }
        }
        return changes;
    }

    private boolean onlyCompacts() {
        return compacts && !deletes;
    }

    /** For how long it keeps a message whose key has come again. */
    private long uncleanedMillis(long retentionMillis) {
        if (compacts) {
            return minLagMillis;
        }
        return deletes && retentionMillis >= 0 ? retentionMillis : Long.MAX_VALUE;
    }
}
