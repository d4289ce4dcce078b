/**
 * A journal's replica in the shared log: appending, committing and installing, what it retains, and reads by
 * partition.
 *
 * <p>Uses {@code log}, {@code index} and {@code runtime}. Start at {@link quire.storage.replica.StoredReplica}. The
 * engine thread changes a replica, and any thread may read it.
 */
package quire.storage.replica;
