/**
 * Queues, paces and carries out admin commands: those about topics, tenants, producer ids and nodes' duties.
 *
 * <p>Uses {@code commit} and {@code placement}. It alone changes the catalog. Called only on the controller's thread, but for
 * {@code AdminCallers}, which has no state, and which nodes use to sort their own requests.
 */
package quire.controller.admin;
