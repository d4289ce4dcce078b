package quire.groups.limits;

/**
 * A node's memory for consumer groups.
 *
 * @param unloadedGroups those that are being loaded just now, or that are deferred for want of room
 */
public record GroupStats(long usedBytes, long budgetBytes, long unloadedGroups) {}
