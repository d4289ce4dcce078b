/**
 * Keeps a node's journal replicas on disk: one physical log for them all, the partition index, checkpoints, splitting.
 *
 * <p>Depends on {@code quire.model} and {@code quire.partition}. It reaches the disk, the clock and threads only through
 * what it is handed, so the simulator runs it unchanged.
 */
package quire.storage;
