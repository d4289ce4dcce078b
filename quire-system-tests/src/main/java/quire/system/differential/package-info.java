/**
 * Sends the same random requests to Apache Kafka and to Quire, and compares the answers; see {@code bin/differential}.
 *
 * <p>{@link quire.system.differential.DifferentialRun} plays many sequences at once, each by a
 * {@link quire.system.differential.SequencePlayer}. What may differ is in
 * {@link quire.system.differential.ListedDifference}.
 */
package quire.system.differential;
