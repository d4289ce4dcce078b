package quire.kafka;

import java.util.Set;
import org.apache.kafka.coordinator.group.GroupConfig;

/** What the coordinator gives a group without settings of its own, and DescribeConfigs reports. */
public final class GroupDefaults {
    public static final int SESSION_TIMEOUT_MILLIS = 45_000;

    /** As in Kafka. Some clients fail if they are assigned a new partition sooner than their metadata expires. */
    public static final int CONSUMER_HEARTBEAT_MILLIS = 5000;

    public static final int SHARE_HEARTBEAT_MILLIS = 3000;

    // With these three, a group's first member gets its partitions in the answer to its first request.
    public static final int INITIAL_REBALANCE_DELAY_MILLIS = 0;
    public static final boolean OFFLOADS_ASSIGNOR = false;
    public static final int ASSIGNMENT_INTERVAL_MILLIS = 200;

    public static final int MAX_NAME_BYTES = 1024;

    /** The settings of a group that the coordinator heeds. The rest are for its partitions' leaders. */
    public static final Set<String> MEMBERSHIP_SETTINGS = Set.of(
            GroupConfig.CONSUMER_SESSION_TIMEOUT_MS_CONFIG,
            GroupConfig.CONSUMER_HEARTBEAT_INTERVAL_MS_CONFIG,
            GroupConfig.CONSUMER_ASSIGNMENT_INTERVAL_MS_CONFIG,
            GroupConfig.SHARE_SESSION_TIMEOUT_MS_CONFIG,
            GroupConfig.SHARE_HEARTBEAT_INTERVAL_MS_CONFIG,
            GroupConfig.SHARE_ASSIGNMENT_INTERVAL_MS_CONFIG);

    private GroupDefaults() {}
}
