package quire.partition;

/** Sequence numbers count one producer's messages to one partition. */
record ProducerKey(long partitionId, long producerId) {}
