/**
 * Finds topics, partitions and their leaders in this node's copy of the metadata, and decides which Kafka error a
 * client gets when they aren't here. The rules on when that copy may be believed live here. Any thread may call it.
 */
package quire.kafka.cluster;
