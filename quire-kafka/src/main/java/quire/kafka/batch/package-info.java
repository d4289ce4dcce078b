/**
 * Looks inside record batches, compressed or not, without allocating for their records. It trusts no length in them.
 * Knows nothing of connections or topics.
 */
package quire.kafka.batch;
