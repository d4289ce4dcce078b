/**
 * Chooses journals for new partitions and nodes for replicas, repairs lost replicas, and restores preferred leaders.
 *
 * <p>Uses {@code commit}, {@code membership} and {@code election}, and knows of load only through {@code BalancingPolicy}.
 * Changes journals' rows, and removes a decommissioned node's once it holds nothing. Called only on the controller's thread.
 */
package quire.controller.placement;
