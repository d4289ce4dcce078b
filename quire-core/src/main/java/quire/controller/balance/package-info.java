/**
 * The policy that evens out load, and takes work from slow nodes. {@code LoadBalancer} is its only public class.
 *
 * <p>Uses {@code commit}, {@code membership} and {@code placement}. Nothing uses it but the line that constructs it, so it can
 * be replaced whole. It may choose a journal's preferred leader or begin a replica's move, but never changes a leader or
 * an in-sync set. Called only on the controller's thread.
 */
package quire.controller.balance;
