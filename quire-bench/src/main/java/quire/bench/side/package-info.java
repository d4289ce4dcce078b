/**
 * Loads that run beside the workload, to show what they do to its latency and how they fare themselves: consumer
 * groups, producer churn, monitoring, backlog readers and a noisy neighbour.
 *
 * <p>Each is written as plain waiting code on virtual threads, over its own connections.
 */
package quire.bench.side;
