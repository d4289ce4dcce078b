/**
 * Runs clusters of real node processes for tests; start at {@link quire.system.TestCluster}.
 *
 * <p>Treats the broker as a black box: it uses the launcher, signals, HTTP and the Kafka protocol, and none of the
 * broker's classes.
 */
package quire.system;
