/**
 * How a decision becomes durable: it is gathered in a {@code PendingCommit}, and appended to the {@code Quorum}.
 *
 * <p>Uses no other part of the controller. Any thread may call the quorum; a pending commit belongs to the controller's
 * thread.
 */
package quire.controller.commit;
