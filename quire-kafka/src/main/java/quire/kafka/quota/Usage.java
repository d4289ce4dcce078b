package quire.kafka.quota;

/**
 * One tenant's use of one node. Bytes in and out, and requests, count from the node's start.
 *
 * @param storedBytes in the partitions that the node leads, so a sum over all nodes counts each message once
 */
public record Usage(String tenant, long bytesIn, long bytesOut, long requests, long connections, long storedBytes) {
    public Usage plus(Usage other) {
        return new Usage(
                tenant,
                bytesIn + other.bytesIn,
                bytesOut + other.bytesOut,
                requests + other.requests,
                connections + other.connections,
                storedBytes + other.storedBytes);
    }
}
