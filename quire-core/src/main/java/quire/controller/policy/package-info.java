/**
 * Decides which partitions should move, and where to. {@code MovePolicy} is its only public class; start there.
 *
 * <p>Uses {@code commit}, {@code membership}, {@code health}, {@code placement} and {@code move}. Nothing uses it but {@code
 * ActiveController}, so it can be replaced whole. It only asks for moves and chooses preferred leaders, so it can cost time
 * but never a right answer. It stores nothing: a new controller learns all that it needs from the nodes' next reports.
 * Called only on the controller's thread.
 */
package quire.controller.policy;
