package quire.controller;

/**
 * @param journals the least number of journals to spread partitions over, however few the nodes
 * @param silenceMillis how long a node may be silent before its journals are moved
 * @param graceMillis how long a node may be gone before its replicas are rebuilt elsewhere
 */
public record ControllerConfig(int journals, long silenceMillis, long graceMillis) {}
