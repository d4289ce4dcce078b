package quire.controller;

import quire.controller.placement.PoolLayout;

/**
 * @param silenceMillis how long a node may be silent before its journals are moved
 * @param graceMillis how long a node may be gone before its replicas are rebuilt elsewhere
 * @param replaceMillis how long a controller may be gone before another node takes its place; 0 if only an operator changes them
 * @param oldestVersion the first cluster version that this build can work under
 */
public record ControllerConfig(
        PoolLayout pool, long silenceMillis, long graceMillis, long replaceMillis, int oldestVersion) {}
