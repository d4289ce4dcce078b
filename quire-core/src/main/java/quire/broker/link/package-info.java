/**
 * How this node sends to others ({@code NodeMessenger}), and what it can tell of whether they are there
 * ({@code ControllerContact}, {@code SuspectedNodes}).
 *
 * <p>It may use only {@code status}. It belongs to the engine thread, but any thread may ask who the controller is
 * and which nodes are suspected.
 */
package quire.broker.link;
