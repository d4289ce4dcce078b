package quire.controller;

import quire.controller.placement.PoolLayout;

/**
 * @param silenceMillis how long a node may be silent before its journals are moved
 * @param graceMillis how long a node may be gone before its replicas are rebuilt elsewhere
 */
public record ControllerConfig(PoolLayout pool, long silenceMillis, long graceMillis) {}
