package quire.http.report;

import java.util.List;
import java.util.Objects;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import quire.broker.BrokerStatus;
import quire.broker.BrokerStatus.Latencies;
import quire.model.Histogram;

/**
 * Who is busy in the cluster, and whether the others feel it, by the nodes that have answered.
 *
 * @param quiet how long the writes to quiet journals took lately; null if there were none
 * @param hot the same for the partitions that balancing has set apart
 */
public record TrafficReport(
        @Nullable Latency quiet, @Nullable Latency hot, Busiest busiest) {
    public record Latency(long batches, double p50Millis, double p99Millis) {}

    static TrafficReport of(List<NodeStatusReport> nodes) {
        Optional<Latencies> recent = nodes.stream()
                .map(node -> node.engine().traffic())
                .filter(Objects::nonNull)
                .map(BrokerStatus.Traffic::recentLatency)
                .reduce(Latencies::plus);
        return new TrafficReport(
                recent.map(Latencies::quiet).flatMap(TrafficReport::summary).orElse(null),
                recent.map(Latencies::hot).flatMap(TrafficReport::summary).orElse(null),
                Busiest.across(nodes.stream()
                        .map(node -> node.busiest() instanceof Busiest own ? own : Busiest.onOlderNode(node.engine()))
                        .toList()));
    }

    private static Optional<Latency> summary(Histogram times) {
        return times.count() == 0
                ? Optional.empty()
                : Optional.of(new Latency(times.count(), millisAt(0.5, times), millisAt(0.99, times)));
    }

    private static double millisAt(double fraction, Histogram times) {
        return Math.round(times.percentileMicros(fraction).orElseThrow() / 100) / 10.0;
    }
}
