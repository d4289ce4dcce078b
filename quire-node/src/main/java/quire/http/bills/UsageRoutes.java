package quire.http.bills;

import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SortedMap;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.Semaphore;
import java.util.function.Predicate;
import quire.feature.usage.Balance;
import quire.feature.usage.HourlyBills;
import quire.feature.usage.LedgerHour;
import quire.feature.usage.Payer;
import quire.feature.usage.UsageStatement;
import quire.http.ApiException;
import quire.http.NodeView;
import quire.http.Request;
import quire.http.Response;
import quire.http.admin.NodeSurvey;
import quire.http.client.BillQuery;
import quire.http.client.TenantClient;
import quire.http.report.HourlyReport;
import quire.http.report.Usage;
import quire.http.report.UsageReport;
import quire.model.metadata.Catalog;
import quire.model.metadata.NodeInfo;
import quire.model.metadata.Topic;
import quire.model.metadata.Topology;

/** Calls block. */
public final class UsageRoutes {
    private static final Duration PATIENCE_FOR_LEDGERS = Duration.ofSeconds(6);
    private static final Duration PATIENCE_FOR_ARCHIVE = Duration.ofSeconds(50);

    private final NodeView node;

    /** With 100,000 tenants, a month of one part takes some tens of megabytes. */
    private final Semaphore wholeParts = new Semaphore(1, true);

    public UsageRoutes(NodeView node) {
        this.node = node;
    }

    /** Answers whether a journal has all that this node has counted, also under an earlier release. */
    public Response save() {
        return Response.json(node.billing().save() && node.billing().isCarriedOver());
    }

    public Response totals(Request request) {
        String tenant = request.has("tenant") ? request.text("tenant") : null;
        // Bills can't be worked out again, so they are given without a controller too.
        boolean stale = !node.broker().sync().join();
        requireNoRestore();
        SortedMap<String, Usage> bills = new TreeMap<>();
        (tenant == null
                        ? node.accounts().connections()
                        : Map.of(tenant, node.accounts().connections(tenant)))
                .forEach((name, count) -> bills.put(name, Usage.ofConnections(name, count)));
        UsageStatement statement = node.billing().statement(name -> tenant == null || tenant.equals(name));
        for (Balance balance : statement.balances()) {
            String name =
                    balance.payer().billName(node.broker().cluster().catalog().tenants());
            bills.merge(name, Usage.of(name, balance), Usage::plus);
        }
        Predicate<Usage> isPresent = usage -> usage.tenant().equals(Payer.tenantOf(usage.tenant()));
        return Response.json(new UsageReport(
                node.broker().nodeId(),
                bills.values().stream().filter(isPresent).toList(),
                bills.values().stream().filter(isPresent.negate()).toList(),
                statement.journals(),
                stale));
    }

    public Response ledgers(Request request) {
        return Response.bytes(
                node.billing().statement(BillQuery.of(request).tenants()).encode());
    }

    /** The work is done where the archive's partition is led, since that is far more to read than the answer. */
    public HourlyReport bills(BillQuery query) {
        Catalog catalog = node.syncedCatalog();
        Topology topology = node.broker().cluster().topology();
        if (ArchivePartition.of(catalog, query.part()) instanceof ArchivePartition archive
                && topology.node(topology.journal(archive.route().journal()).leader()) instanceof NodeInfo leader
                && leader.id() != node.broker().nodeId()) {
            try {
                return new TenantClient(new NodeSurvey(node, PATIENCE_FOR_ARCHIVE).clientOf(leader))
                        .billsFromArchive(query);
            } catch (IOException _) {
                // Then this node gives what it can, and says that the archive is missing.
            }
        }
        return billsFromArchive(query);
    }

    public HourlyReport billsFromArchive(BillQuery query) {
        if (query.tenant() != null) {
            return addUp(query);
        }
        wholeParts.acquireUninterruptibly();
        try {
            return addUp(query);
        } finally {
            wholeParts.release();
        }
    }

    private HourlyReport addUp(BillQuery query) {
        Catalog catalog = node.syncedCatalog();
        requireNoRestore();
        SortedSet<Integer> missing = new TreeSet<>();
        node.broker().cluster().topology().journals().forEach(row -> missing.add(row.id()));
        UsageStatement ledgers = UsageStatement.of(List.copyOf(new NodeSurvey(node, PATIENCE_FOR_LEDGERS)
                .askAll(
                        () -> node.billing().statement(query.tenants()),
                        other -> new TenantClient(other).ledgers(query))
                .values()));
        ledgers.journals().forEach(missing::remove);
        List<String> gaps = new ArrayList<>();
        if (!missing.isEmpty()) {
            gaps.add("Journals " + missing + " are changing leader or have none, so their usage is missing.");
        }
        var bills = new HourlyBills(
                ledgers,
                LedgerHour.hourOf(query.from().toEpochMilli()),
                LedgerHour.hourOf(query.to().toEpochMilli()),
                LedgerHour.hourOf(System.currentTimeMillis()),
                payer -> query.tenants().test(payer.tenant())
                        ? Optional.of(payer.billName(catalog.tenants()))
                        : Optional.empty());
        if (ArchivePartition.of(catalog, query.part()) instanceof ArchivePartition archive) {
            archive.read(node.broker(), query.from(), bills::addArchived).ifPresent(gaps::add);
        } else if (bills.needsArchive()) {
            gaps.add("The topic " + Topic.USAGE + " has been deleted, and with it all hours but the last day's.");
        }
        return new HourlyReport(query.from().toString(), bills.bills(), gaps);
    }

    private void requireNoRestore() {
        if (node.broker().cluster().restoration().isUnderWay()) {
            throw new ApiException(
                    ApiException.CONFLICT,
                    "the cluster is being restored, so its bills are only partly there",
                    "; see `quire status`");
        }
    }
}
