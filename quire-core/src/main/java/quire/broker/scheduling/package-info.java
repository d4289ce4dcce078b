/**
 * When work is done: by tenant ({@code FairQueue}), after the engine's waiting input ({@code SendScheduler}), or on
 * the maintenance thread ({@code MaintenanceQueue}).
 *
 * <p>It uses no other package of the project. Only the engine thread adds to the last two, and a {@code FairQueue} is
 * guarded by its owner.
 */
package quire.broker.scheduling;
