package quire.cli.tenant;

import java.math.BigInteger;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.Collections;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.SequencedSet;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import quire.cli.support.ClusterApi;
import quire.cli.support.Poll;
import quire.cli.support.Rows;
import quire.feature.usage.HourlyBills;
import quire.feature.usage.Payer;
import quire.feature.usage.UsageArchive;
import quire.http.client.BillQuery;
import quire.http.client.TenantClient;
import quire.http.report.HourlyReport;

/** Fetches the hours of a period, some tenants and a month at a time, and prints them or their sums. */
final class PeriodBills {
    private static final Duration TIMEOUT = Duration.ofSeconds(60);

    /** @param storedBytes at the hour's end */
    record Hour(String tenant, String hour, long bytesIn, long bytesOut, long requests, long storedBytes) {}

    /** @param storedByteHours the sum of the hours' stored bytes, which a year of a petabyte takes beyond 63 bits */
    record Sum(
            String tenant,
            long bytesIn,
            long bytesOut,
            long requests,
            BigInteger storedByteHours,
            long peakStoredBytes) {
        static Sum of(Hour hour) {
            return new Sum(
                    hour.tenant,
                    hour.bytesIn,
                    hour.bytesOut,
                    hour.requests,
                    BigInteger.valueOf(hour.storedBytes),
                    hour.storedBytes);
        }

        Sum plus(Sum other) {
            return new Sum(
                    tenant,
                    bytesIn + other.bytesIn,
                    bytesOut + other.bytesOut,
                    requests + other.requests,
                    storedByteHours.add(other.storedByteHours),
                    Math.max(peakStoredBytes, other.peakStoredBytes));
        }
    }

    /** Each is a reason why what was printed may be wrong. */
    final SequencedSet<String> gaps = new LinkedHashSet<>();

    private final ClusterApi api;
    private final @Nullable String billName;
    private final Instant from;
    private final Instant to;

    /** @param billName null for all */
    PeriodBills(ClusterApi api, @Nullable String billName, Instant from, Instant to) {
        this.api = api;
        this.billName = billName;
        this.from = from;
        this.to = to;
    }

    void print(Rows.Format format, boolean addsUp) {
        if (addsUp) {
            printSums(format);
        } else {
            printHours(format);
        }
    }

    private void printHours(Rows.Format format) {
        var rows = new Rows<Hour>(format, "tenant", "hour", "bytesIn", "bytesOut", "requests", "storedBytes");
        fetch(rows::add);
        rows.finish();
    }

    private void printSums(Rows.Format format) {
        SortedMap<String, Sum> sums = new TreeMap<>();
        fetch(hour -> sums.merge(hour.tenant, Sum.of(hour), Sum::plus));
        var rows = new Rows<Sum>(
                format, "tenant", "bytesIn", "bytesOut", "requests", "storedByteHours", "peakStoredBytes");
        sums.values().forEach(rows::add);
        rows.finish();
    }

    private void fetch(Consumer<Hour> each) {
        for (Instant start = from; start.isBefore(to); start = start.plus(BillQuery.LONGEST)) {
            Instant end = Collections.min(List.of(to, start.plus(BillQuery.LONGEST)));
            if (billName != null) {
                fetch(BillQuery.ofTenant(Payer.tenantOf(billName), start, end), each);
            }
            for (int part = 0; billName == null && part < UsageArchive.PARTITIONS; part++) {
                fetch(new BillQuery(null, part, start, end), each);
            }
        }
    }

    private void fetch(BillQuery query, Consumer<Hour> each) {
        HourlyReport report = ask(query);
        if (!gaps.containsAll(report.gaps())) {
            report = Poll.forValue(
                            TenantUsageCommand.HANDOVER,
                            () -> Optional.of(ask(query))
                                    .filter(again -> again.gaps().isEmpty()))
                    .orElse(report);
        }
        gaps.addAll(report.gaps());
        for (HourlyBills.Bill bill : report.bills()) {
            if (billName != null && !billName.equals(bill.tenant())) {

                continue;
            }
            for (int i = 0; i < bill.bytesIn().length; i++) {
                if (!bill.isEmptyAt(i)) {
                    each.accept(new Hour(
                            bill.tenant(),
                            query.from().plus(i, ChronoUnit.HOURS).toString(),
                            bill.bytesIn()[i],
                            bill.bytesOut()[i],
                            bill.requests()[i],
                            bill.storedBytes()[i]));
                }
            }
        }
    }

    private HourlyReport ask(BillQuery query) {
        return api.call(TIMEOUT, node -> new TenantClient(node).bills(query));
    }
}
