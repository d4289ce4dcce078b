package quire.http.metrics;

import quire.broker.BrokerStatus;
import quire.http.report.Busiest;
import quire.http.report.NodeStatusReport;

/** This node's few busiest tenants and partitions, and whether its quiet ones feel them. */
final class BusiestMetrics {
    private BusiestMetrics() {}

    static void write(NodeStatusReport report, Scrape out) {
        if (report.engine().traffic() instanceof BrokerStatus.Traffic traffic) {
            out.histogram(
                    "quire.quiet.ack.latency.seconds",
                    traffic.latency().quiet(),
                    "Acknowledgement latency of quiet partitions.");
            out.histogram(
                    "quire.hot.ack.latency.seconds",
                    traffic.latency().hot(),
                    "Acknowledgement latency of partitions in hot journals.");
        }
        if (report.busiest() instanceof Busiest busiest) {
            tenants(busiest, out);
            busiest.partitions()
                    .forEach(load -> out.gauge(
                            "quire.partition.write.cost.per.second",
                            load.costPerSecond(),
                            "Recent writes to this node's ten busiest partitions: their bytes, and 1 KiB for each batch.",
                            "topic",
                            load.topic(),
                            "partition",
                            Integer.toString(load.partition())));
        }
    }

    private static void tenants(Busiest busiest, Scrape out) {
        busiest.writers()
                .forEach(rate -> out.gauge(
                        "quire.tenant.write.bytes.per.second",
                        rate.perSecond(),
                        "Recent writes of this node's ten busiest writers.",
                        "tenant",
                        rate.tenant()));
        busiest.readers()
                .forEach(rate -> out.gauge(
                        "quire.tenant.read.bytes.per.second",
                        rate.perSecond(),
                        "Recent reads of this node's ten busiest readers.",
                        "tenant",
                        rate.tenant()));
        busiest.requesters()
                .forEach(rate -> out.gauge(
                        "quire.tenant.requests.per.second",
                        rate.perSecond(),
                        "Recent requests, as quotas count them, of the ten tenants that make most here.",
                        "tenant",
                        rate.tenant()));
        busiest.throttled()
                .forEach(rate -> out.gauge(
                        "quire.tenant.throttled.ratio",
                        rate.perSecond() / 1000.0,
                        "The part of the last few seconds in which a tenant waited for a quota, for the ten that waited most here.",
                        "tenant",
                        rate.tenant()));
    }
}
