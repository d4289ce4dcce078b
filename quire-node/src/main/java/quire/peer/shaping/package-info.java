/**
 * Keeps bulk bytes waiting in the node that sends them, and out of the network's queues, where quiet writes would wait
 * behind them. A connection of their own is not enough, since TCP fills whatever queue it finds.
 *
 * <p>{@code Shaper} holds the bytes and the timer. {@code SendBudget} decides how many may go, from the delays of probes,
 * and has no clock or socket of its own.
 */
package quire.peer.shaping;
