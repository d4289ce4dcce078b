package quire.feature.usage;

import java.util.concurrent.CompletableFuture;
import java.util.stream.Gatherers;
import quire.model.PassBudget;
import quire.model.WatchedFuture;
import quire.model.metadata.ClusterState;
import quire.model.metadata.Tenants;
import quire.model.metadata.Topic;
import quire.spi.ControlLog;

/** One leader's work on its ledger's hours: it starts each new one, has old ones archived and dropped, and lets deleted tenants' totals expire. */
final class HourKeeper {
    /**
     * The archive and the ledger are backed up minutes apart. So hours are archived only once a later one has closed, and dropped
     * once another has: whichever backup is older, a restore finds them whole.
     */
    private static final int ARCHIVE_AT = UsageArchive.HOURS_AT_ONCE + 1;

    private static final int DROP_AT = ARCHIVE_AT + 1;

    private final int journal;
    private final ControlLog log;
    private final ClusterState cluster;
    private CompletableFuture<?> append = WatchedFuture.completedFuture(null);
    private long archivedBeforeSerial;

    HourKeeper(int journal, ControlLog log, ClusterState cluster) {
        this.cluster = cluster;
        this.journal = journal;
        this.log = log;
    }

    void tick(Balances balances, int hour, UsageArchive archive, PassBudget passes) {
        if (balances.isEmpty() || !append.isDone()) {
            return;
        }
        long firstSerial = balances.firstSerial();
        if (hour != LedgerHour.UNKNOWN && hour != balances.openHour()) {
            if (passes.tryBegin(balances.payersInOpenHour())) {
                append = log.appendControl(new UsageEntry.StartHour(hour));
            }
        } else if (archivedBeforeSerial > firstSerial) {
            if (balances.closedHours() >= DROP_AT) {
                append = log.appendControl(new UsageEntry.DropHours(archivedBeforeSerial));
                retireDeletedTenants(balances);
            }
        } else if (balances.closedHours() >= ARCHIVE_AT && !archive.isBusy()) {
            var _ = archive.addFirstHoursOf(balances.extract(journal, _ -> true))
                    .thenRun(() -> archivedBeforeSerial = firstSerial + UsageArchive.HOURS_AT_ONCE);
        }
    }

    /**
     * Their totals are kept for as long as the archive keeps hours. That is counted in the hours that the journal closes, so a clock
     * that jumps ends none. It visits every payer, once a day, as archiving does.
     */
    private void retireDeletedTenants(Balances balances) {
        if (!cluster.versions().allows(3)
                || !(cluster.catalog().topic(Topic.USAGE) instanceof Topic archive)
                || archive.retentionMillis() < 0) {
            return;
        }
        long keptHours = Math.ceilDiv(archive.retentionMillis(), LedgerHour.MILLIS);
        Tenants tenants = cluster.catalog().tenants();
        balances.dueToRetire(payer -> !tenants.idOf(payer.tenant()).owns(payer.tenantId()), keptHours).stream()
                .gather(Gatherers.windowFixed(Charge.MOST_IN_ONE_ENTRY))
                .forEach(payers -> append = log.appendControl(new UsageEntry.RetirePayers(keptHours, payers)));
    }
}
