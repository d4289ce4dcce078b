/**
 * Puts one node together from its settings: gives the engine and the controller their threads, clock, disk and links,
 * and starts the front end and the HTTP port beside them.
 *
 * <p>It may use any of the broker's packages, and none of them uses it. The state machines that it hosts make the
 * decisions, so that the simulator, which takes its place, runs them too.
 */
package quire.node;
