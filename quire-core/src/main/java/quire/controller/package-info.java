/**
 * Decides which nodes are alive, who leads each journal, and where partitions and replicas live.
 *
 * <p>Depends only on {@code quire.model}. Opens no file or socket, reads no clock and starts no thread; consensus is
 * behind {@link quire.controller.Quorum}. At failover it touches journals' rows only, never the catalog.
 *
 * <p>Start at {@code ActiveController}, which lets each of these add to the {@code Draft} of the next commit.
 *
 * <pre>
 * by need      FailureDetector, Elections, Recovery
 * by choice    Balancing: Homecoming, LeaderBalancer, ReplicaBalancer, ReplicaMover
 * on request   AdminQueue, Administration, CatalogEditor, TenantEditor
 * </pre>
 */
package quire.controller;
