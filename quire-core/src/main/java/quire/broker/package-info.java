/**
 * One node's engine: it follows the controller, leads and follows journals, admits writes and serves reads.
 *
 * <p>All its state belongs to one thread, which never blocks. Sockets, the clock and threads are handed to it, so the
 * simulator runs it unchanged. {@link quire.broker.Broker} is what the front end sees of it.
 */
package quire.broker;
