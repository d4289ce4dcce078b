package quire.feature.usage;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Gatherers;
import org.jspecify.annotations.Nullable;
import quire.feature.usage.UsageEntry.BillPiece;
import quire.feature.usage.UsageEntry.Carried;
import quire.feature.usage.UsageEntry.Report;
import quire.model.codec.ByteReader;
import quire.model.codec.ByteWriter;
import quire.model.entry.BatchBytes;
import quire.model.entry.Entry;
import quire.model.entry.FeaturePayload;
import quire.spi.JournalStateMachine;
import quire.spi.JournalStateMachine.Scope;
import quire.spi.SparseRows;
import quire.spi.StateMachineType;

/**
 * One journal's part of every tenant's bill. A total stays when its pieces move on or are deleted, so nothing is handed off.
 *
 * <pre>
 * totals         a list of Charge, by payer
 * pieces         rows of Payer, by piece
 * last reports   rows of ReportId, by node
 * carried        a list of Carried
 * </pre>
 */
public final class UsageLedger implements JournalStateMachine {
    public static final StateMachineType<UsageLedger> TYPE = new StateMachineType<>(
            5, UsageEntry.KINDS, List.of(Charge.class, Payer.class, ReportId.class), _ -> new UsageLedger());

    /** Changed in place, so that a batch allocates nothing. */
    private final class Total {
        final Payer payer;
        long bytesIn;
        long bytesOut;
        long requests;
        boolean isChanged;

        Total(Payer payer) {
            this.payer = payer;
        }

        void add(long moreIn, long moreOut, long moreRequests) {
            bytesIn += moreIn;
            bytesOut += moreOut;
            requests += moreRequests;
            if (!isChanged) {
                isChanged = true;
                changed.add(this);
            }
        }

        Charge toCharge() {
            return new Charge(payer, new Traffic(bytesIn, bytesOut, requests));
        }
    }

    private final Map<Payer, Total> totals = new HashMap<>();
    private final SparseRows<Total> pieces =
            new SparseRows<>((total, out) -> total.payer.write(out), in -> totalOf(Payer.read(in)));
    private final SparseRows<ReportId> lastReports = new SparseRows<>(ReportId::write, ReportId::read);
    private final CarriedTotals carried = new CarriedTotals();
    private List<Total> changed = new ArrayList<>();

    @Override
    public void apply(Entry entry) {
        switch (entry.payload()) {
            case BillPiece(long pieceId, Payer payer) -> {
                add(new Charge(payer, Traffic.NONE));
                pieces.put(pieceId, totalOf(payer));
            }
            case Report report
            when report.follows().equals(lastReportOf(report.node())) -> {
                lastReports.put(report.node(), report.id());
                report.charges().forEach(this::add);
            }
            case Carried copy -> carried.merge(copy, this::add);
            default -> {}
        }
    }

    /** Groups' records and archives of producers have no payer. */
    @Override
    public void applyBatch(Entry entry, long pieceId, BatchBytes header, int sizeBytes) {
        if (pieces.get(pieceId) instanceof Total total && !header.isMarker()) {
            total.add(sizeBytes, 0, 0);
        }
    }

    @Override
    public void onDeleted(long pieceId, long nowMillis) {
        pieces.remove(pieceId);
    }

    /** A chain of reports from a node that doesn't exist. */
    @Override
    public List<FeaturePayload> entriesForBackup() {
        List<FeaturePayload> reports = new ArrayList<>();
        charges(null).stream()
                .sorted(Comparator.comparing(Charge::payer))
                .gather(Gatherers.windowFixed(Charge.MOST_IN_ONE_ENTRY))
                .forEachOrdered(some -> reports.add(
                        new Report(-1, new ReportId(0, reports.size()), new ReportId(0, reports.size() + 1L), some)));
        return reports;
    }

    private void add(Charge charge) {
        Traffic more = charge.traffic();
        totalOf(charge.payer()).add(more.bytesIn(), more.bytesOut(), more.requests());
    }

    private Total totalOf(Payer payer) {
        return totals.computeIfAbsent(payer, Total::new);
    }

    @Nullable
    Payer payerOf(long pieceId) {
        return pieces.get(pieceId) instanceof Total total ? total.payer : null;
    }

    ReportId lastReportOf(int node) {
        return Objects.requireNonNullElse(lastReports.get(node), ReportId.NONE);
    }

    /** In no particular order. The tenant is a name, whoever has had it, or null for all. */
    public List<Charge> charges(@Nullable String tenant) {
        return totals.values().stream()
                .filter(total -> tenant == null || total.payer.tenant().equals(tenant))
                .map(Total::toCharge)
                .toList();
    }

    @Override
    public void write(ByteWriter out, Scope scope) {
        // Changes are in the entries' order, which is the same on every replica.
        List<Total> wanted = scope == Scope.CHANGED
                ? changed
                : totals.values().stream()
                        .sorted(Comparator.comparing(total -> total.payer))
                        .toList();
        out.structs(wanted, (total, row) -> total.toCharge().write(row));
        if (scope == Scope.CHANGED && !changed.isEmpty()) {
            changed.forEach(total -> total.isChanged = false);
            changed = new ArrayList<>();
        }
        pieces.write(out, scope);
        lastReports.write(out, scope);
        carried.write(out, scope);
    }

    @Override
    public void read(ByteReader in) {
        for (Charge charge : in.structs(Charge::read)) {
            Total total = totalOf(charge.payer());
            total.bytesIn = charge.traffic().bytesIn();
            total.bytesOut = charge.traffic().bytesOut();
            total.requests = charge.traffic().requests();
        }
        pieces.read(in);
        lastReports.read(in);
        carried.read(in);
    }
}
