/**
 * The Kafka protocol front end: what the rest of a node sees of it, and the seam by which other packages add APIs.
 *
 * <p>It reaches the engine only through {@link quire.broker.Broker}, and keeps no state that must outlive a connection.
 */
package quire.kafka;
