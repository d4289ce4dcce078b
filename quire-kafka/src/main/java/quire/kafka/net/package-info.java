/**
 * Sockets: cuts bytes into requests, starts each as soon as memory allows, and sends the replies in order.
 *
 * <p>Knows nothing of topics or the engine. A connection and all that hangs from it belong to one {@link
 * quire.kafka.net.Loop}, and other threads reach them only through its mailbox.
 */
package quire.kafka.net;
