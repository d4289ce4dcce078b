/**
 * The little of a Kafka client that knows nothing of workloads: connections, record batches and set-up calls.
 *
 * <p>Depends on Netty and on Kafka's generated codec, and on nothing else in Quire.
 */
package quire.bench.wire;
