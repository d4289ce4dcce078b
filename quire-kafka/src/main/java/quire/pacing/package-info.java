/**
 * The event loop that the front end and the engine both run on, and what the kernel knows about their sockets.
 *
 * <p>Depends on nothing else in Quire.
 */
package quire.pacing;
