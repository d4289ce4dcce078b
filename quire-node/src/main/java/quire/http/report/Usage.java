package quire.http.report;

import quire.feature.usage.Balance;
import quire.feature.usage.Traffic;

/**
 * One tenant's totals, or one node's share of them.
 *
 * @param storedBytes counts each message once, however many replicas it has
 * @param unsizedPartitions always 0, since a partition is sized even while it moves
 */
public record Usage(
        String tenant,
        long bytesIn,
        long bytesOut,
        long requests,
        long connections,
        long storedBytes,
        long unsizedPartitions) {
    public static Usage ofConnections(String tenant, int connections) {
        return new Usage(tenant, 0, 0, 0, connections, 0, 0);
    }

    public static Usage of(String tenant, Balance balance) {
        Traffic traffic = balance.traffic();
        return new Usage(
                tenant, traffic.bytesIn(), traffic.bytesOut(), traffic.requests(), 0, balance.storedBytes(), 0);
    }

    public Usage plus(Usage other) {
        return new Usage(
                tenant,
                bytesIn + other.bytesIn,
                bytesOut + other.bytesOut,
                requests + other.requests,
                connections + other.connections,
                storedBytes + other.storedBytes,
                0);
    }
}
