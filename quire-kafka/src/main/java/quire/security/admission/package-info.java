/**
 * Bounds what a connection can take of a node before it has shown who is calling, in the same way on all four ports.
 * Start at {@link quire.security.admission.GuardedPort}.
 */
package quire.security.admission;
