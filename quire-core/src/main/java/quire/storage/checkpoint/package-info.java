/**
 * Takes checkpoints, and recovers a store from the newest one and the log after it.
 *
 * <p>Uses {@code replica} and what lies below it. Start at {@link quire.storage.checkpoint.Checkpointer} for the one
 * and at {@link quire.storage.checkpoint.DiskRecovery} for the other.
 */
package quire.storage.checkpoint;
