/**
 * Brings routes and pieces back into agreement after an operator has accepted the loss of a journal's entries or of
 * metadata. Start at {@link quire.controller.audit.PieceAuditor}. Nothing here runs at any other time.
 *
 * <p>Uses {@code commit}. Called only on the controller's thread.
 */
package quire.controller.audit;
