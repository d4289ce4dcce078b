/**
 * Decides which process holds each node id, and whether it is alive.
 *
 * <p>Uses {@code commit} and {@code history}. Changes nodes' rows, and leaves it to others to act on a failure.
 * Called only on the controller's thread.
 */
package quire.controller.membership;
