/**
 * Copies a journal from its leader to its followers, and decides how much of it is committed.
 *
 * <p>Depends only on {@code quire.model}. Opens no file or socket, reads no clock and starts no thread. Knows nothing of
 * partitions, so its work cannot grow with their number. Called only by the engine thread.
 */
package quire.replication;
