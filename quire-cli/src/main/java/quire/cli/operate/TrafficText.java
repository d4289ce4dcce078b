package quire.cli.operate;

import java.util.ArrayList;
import java.util.List;
import java.util.function.LongFunction;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import quire.cli.support.Table;
import quire.http.report.Busiest;
import quire.http.report.TrafficReport;

/** What {@code quire status} says of who is busy. It says nothing of an idle cluster. */
final class TrafficText {
    private static final int NAMED = 3;

    private final List<Object[]> rows = new ArrayList<>();

    private TrafficText() {}

    static String of(TrafficReport traffic) {
        var text = new TrafficText();
        Busiest busiest = traffic.busiest();
        text.add("quiet writes", traffic.quiet());
        text.add("hot writes", traffic.hot());
        text.add("top writers", busiest.writers(), TrafficText::byteRate);
        text.add("top readers", busiest.readers(), TrafficText::byteRate);
        text.add("most requests", busiest.requesters(), requests -> requests + "/s");
        text.add("most throttled", busiest.throttled(), millis -> Math.ceilDiv(millis, 10) + "% of the time");
        text.add(
                "top partitions",
                busiest.partitions().stream()
                        .map(load -> load.topic() + "-" + load.partition() + " " + byteRate(load.costPerSecond())));
        var table = new Table("TRAFFIC", "IN THE LAST FEW SECONDS");
        text.rows.forEach(table::row);
        return text.rows.isEmpty() ? "" : "\n\n" + table;
    }

    private void add(String title, TrafficReport.@Nullable Latency latency) {
        if (latency != null) {
            add(title, Stream.of("p50 " + latency.p50Millis() + "ms", "p99 " + latency.p99Millis() + "ms"));
        }
    }

    private void add(String title, List<Busiest.Rate> rates, LongFunction<String> format) {
        add(title, rates.stream().map(rate -> rate.tenant() + " " + format.apply(rate.perSecond())));
    }

    private void add(String title, Stream<String> items) {
        String joined = items.limit(NAMED).collect(Collectors.joining(", "));
        if (!joined.isEmpty()) {
            rows.add(new Object[] {title, joined});
        }
    }

    private static String byteRate(long bytes) {
        return Table.bytes(bytes) + "/s";
    }
}
