package quire.cli.tenant;

import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.Collection;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import quire.cli.support.ClusterApi;
import quire.cli.support.CommandFailure;
import quire.cli.support.Output;
import quire.cli.support.Poll;
import quire.cli.support.Rows;
import quire.feature.usage.Payer;
import quire.http.client.TenantClient;
import quire.http.report.ClusterReport;
import quire.http.report.Usage;
import quire.input.InputException;
import quire.input.Times;

@Command(
        name = "usage",
        description = {
            "Show what tenants have used: in all, or with --from in each hour of a period. Fails if any part may be missing.",
            "Once a deleted tenant's name is given to another, its bill is shown as NAME~ID."
        },
        footer = """

                Examples:
                  quire tenant usage acme
                  quire tenant usage --from 2027-01 --to 2027-02 --csv
                  quire tenant usage --from 2027-01 --to 2027-02 --sum""")
final class TenantUsageCommand implements Callable<Integer> {
    /** It asks again for this long, which covers a change of a journal's leader. */
    static final Duration HANDOVER = Duration.ofSeconds(3);

    private static final int MOST_DAYS = 3660;

    @Parameters(paramLabel = "TENANT", arity = "0..1", description = "Default: all that have used anything.")
    @Nullable
    String tenant;

    @Option(
            names = "--from",
            paramLabel = "TIME",
            description =
                    "The period's start: a month, a day or a whole hour, such as 2027-01-04T09:00Z. In UTC, unless it has an offset.")
    @Nullable
    String from;

    @Option(
            names = "--to",
            paramLabel = "TIME",
            description = "The period's end, which is not in it. Default: the end of this hour.")
    @Nullable
    String to;

    @Option(names = "--sum", description = "Add up the period's hours, for one line a tenant.")
    boolean addsUp;

    @Option(names = "--csv", description = "Print CSV.")
    boolean isCsv;

    @Mixin
    ClusterApi api;

    @Mixin
    Output output;

    private UsageSum sum = new UsageSum();

    @Override
    public Integer call() {
        Rows.Format format = format();
        PeriodBills period = period();
        // For a period too, since this has the nodes save their counts, and shows whether the tenant is known.
        ClusterReport cluster = api.cluster();
        if (!addUp(cluster)) {
            Poll.until(HANDOVER, () -> addUp(api.cluster()));
        }
        sum.gaps.forEach(System.err::println);
        Collection<Usage> totals = choose();
        if (period == null) {
            var rows =
                    new Rows<Usage>(format, "tenant", "bytesIn", "bytesOut", "requests", "connections", "storedBytes");
            totals.forEach(rows::add);
            rows.finish();
        } else {
            period.print(format, addsUp);
            period.gaps.forEach(System.err::println);
        }
        ClusterApi.requireCurrent(cluster);
        return sum.gaps.isEmpty() && (period == null || period.gaps.isEmpty()) ? 0 : CommandFailure.FAILED;
    }

    private Rows.Format format() {
        if (isCsv && output.isJson()) {
            throw new InputException("choose either --csv or --json");
        }
        return isCsv ? Rows.Format.CSV : output.isJson() ? Rows.Format.JSON : Rows.Format.TABLE;
    }

    private @Nullable PeriodBills period() {
        if (from == null) {
            if (to != null || addsUp) {
                throw new InputException("--to and --sum need --from");
            }
            return null;
        }
        Instant start = Times.wholeHour("--from", from);
        Instant end = to == null
                ? Instant.now().truncatedTo(ChronoUnit.HOURS).plus(1, ChronoUnit.HOURS)
                : Times.wholeHour("--to", to);
        if (!start.isBefore(end) || Duration.between(start, end).toDays() > MOST_DAYS) {
            throw new InputException(
                    "the period must last from an hour to " + MOST_DAYS + " days, not from " + start + " to " + end);
        }
        return new PeriodBills(api, tenant, start, end);
    }

    /** Returns whether the sum is as good as it will soon get. */
    private boolean addUp(ClusterReport cluster) {
        sum = new UsageSum();
        sum.addUp(
                cluster,
                node -> new TenantClient(api.of(node.id(), node.address())),
                tenant == null ? null : Payer.tenantOf(tenant));
        return !sum.isWorthAnotherTry();
    }

    private Collection<Usage> choose() {
        SortedMap<String, Usage> all = new TreeMap<>(sum.tenants);
        all.putAll(sum.former);
        if (!(tenant instanceof String name)) {
            return all.values();
        }
        if (!sum.former.isEmpty() && !sum.former.containsKey(name)) {
            System.err.println("Other tenants have had this name. Their bills are "
                    + String.join(", ", sum.former.keySet()) + ".");
        }
        Usage bill = all.get(name);
        if (bill == null || isNothing(bill)) {
            // Any name has used nothing, so this fails for one that is unknown. A deleted tenant's bill is still shown.
            api.call(node -> new TenantClient(node).describe(name));
        }
        return bill == null ? List.of() : List.of(bill);
    }

    private static boolean isNothing(Usage usage) {
        return usage.equals(new Usage(usage.tenant(), 0, 0, 0, 0, 0, 0));
    }
}
