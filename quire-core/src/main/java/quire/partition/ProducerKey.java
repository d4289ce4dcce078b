package quire.partition;

import it.unimi.dsi.fastutil.HashCommon;

/** Sequence numbers count one producer's messages to one partition. */
record ProducerKey(long partitionId, long producerId) {
    /** The default would put one producer's partitions in very few buckets. */
    @Override
    public int hashCode() {
        return hash(partitionId, producerId);
    }

    static int hash(long partitionId, long producerId) {
        return (int) HashCommon.mix(HashCommon.mix(partitionId) + producerId);
    }
}
