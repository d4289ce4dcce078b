/**
 * Offers messages, reads them back and verifies them.
 *
 * <p>Each partition belongs to one {@link quire.bench.load.Worker}, which both writes and reads it. So nothing here
 * takes a lock, and every latency is measured on one clock.
 */
package quire.bench.load;
