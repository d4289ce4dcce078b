package quire.kafka.quota;

/**
 * One tenant's use of one node. Bytes in and out, and requests, count across the node's restarts.
 *
 * @param storedBytes in the partitions that the node leads, so a sum over all nodes counts each message once
 * @param unsizedPartitions those that are missing from {@code storedBytes}, since the node is to lead them but doesn't yet
 */
public record Usage(
        String tenant,
        long bytesIn,
        long bytesOut,
        long requests,
        long connections,
        long storedBytes,
        long unsizedPartitions) {
    public Usage plus(Usage other) {
        return new Usage(
                tenant,
                bytesIn + other.bytesIn,
                bytesOut + other.bytesOut,
                requests + other.requests,
                connections + other.connections,
                storedBytes + other.storedBytes,
                unsizedPartitions + other.unsizedPartitions);
    }
}
