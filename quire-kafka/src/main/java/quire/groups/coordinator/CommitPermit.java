package quire.groups.coordinator;

import quire.feature.transactions.protocol.ProducerSession;

/**
 * A transaction coordinator's word that a transaction was open, and had enlisted a shard.
 *
 * @param askedNanos a time before it said so
 */
public record CommitPermit(ProducerSession producer, long serial, long askedNanos) {}
