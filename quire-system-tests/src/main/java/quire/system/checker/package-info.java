/**
 * Checks a recorded history against each {@link quire.system.checker.Promise}.
 *
 * <p>Depends only on {@code quire.system.history}: it never sees the cluster, the clients or the broker's code.
 */
package quire.system.checker;
