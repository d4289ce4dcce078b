/**
 * What the broker measures and explains, for operators and for the controller: counters ({@code Telemetry}), events
 * ({@code Timeline}), readiness, and the delays of followers and failovers.
 *
 * <p>It may use only {@code replica}, which it reads and never changes. It belongs to the engine thread.
 */
package quire.broker.status;
