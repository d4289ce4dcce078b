/**
 * Decides which nodes are alive, who leads each journal, and where partitions and replicas live.
 *
 * <p>Depends only on {@code quire.model}. Opens no file or socket, reads no clock and starts no thread; consensus is
 * behind {@link quire.controller.Quorum}. At failover it touches journals' rows only, never the catalog.
 */
package quire.controller;
