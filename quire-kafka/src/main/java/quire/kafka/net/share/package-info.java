/**
 * Divides an event loop's memory, time and side threads between tenants. Whatever a tenant does on however many
 * connections, it waits for its own {@link quire.kafka.net.share.Share} and leaves room for the others.
 *
 * <p>Knows nothing of sockets or of the protocol. All of it is for the loop's thread, unless stated.
 */
package quire.kafka.net.share;
